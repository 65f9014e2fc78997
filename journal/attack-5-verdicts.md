# Breaking timeouts, stalls, freezes and disk requests

Somebody who wrote none of it ran about 60 programs on a cluster of real processes, on a machine whose load average was 40 to 130. Each figure is from one or two runs.

## Mended

| program | before | after |
|---|---|---|
| 40 to 200 processes that wake together and never finish, with a timeout of 2 s | 6 s, 14 s, and still running at 15 s | `timeout` in 4 to 5 s |
| Four busy loops on one CPU beside four sleepers, with a limit of four cores and 2 s | 8 s of CPU | 2.2 to 2.6 s |
| A busy loop with a tenth of a core and 2 s, which is 0.2 s of CPU, beside twelve others on two CPUs | `timeout` after 0.12 to 0.18 s | 0.21 s, 8 times of 8 |

Threads that wait for each other look, in `schedstat`, like threads that take turns behind a neighbour. So the estimate is now tested against how often a look finds a runnable thread.
The first rule doubted only after four misses in a row, and did little: on a busy host such a program is runnable at about half of the looks.

The third row had two causes. A throttled sandbox lost a period of its stall at each look, and mending only that gave 0.12 to 0.19 s. The larger cause was that at most 0.25 s of a wait that spanned a look was carried over.

One run of the package's tests lost a busy loop whose worker had extended its timeout too late. Timeouts are now extended ahead at the highest recent rate. That loss did not recur, with or without the change.
Another, at a load average of 270, gave a sound program `timeout` after about a minute of stall, probably at the bound. A timeout whose extension has reached its bound is now always `lost`.

The independent check found two more. A stop of the whole host for under 0.8 s made a true timeout `lost`. And a small sandbox's peak of memory could read 0, if its cgroup's leftovers were freed meanwhile.

## Open

These have [known issues](../docs/known-issues.md): a freezer on one sandbox alone, a full disk below a sandbox's request, a program's own timers under a stall, threads that take turns on few CPUs, and a hog of TCP's memory.
The last was shown only on a fake `/proc`.

A worker fetches no image while its disk has under 1 GiB free. On a disk of 700 MiB a create therefore gets 429 for ever, although a larger one is told that 529 MiB would fit.

Three older ones were left:

- Workers in separate containers have no table to share, and memory cannot be allocated ahead as a disk's room is.
- A lean sandbox is one that has no view of its own, and the watch on a root's opens goes by that view.
- With no cgroup, nothing can find a stalled start's processes, so calling it `lost` could let it run afterwards.

## What held

- Busy loops, 2,000 spinners, loops of forks and a fork bomb all read `timeout`.
- A program's own SIGSTOP, job control, alarms, timers, `RLIMIT_CPU`, SIGIO, parent-death signals and `ptrace` never made it `lost` or frozen.
- SIGSTOP or a freezer on the worker and all below it gave `frozen_s` of 2.6 s for 2.5, and the program completed. SIGSTOP of one program, SIGTSTP, SIGWINCH and SIGTERM from the host gave `lost`.
- No result on the busy machine had any `frozen_s` without such a fault, and none had an earlier sandbox's usage.
- Twelve kinds of sound program completed beside ten busy loops on two CPUs, but for the two failures above. One that requested a hundredth of a core was `lost` after a minute.
- A sandbox that requested its whole limit wrote 110 of its 128 MiB on a full disk, and one of 16 MiB got `ENOSPC`.
