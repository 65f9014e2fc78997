# Breaking kept inits and warm Python

A non-author ran all of this on clusters of real processes, as root, under cgroup v1 on Linux 7.3, with Python 3.11. The machine was busy, so the mends were not timed.

## Kept inits

Both bugs came of the init's thread that shares its sandbox's CPU quota. Its place in the memory cgroup changed no verdict.

| bug | kept init | `--new-inits` | mended | mend |
|---|---|---|---|---|
| The init waited for that thread before it began the timeout, so a program could put that off with a debt of CPU. The figures are the worst for a timeout of 0.5 s, on one core. | 2.9 s | 0.6 s | 0.7 s, with 0.1 s more in the client | The init looks every 20 ms, and goes on if the program has begun. |
| The same thread reaped, so dead orphans used up `max_processes` while it was throttled. The figures are failures in 15 runs of 300 orphans under a limit of 8. | 10 | 4 | 1 | A third thread reaps, outside the cgroups. |

A reaper that was made when needed would be cheaper, but its directory in `/proc` would show the init's totals.

What held, with and without an image:

- **Traces.** A second program printed over 4,200 facts after each of 12 kinds of first, and after `true`. They differed only in the host's own counters, and in what [security.md](../docs/sandbox.md#an-init-that-stays) lists.
  So a sandbox can still guess whether its init is new, which the last one can decide.
- **Verdicts.** 40 cases gave the same reason and exit code as with new inits: four ways out of memory, kills, pauses, `cpu_time_s`, long commands, and limits that rose and fell. The next `true` had its usual usage.
- In an image: snapshots, and changes of image, user and `disk_mib`.

## Warm Python

About 75 programs ran warm and cold.

| bug | mend |
|---|---|
| An output file lacked a committed table. A `sqlite3` connection writes its log back when it is destroyed, and the quick exit knew only Python's finalizers. | A job with an open file is finalized in full. |
| After a `chdir`, or `from sys import path`, a cold job imported its own `s/random.py` and a warm one did not. | Such a file in any directory makes the job cold. |
| `-m` of a preloaded submodule printed a warning. | It runs cold. |

These still differ, and [preload.md](../docs/preload.md#how-a-warm-job-differs-from-a-cold-one) says so: a module that the program writes, a submodule reached by `getattr`, and when cycles are collected.

Fifteen sources of random numbers gave no repeat in 12 jobs. Two tenants with the same run shared neither template nor init.

## Under faults

Clients sent warm and cold jobs of two runs to three workers, with and without an image. Some ran out of memory, timed out, were killed or wrote over their template's pages.
Meanwhile one worker was paused past its fence, and another worker and a ledger were killed.
Each result was checked for its verdict, its own input, a clean scratch space and modules, its descriptors and capabilities, and a random number of its own.
The only flaw was that a container with new user namespaces has pid 4, and not 2. No template was left 23 s later.

## Not tried

Cgroup v2, a worker without root, and glibc 2.41. That keeps the state of `getrandom` in pages that a fork wipes, which the saver refuses, so its jobs probably all run cold.
