# A trainer that comes back

The aim: after any delay and any number of crashes, a job whose result is in the feed gets it, and only the
platform's faults use up its reruns.

## The problems

Both were found by following the README's recipe for longer than our tests did.

- **The delay.** The SDK knew a result by its sandbox's ID, which it learnt by sending the key again. Keys are kept for
  15 minutes and results for a day. Just after the 15 minutes a create gets 410, and 50 jobs of 50 were dropped with their
  results in the feed. A little later they were all run again.
- **The crashes.** An exception leaves the `with` block, which kills the run. The next trainer counted each killed
  sandbox as a loss, so after three exceptions 20 jobs of 20 were `Lost`.

## Knowing a result without its key

| option | verdict |
|---|---|
| Match by key | A run's name can be used again, and the feed then holds another program's result under that key. That would be a wrong answer. |
| Keep keys for as long as results | A hundred times the keys, in every witness's memory. |
| The scheduler's own hash of the request, in the result | A client cannot compute it: it covers defaults, and Go's encoding. It would need a new call that takes the requests. |
| A fingerprint in a label | Labels are published to the ledger, shown to users, and compared when a key is retried. |
| **A fingerprint in a new field, `tag`** | Chosen. It goes only into the result, and is left out when requests are compared, so two clients or two versions of protobuf never conflict over it. |

Only the last was built. It costs one SHA-256 of each request that has its own key in a named run.

A run with such jobs reads its feed before its first create, so that nothing which has a result is started. Results that no job
has asked for yet go to a temporary file of at most 4 GiB. Creates must not depend on the ledger or the store, so the reading can
be given up. The old result is still taken when it comes, and a sandbox is wasted.

At first it gave up on any page after a second. Then we tried 30,000 simulated jobs with `max_reruns=0`, keys kept for 3 s, eight
crashes and schedulers paused at random. Every job got its own result, but in one run 13,946 ran twice. Leaving a paused scheduler
in the middle of a page takes just over that second. Now only the question whether the run has any results is bounded by a second, and a
page by 15. In four runs since, no job ran twice, as none had before with the default retention.

## Whose kill it was

Never counting a kill would have been simplest, but then nobody could stop a live trainer's job. The answer to a create
does not say who made the sandbox, as a retry can also read `accepted`. So the tag ends with a random number for each opening of
the run. A killed result with another opening's tag costs nothing. One with our own has a budget of its own, apart from losses.

## The cursor

A trainer that submits in stages could read past a result that it would only ask for later, save that cursor, and crash. Reading the
whole feed on every resume would cure that, but at 25,000 results a second it takes as long as the run did. So the cursor stays behind any
result that no job has asked for. It cannot tell those from the ones that an earlier trainer took from the last page, so after one
crash it usually stays where it was, and the next resume reads more. That costs only time.

## Relatives

- A create can answer with an ID that is just expiring and is in no feed. The SDK waited for it for ever. It now goes on to a new key.
- A cursor older than the feed raised `Expired` for ever. The run now reads what is kept, and looks up the rest by ID.
- `~rerun1` made a key of 512 bytes too long, so such a job could never be run again.
- `Sandbox.result` waited two minutes for a result that was known to be lost.
- `Client.start` raised `Refused`, which says that nothing was started, after an earlier try had gone unanswered.

The Go client has no runs of its own to resume, and hands 410 to its caller, so it needed nothing.

## Still weak

- A job that is submitted again with a cursor from **after** its result was taken is run afresh once its key has gone.
- So is one that another client started, since its result has no tag.
- A job whose first try was killed or lost so long ago that its key has gone is started again, even if a later try is still running.
  The first result wins.
