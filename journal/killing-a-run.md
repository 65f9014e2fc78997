# Killing a run, and not its next use

**The problem.** A trainer kills a run and uses its name again. During a harmless 4.5 s cut between workers and
ledgers, KillRun returned at once, and then killed 300 of the 300 sandboxes that were created afterwards. The
ledger stopped waiting for a worker after 3 s of silence, but such a worker still accepts sandboxes for 5 s more,
and kills all that it holds of a run when it finally hears.

Creates do not pass through the ledger, so "before the kill" has to be decided somewhere else.

| option | why not, or why |
|---|---|
| Stamp each create with the cancellations that its scheduler knows of | A scheduler can be cut off too, and nobody has a list of schedulers to wait for. Its stale stamp would get new sandboxes killed. |
| Tell the worker how long ago the cancellation was | Returns at once, but needs a clock that survives the ledger's restart, and the cell's clock stops while it is down. A sandbox made during that gap cannot be placed on either side. |
| Collect each worker's last sequence number, then kill up to it | Safe under any delay. But it takes two publishes instead of one, carries a number for each of 1,000 workers, and still has to wait for a silent one. |
| **Return only when every worker has heard, or has been given up** | No clock, and nothing on the creation path. The price is that a dead worker makes a KillRun take up to 12 s. The others' sandboxes are killed within a second all the same. |

These were weighed on paper, and only the last was built: the first two are wrong, and the third waits as long.

**Requests that come late** were the larger part. A hedged or retried request can sit in a paused replica or
scheduler, and take effect after its twin has succeeded. A random nonce covered only one scheduler's own hedges.

- The scheduler first reads the cell's clock and its count of cancellations. If another cancellation of the run
  is logged after that, it has done this one's work, and workers never hear of this one.
- A request that arrives more than 5 s after that reading is void. The scheduler waits 20 s, longer than this and the
  12 s for which a worker that has not heard goes on accepting, so its 503 leaves nothing pending either, unless the cell's clock stood still meanwhile.
- Nothing can tell a client's delayed attempt from a new call but the client, so KillRun takes a key. Both
  clients send one, and a ledger remembers it for `--retention`.

**One stuck sandbox** held up every KillRun of its cell, since a worker said only that it was killing
something, and it held the one place in which kills [begin](fence-on-a-full-host.md#so-was-status-after-a-cancellation).
A worker now names the runs that it is killing, and tries another kill when one has taken 500 ms.

At first it did so every 500 ms. That was wrong on a host that is slow for all: 400 workers then begin 800 kills a second,
whatever the kernel manages. One real machine with 19,000 live reached a load of 19,000, ended 25 a second and fenced its
workers. The root was the inits' polling while their programs died, but our pace fed it. Now only a quick kill shows that the others are merely stuck, and
until there is one each wait is twice the last: a worker has 6 under way after 30 s, where it had 61.

**Under faults.** Eight trainers killed and reused their runs for two minutes, in two cells of simulated workers on one core.
They gave up on attempts after as little as 0.3 s, and old keys were sent again. Meanwhile there were 17 faults: cuts, and pauses and restarts
of workers, ledger nodes and whole ledgers, and pauses of a scheduler. At `987c312`, 1,476 of 14,196 sandboxes were killed by a call that had returned (it has
no keys, so every repeat counts against it). Now none of 14,514 was, none outlived its KillRun, and the median call took 0.5 s and the longest 4.7.

**Relatives.** A Kill names an ID, which is never used again, so it is safe to repeat or delay. A Drain names a
worker: an attempt that is held up until that worker has drained and been restarted drains it again. That costs
its room and no sandbox, so it was left.
