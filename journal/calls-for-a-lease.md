# The calls for a lease

**The problem.** Once a publish had gone a second unanswered, its worker sent `Publish`, `Clock` and `Extend` to all three replicas each second. A ledger that
was slow for want of CPU therefore got nine times the work, and [lost its cell](bugs/slow-ledger-gets-nine-times-the-calls.md).

## Options

Only the last was built.

| | why or why not |
|---|---|
| Carry the clock and the extension in the publish | A publish is answered after a commit, and an extension must not wait for one. It would have to become a stream. |
| Send each publish to the next replica in turn | One call a second, always. But on slow links a follower answers a round trip later than the leader, and a replica that hears nothing for 3 s suspects the worker. |
| Take hedges from the throttle of creates | In a long hang of disks nothing refills it, and extensions are needed throughout. |
| **Tell slow from silent, and wait for each replica's answer** | Chosen. The slower a replica is, the fewer extra calls it gets. |

## The rule

A lease is *in danger* when no answer has come for 1.5 s, or less than 3.1 s of it is left. Until then a publish goes to one replica, and is hedged only if the last was quick.

In danger, the worker asks each replica for an extension and sends it a copy of the publish, unless that replica has yet to answer the last copy, or the last two requests.
One replica is asked for the clock whenever a publish is unanswered, unless an extension has just brought it. To wait for danger [lost cells on slow links](bugs/hung-disks-on-slow-links-lose-a-cell.md).
By that rule a pause of 4.5 s leaves about 17 calls waiting for each worker, where it left about 30. Joins slow down to one a second for each replica.

What a ledger grants has not changed, and `models/lease.pml` lets a worker ask at any time, so the model stands as it is.

**A wrong guess.** That looked like all of it. But the simulation's new bound, of 80 calls in 10 s while disks hang, broke on every seed. A replica whose disk has hung refuses a publish at once, and the worker sent it again ten times a second.
It now does so only while it gets no extension, since a cut that has just been mended must be found quickly.

**What remains.** Replicas that grant extensions at once and refuse publishes get six calls a second from each worker. Replicas that refuse both get more. Neither is a ledger that is short of CPU.
