# Waiting for a lock that a neighbour has

**Problem.** A worker's lean sandboxes share one tmpfs, and so its mutex for moves between directories. The kernel holds that while it walks up from both directories.
Beside two neighbours that moved files at the bottom of trees 200,000 deep, a job of 0.1 s ran out of its 5 s, and was scored.

| option | |
|---|---|
| A tmpfs for each sandbox again | It removes the cause, and brings back 12.7 GB of [memory cgroups' tables](memory-of-a-full-host.md) on each machine of the main job. |
| A bound on depth | A filter cannot see depth, and a move deepens a tree without any `mkdir`. Nor is depth the only way. By our reading of `fs/namei.c`, the mutex is also held while a move waits for its directory or its target, which the mover's other threads can keep with one long `getdents` or `fallocate`. |
| A tmpfs of its own at its first `mkdir` | Open files and working directories would stay on the old one. |
| Moves by the broker, as a link and an unlink | Not atomic, and no use for directories. Every move would cost a trip to the broker. |
| End the sandbox that holds others up | Its verdict would depend on its neighbours. |
| Count the wait as a stop by the host | Not built. Any 100 ms in a long life would have made a timeout `lost`. |
| **Count the wait as a stall** | Chosen. It covers every mutex that sandboxes share, lean or not. |

Two BPF programs run at `contention_begin` and `contention_end`, so a lock that is free costs nothing. A wait counts if the mutex's owner is another sandbox's process.
The meter adds it to the stall. So the timeout is extended, a failure after much of it is `starved`, and a job that would take over ten times its timeout is `lost`.

**The wait mostly looks like work.** The kernel spins while the owner runs, so the victim is neither asleep nor short of CPU, and this stall is not capped by its idle time as a disk's is.
That spinning is also charged as CPU time, so a `cpu_limit` of which it was over a tenth is `lost`. We first took the whole wait for that rule. A sleep behind an owner that had lost its CPU would then have lost small budgets on any busy host.

With trees 20,000 deep, 40,000 moves under a timeout of 1 s completed after 8.6 s and 22 s, and were `lost` once at 60 s. The machine was busy.

**What remains.** The neighbour is still slowed, which only a filesystem of its own would prevent. Spinlocks and read-write locks name no owner that can be trusted, so waits for them are not counted.
