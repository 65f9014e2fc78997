# Freezing one sandbox

A snapshot needs a sandbox's files to stand still. Kills and the fence must work meanwhile, even if the worker has died, and a sandbox that is never frozen must pay nothing.

| option | |
|---|---|
| SIGSTOP | Parents and tracers see it, a timer's SIGCONT undoes it, and the thaw would wake what the program had stopped itself. |
| The freezer of cgroup v1 | A frozen process cannot die. Something would have to outlive the worker and the holder to thaw it. |
| FIFREEZE on the scratch disk | It first writes all dirty data, and its waiters cannot be killed either. |
| **The freezer of cgroup v2** | SIGKILL ends a frozen process, so the fence needed no change. A host with v1 has this freezer too, in its unified hierarchy. |

The first three were judged on paper. Under v1 a sandbox's processes move to a cgroup of that hierarchy at their first freeze, so starts join no further hierarchy.
A stop of one process, with 10 files to copy, takes 3 ms.

## Three things that the kernel does not do

- **It never reports `frozen` while a thread waits for its broker**, since that wait is only killable and the broker is frozen too. So the worker also accepts a sandbox whose threads all wait in known places, by their `wchan`.
- **It does not hold a process that has yet to arrive.** A command counts as started before its process has joined the cgroups. New commands wait at a gate, and one that was already on its way is caught afterwards:
  the cgroup's CPU time, less that of the frozen processes, must not have grown. Otherwise the copy is made again.
- **Timeouts are kept by helpers, which run on.** Extending them at the thaw would be too late for a deadline that falls in the stop, or if the worker is paused. So each is put a week off at the freeze, and brought back at the thaw.

The tracer sees these freezes as it sees the host's, which would have made any later timeout `lost`. The worker subtracts its own.

[pausing.md](pausing.md) has what a pause adds to this.
