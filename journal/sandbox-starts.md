# The pile-up on one host, and its cures

All figures are of real sandboxes from the bare runtime, with all containment on: a static program
writes 20 KB, and its result is collected. `make bench-runtime` runs
[the benchmark](../internal/lab/startbench). Unless it says otherwise the machine was an
otherwise idle VM with 32 AMD EPYC cores and cgroup v1, and a range covers three runs.

## The problem, reproduced

With everything made afresh, 300 starts at once take a third of a second. `494ae1c` has a switch that
undoes each cure (`SWARMBOX_EXPERIMENT`; removed in `db72d6b`). Each row adds to the one above.

| at `494ae1c` | starts/s | CPU each, ms | p99 of 300 at once, ms (15 rounds) |
|---|---|---|---|
| everything fresh | 903-1,008 | 9.1-9.9 | 304-404 |
| the root built once, as a template | 989-1,019 | 7.3-7.6 | 247-303 |
| network namespaces pooled | 1,268-1,321 | 3.8-4.1 | 216-295 |
| cgroups pooled | 6,053-6,871 | 2.2-2.4 | 32-48 |
| four spawners, not one | 6,323-6,642 | 2.6-2.7 | 23-34 |
| 32 starts in flight on the host (**chosen**) | 6,379-6,980 | 2.6-2.7 | 23-28 |
| or 16 | 6,357-7,267 | 2.3-2.6 | 28-32 |
| or 8 | 4,960-5,322 | 2.1-2.2 | 43-51 |

The locks, from sampling `/proc/PID/stack` of blocked starts, 300 in flight (a busy machine, Linux 7.3):

| | where starts wait |
|---|---|
| fresh network and cgroups | 73% on `rtnl_mutex` (`register_nexthop_notifier`, `register_netdev`, `devinet_ioctl`), 14% on `cgroup_mutex` |
| fresh root too | 58% in `do_lock_mount`, 21% on `rtnl_mutex` |
| everything pooled | 92% on the mount locks (`do_lock_mount`, `copy_mnt_ns`) |

There are three queues one behind another, so each of the first cures looks useless alone. What is
left is `namespace_sem`, which every mount of the host takes and a sandbox takes seven times. Half of
the 2.6 ms is the price of 32 cores contending: on 2 cores of the busy machine, a profile of our own
processes adds up to 1.2 ms.

I expected more of the limit on starts in flight. Once things are pooled it trims the tail a little
and does nothing for the rate, and 8 is too few. It is a page of passes that expire after 10 ms, shared
by the host's workers, because a semaphore would stay taken by a worker that is stopped.

## Against the targets (`db72d6b`, Linux 6.18)

| | target | measured |
|---|---|---|
| starts/s | 6,000 | 6,991-7,221; with 10,000 live, 4,144-6,602 |
| times bubblewrap (401-463/s) | 15 | 15.1-17.6 |
| times runc (294-321/s) | 40 | **21.8-24.0: missed** |
| p99 of 300 at once, one worker, slots that exist | 50 ms | 23-31, and 93 in one round of 33 |
| the same on slots that have to be made | 50 ms | **161-206: missed** |
| 30 runtimes in one process, 10,000 live | 50 ms | 31-38; but **1,134** in the first round on a host that had never been so full |

The target for runc came from a probe at 123/s. Here it gets only our namespaces, mounts and limits,
and is taken at its better concurrency. On the busy machine with Linux 7.3, bubblewrap did 714/s
against our 5,100: the ratio depends on the kernel.

## New slots are the weak spot

Pools do nothing for a slot's first use. Filling a host to 10,000 went at 1,700/s, and at 717/s the
first time after boot. Two costs grow with the host: writing a CPU quota walks every cgroup
(`tg_set_bandwidth`), and each 64 superblocks beyond the host's record enlarge a table in every
memory cgroup (see [sandbox-memory.md](sandbox-memory.md)). The second is my explanation of the 1,134 ms; I
did not profile that run.

A machine of 70 slots never notices. A host with many workers does, so `--spare-slots N` makes slots
before a worker joins, and `swarmbox bench` passes it for fast loads.
`workloads/one-host.json` (4,000/s, `db72d6b`, one run each):

| | started/s | worst second | p99 to running |
|---|---|---|---|
| 16 spares, the default; first run after boot | 1,459 | 0 | 11.5 s |
| `--spare-slots=250`; the host had been full before | 3,881 | 1.0 | 548 ms |

Both missed that workload's limits (the second had a p99 of 496 ms to accepted). Spares do not raise
the record of superblocks, so the first launch after a boot will be worse than the second row.

## Why a helper in C

A Go process cannot fork, and a second Go process for each sandbox would cost megabytes. Making the
program itself pid 1 would save a process, but then `kill -TERM $$` does nothing and orphans are not
reaped. Given that there is an init, it may as well hold the output and the timeout: the worker then
needs one descriptor for a sandbox, and both still work while the worker is stopped. One goroutine
sleeps on that descriptor, which is 1% of what the kernel spends.

The system call filter is installed once and inherited, so nothing is compiled at a start. The
process limit is `RLIMIT_NPROC` on a private uid, which saves joining a third cgroup.

**Not built:** keeping the init and its mounts for the next sandbox. It would remove most of the
remaining work, but only for programs that write no file, such as this benchmark's; and every kind of
trace would have to be found by us instead of being destroyed by the kernel.

## Mistakes found on the way

- Files that a `vfork` child writes are charged to its parent's cgroup, so input files escaped the
  memory limit. A child that writes files now gets memory of its own.
- `kill(-1)` walks every process of the host. An init now uses it [only as a last resort](one-host-speed.md).
- A new user namespace refills the capability bounding set; the tests as nobody caught that.
- Ten safeguards were removed one at a time (the network check, the ipc namespace, closing descriptors,
  the filter, `RESOLVE_BENEATH` and others). A test failed for each.
