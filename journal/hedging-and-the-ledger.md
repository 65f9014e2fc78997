# A hedge must not make a create need the ledger

The ping described here has since [gone](hedge-storms.md): a worker now says when it is waiting for its witnesses.

**Problem.** Creates are meant to go on while every ledger node is frozen. The test of that passed on
a quiet machine and failed on a very busy one: one create got 503. The machine's disk turned out to
have stalled for 17 s just then, which alone may explain that run. But looking for the cause found a
real one.

It was the scheduler's own hedge. After 50 ms without an answer it offered the key to a second
worker. If the delay was a slow *witness*, both candidates waited at that witness, which took them in
either order. The votes split, and only the ledger can settle a split. Pausing one witness for 250 ms
under a frozen ledger failed 5 runs of 5 (real sandboxes, one busy 32-core machine, 31ed98e).

| option | verdict |
|---|---|
| Settle a split by a fixed rule when all three votes are in | Unsafe: a claimant that saw one vote may have had the ledger log the other. |
| The hedge withdraws its candidate | Unsafe for the same reason. |
| The hedge first looks the key up, and adopts what it finds | Narrows the race but leaves it, and adds a round to the protocol. |
| Send every claim to one witness first | No splits, but two round trips and two fsyncs on every create. |
| Hedge only if a digest has come since the offer | Free, but digests can be 1 s apart in a large cluster, which is too late for a hedge. |
| **Hedge once the home ledger has answered an empty read, or after 1 s more** | Chosen. Only this one was built. |

The same test then passed 5 runs of 5. A scheduler has at most one such read in flight for each cell,
and only while it has a slow offer, so the ordinary path still touches no ledger.

**What it costs.** A hedge waits for one ledger read. With the ledger frozen *and* a worker stopped,
a create sent to that worker takes about 1.3 s, not 50 ms.

**What remains.** Under a frozen ledger, a key can still split if its client races it through two
schedulers, or if a witness stalls for over a second. That key gets 503 until the ledger is back.
Other keys are not held up.
