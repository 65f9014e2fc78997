# Killing takes time on a full host

Real: 4-core, 16 GiB virtual machines with 230 workers each, at `53055c5`.

## The fence was late

A machine with 13,360 sandboxes was cut off. Its workers' timers fired on time, between 8.4 and 9.4 s
after the cut, but 1,851 processes were still there at 10 s, and the last was seen at 10.46 s. On one
machine with 70 sandboxes the fence had taken 4-13 ms, and the 0.6 s margin was chosen from that. Tearing
down a sandbox costs about 0.65 ms of CPU, and a cut makes the whole host do it at once.

| option | verdict |
|---|---|
| Say that a process with SIGKILL pending is dead | It makes no progress, but the promise says dead, and the kill itself is passed down by processes that need a CPU. |
| A lease of 8 s for everyone | A 5 s cut can need 6.4 s of it: up to 1 s since the last publish, the cut, a second to dial again and two commits. That leaves little for a slow moment, on every host, for the sake of a few. |
| **A lease that depends on the host** | Chosen. The runtime estimates the time to kill everything from the host's count of tasks, and the lease is 9.4 s until that passes 1.4 s, and 7.8 s at least. 16,000 sandboxes on 4 cores get about 8 s. |

The estimate is from these machines. A host that is slower, or has more than about 4,400 sandboxes a
core, can still be late. Its sandboxes are long dead by the verdict at 12 s.

## So was status, after a cancellation

In the same run, cancelling the runs killed 15,000 sandboxes a machine at once. They were dead within a
second, but reaping and recording them took over 5 s, and 24 reads said `running` for longer than
promised. Flagging those reads stale would not have kept the promise. So a worker kills a cancelled
run a few at a time: the wait is spent alive, when `running` is true, and the call returns when all are dead.

The first guess was 8 at a time, and it failed again (`0d758a4`, 24 reads): 232 workers times 8 is still
over 5 s of reaping. The number now starts at 1, and grows only while kills take under 200 ms.

That left 3 late reads in 39,798 (`c10c466`), the one shown being 6.4 s behind, on a machine that was still
reaping after the others had finished. The cause is not known; one sandbox's exit starving on a kernel
lock is the guess. A worker with a kill over 2 s old now says that its state is stale. So the answer is
flagged, but **the 5 s bound is still missed** when a whole full host is cancelled. The flag has not been
seen at work on such a host.

## And starts, on a machine that came back empty

Schedulers lean towards room, so a machine that rejoins a nearly full fleet draws several times its
share. Each worker stopped accepting once a start of its own was 400 ms late, but 230 workers with one
offer each are over a second of work for their one kernel. A late start is now noted in the page that a
host's workers share, and they all refuse for the next 100 ms.

That was not enough. After a power loss of everything (`7750674`), 50,000 retried creates arrived together, before
any start could be late, and 1,131 then waited over 3 s. So the same page also counts the starts that the
host has accepted and not made, and allows 160 for each core. The counts are kept by the second and
forgotten after three, since a worker that is killed never gives its places back.

With that count, a late start only cuts the allowance to a quarter. Refusing everything came too late to
help: the last starts of a burst are the late ones, so a host refused just as its queue had drained.
