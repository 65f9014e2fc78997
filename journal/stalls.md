# Capacity is what the host has, and waiting for it extends a timeout

A worker declared a core for each slot. On 4 cores, 32 programs that each needed 1 s of their 3 all read `timeout`.

## Capacity

The default is now the worker's affinity or its cgroup's quota. Each of a host's workers declares all of that, and they share it through the table of promises, as they do memory.
Dividing the cores among them was rejected: four workers on two cores could run no default sandbox. With that default all 32 programs completed.

Dense fleets still oversell, by `cpu_request_millis` or `--cpu-millis`, and other programs use the host too. So the wait has to be measured.

## Measuring a stall

| | |
|---|---|
| Pressure stall information | Rejected on reading. It needs cgroup v2, counts a sandbox's own throttling, and averages over CPUs, so a program that visits four of them shows a quarter of its wait. |
| `wait_sum` in `cpu.stat` | It needs `CONFIG_SCHEDSTATS`, which this kernel lacks. |
| A BPF program at each context switch | Exact, but each of hundreds of workers would slow every switch of the host. |
| Sampling which threads are runnable | Unbiased, but noisy, so timeouts would drift on an idle host. |
| **Each thread's `schedstat`, now and then** | Chosen. It shows next to nothing on an idle host. |

`schedstat` counts any wait, so the stall is the time for which the sandbox was busy, less what the same work would take with its limit and its affinity to itself.
Threads that ended between looks are taken to have waited like the live ones.

The first version went by the live threads of one look alone. One of four scripts that each ran ten short Python processes still read `timeout`, with 5.1 s of 6.7 s of waiting seen.
It also dropped waits that spanned a look, so a busy loop was stopped after 0.72 s of its 1 s. Both now carry over to the next interval, which errs towards more time.

Real sandboxes, on 4 cores of a machine whose load average was about 200:

| program | timeout | verdict | `cpu_s` | `stalled_s` |
|---|---|---|---|---|
| alone: a busy loop | 2 s | `timeout` | 2.0 | 0.05 |
| alone: the same, limited to a tenth of a core | 2 s | `timeout` | 0.21 | 0 |
| alone: eight loops, limited to one core | 2 s | `timeout` | 2.06 | 0 |
| 32 at once: 1 s of Python | 1.3 s | 4 of 4 completed | 1.0 | 5.4 to 10.2 |
| 32 at once: 1,500 runs of `true` | 2 s | 4 of 4 completed | 1.2 | 10.1 to 10.5 |
| 32 at once: ten Pythons of 0.1 s | 2 s | 4 of 4 completed | 1.03 | 7.5 to 10.0 |
| 32 at once: a busy loop | 1 s | 3 of 3 `timeout` | 1.5 | 8.0 to 10.0 |

The last row shows the price: when contention ends suddenly, a program can get some tenths of a second too many.

Helpers keep the deadlines, so that they pass while the worker is paused. Having a helper ask the worker at its deadline would undo that. So the worker extends ahead of need, at the last rate, and takes back what was not needed.
If it was too late, or the stall passed its bound, the sandbox is `lost`. A sandbox that ends within half a second is never looked at, and one that sleeps for an hour is looked at about 70 times, with one read each.

Later [checks](attack-5-verdicts.md) found waits that were counted wrongly, in both directions.

## A program's own timers

No estimate can mend a test runner's own timeout, which counts stalls. So a failure after much stalling is not scored.

| "much" | |
|---|---|
| `stalled_s` over 0.8 s | Every long test on a dense host passes that, and only failures are run again, so flaky programs would gain. |
| A fraction of the whole life | It misses three starved seconds in an hour. |
| **A third of any stretch, and 0.5 s more** | Chosen. It takes 0.75 s with no CPU, or 3 s at half speed. It costs two words for each timeout. |

A timer with less slack than that can still fire unflagged, as it can on any shared machine.

Threads that outnumber their CPUs were taken to wait for each other, so Python's got 60 to 80% of their time. Bounding the wait that they could have caused themselves
covers four threads on two CPUs, and not forty. Their counts are in fact the same as those of threads that crowd and then sleep, so the worker now goes by whether one is runnable at the look.

## Disks

Limiting each scratch disk's traffic would slow a lone sandbox, and needs a figure for the disk's speed. Instead, while a scratch disk has requests in flight, the others' share of the host disk's queue counts as a stall.
A program that took 0.45 s alone took 6.2 s beside three heavy writers, and completed within a timeout of 0.9 s, with 5.1 s stalled. The writers read `timeout`.
On a disk that serves many requests at once this overestimates.

## Processes

`RLIMIT_NPROC` counts by uid, so a stranger's processes failed a sandbox's forks. A `pids` cgroup does not. The default of 4,096 is reserved in full, so that a fork bomb never meets a limit of the host's.
Under a `pids` limit it shrinks to one slot's share, and at least the old 512, so it costs no slot that a worker had before.

## The host's totals

`fs.file-max` and `tcp_mem` cannot be promised as processes are: a sandbox's memory could hold millions of open files, and `tcp_mem` is under a tenth of the host's.
Open files are charged to their cgroups, so a worker lifts that limit, as systemd does. It refuses creates near either limit, and doubts a failure while one is used up.
