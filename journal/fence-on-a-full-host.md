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

### And late twice more

The estimate was from those machines, and others were slower. In run 12 a machine that was losing a seventh of its
time to its host took 2.7 s to kill 11,000 sandboxes, and 629 were alive at 10 s, the last gone by 10.6 s.

A profile of a fence showed a third of the CPU in the workers, which woke once for each death, and outweigh all the
sandboxes in the kernel's scheduler. So the programs, which are what the promise is about, died last.

| option | verdict |
|---|---|
| Give sandboxes more weight during a fence | The most that cgroup v1 allows is 40% of the CPU against 400 sessions, and a paused worker cannot do it. Not built. |
| **Stop listening to all of a worker's sandboxes at once** | `38fecc5`. On one machine with 13,500 sandboxes, in turn: all gone 8.4 s after the cut, 8.9 s without it, 8.3 s with it. |
| **Allow 480 µs a task, not 320, and a lease down to 7.4 s** | `5916741`. A cut of 5 s on such a host still lost nothing. |

Then in run 15 every ledger lost power, all 19 machines fenced together, and those only half full were late, by
up to 0.6 s. The lease had counted on a host's timers being spread over the second between publishes, and so gave nothing
to a host whose estimate was under 1.4 s. Now the whole estimate comes off the lease, and in run 22 the same faults fenced nothing late.

### And once more, on a host with a quarter as many

We wrote here that only a much slower host, or one with over 4,000 sandboxes a core, could be late. Then the [final check](final-check.md#findings)
saw one with 1,000 a core take 2.7 s, and end 0.7 s late. The estimate had counted on idle cores. But a fence comes when the ledger is away, and then
workers are at their busiest. In a profile on four cores, 100 of them used 1.2 cores where they had used 0.65: in dialling, repeating their publishes, and refusing creates.

| option | verdict |
|---|---|
| Wait for a connection, and do not try every 100 ms | About a tenth of a fence's time, by that profile. It would change every call to a ledger. Not built. |
| Give sandboxes all the weight once one worker is fenced | It would cost the host's other workers their leases, if their sandboxes are busy. Not built. |
| **Allow 1,200 µs a task, not 480** | `b7955d0`. Four cores now get the shortest lease from about 2,500 sandboxes. Nothing changes on 20 cores or more. |

We timed it on four cores of a fresh EPYC machine, with 100 workers, 4,200 real sandboxes and, to be harsh, twelve spinning programs. The ledgers were killed.

| | the sandboxes were gone after, s | late ones, by the checker |
|---|---|---|
| before, `3658811` | 11.6, 11.3, 10.3 | 1,688, 1,479, 462 |
| `b7955d0`, in turn with those | 10.3, 10.1, 9.8 | 264, 61, 0 |
| `b7955d0`, on another machine | 10.0, 9.8, 9.9 | 0, 0, 0 |

**So a crowded host that is starved of CPU can still be late.** No estimate cures that: the lease must outlast a 5 s cut, which leaves 2.6 s for the killing.
In every late fence that we have seen, the sandboxes were dead before the verdict at 12 s. A host with one worker has only that worker's sandboxes to kill.

**And it has a price.** The repeated check found every fence on time, by 0.3 to 1.2 s. But one of its twelve cuts of 5 s fenced two workers of 600 (finding 14).
That one cut the ledgers off from each other too, and our 6.4 s had left out their election. The shortest lease is not new, but more hosts now get it.
On a crowded host the two promises all but meet. We kept the change, since a lost sandbox is reported and can be run again, while a late fence breaks the promise that the rest
lean on. The way out is to renew sooner after a cut. Our guess is that a dial begun just before the heal waits out its 2 s; that is untested.

## So was status, after a cancellation

In the same run, cancelling the runs killed 15,000 sandboxes a machine at once. They were dead within a
second, but reaping and recording them took over 5 s, and 24 reads said `running` for longer than
promised. Flagging those reads stale would not have kept the promise. So a worker kills a cancelled
run a few at a time: the wait is spent alive, when `running` is true, and the call returns when all are dead.

The first guess was 8 at a time, and it failed again (`0d758a4`, 24 reads): 232 workers times 8 is still
over 5 s of reaping. The number now starts at 1, and grows only while kills take under 200 ms.

That left 3 late reads in 39,798 (`c10c466`), the one shown being 6.4 s behind. The guess was an exit starving on a kernel
lock, and a worker with a kill over 2 s old was made to say that its state is stale. But the lock was one that we took ourselves.
A sandbox that was 200 ms in dying had its CPU quota lifted, in case that was why. On a busy host that was most of them, each
write walks all 16,000 cgroups under one mutex, and the result waited behind it. It was the largest item in the profile. Now the quota is lifted only if
the cgroup has ever been throttled (`c1e3d61`). With forty times the reads, run 10 had none late, and no run has since.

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

A quarter for 100 ms was not enough either. In run 14 a slow machine came back empty, and for half a minute the fleet's p99 to running was about 1 s;
12 starts took over 3 s. As soon as no start was late the whole allowance was back, and the host was flooded again before it could tell. Now a late start
cuts the allowance in proportion to its lateness, and it grows back over 20 s (`5ed633e`). The same faults then had no start over 3 s, and a p99 of 300 to 400 ms in that time (run 16).
The first flood after a power loss comes before any start can be late, so a worker whose own set-up is slow counts as one (`8fabe22`).

The cost: for some seconds after a stall or an oversized burst, a host refuses bursts that it could have taken.
