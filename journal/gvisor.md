# gVisor is a backend that judges nothing

**The problem.** A lab's security review asks for a kernel between a model's code and the host. But every verdict here rests on
what the host sees of a program: its parent's wait, its cgroup, and the tracer. Under gVisor the host sees only the sentry and its stubs.

## Where the deadline lives

| option | why not |
|---|---|
| A second `Runtime` | It would repeat roots, cgroups, the fence, the meter and the verdicts. |
| `runsc exec` for each command | Another process of 80 MB for each call, a pid from a state file, and no kill scope, terminal or failure to start as ours. Not built. |
| The visitor inside the guest, speaking to the worker | The least code. But its deadline would share a quota with a fork bomb, stand still in a pause and die at the limit of memory, and a broken guest would hold the worker's socket. Not built. |
| **Visitors outside, and a stand-in for each program** | Chosen. |

A stand-in is a child that exits when and as the guest's program does. So the init's and the visitor's loops did not change: a table of
eleven functions (`struct backend`) is all that differs. Inside, the same helper runs the native backend's own code to start, signal and kill.
The program's stdout is the host's pipe, so what it printed before it ran out of memory is kept. Files are read from outside, which works in a pause
and after the guest's death, and written from inside, since the guest caches names.

The prototype ran runsc as the host's root, from a second spawner with no filter. Neither is needed. It runs as root of a user namespace, under the main filter,
and exits once the guest is up. The tracer needed no change: a guest is one pid namespace lower, so its account has the init's namespace as its key.

## What went wrong

- **A freeze killed processes.** The contract's pause lost its sandbox in 4 of the first 10 runs. gVisor drives each stub by seccomp notifications, and a cgroup's
  freeze interrupts those. The sentry then kills that process, and says so only in its debug log. For a program that would have been a wrong verdict, 137.
  With its futex mode, 100 pauses of a loop of forks kill nothing.
- **That mode spins.** The stub calls FUTEX_WAKE until the sentry waits, often on the CPU that the sentry needs. CPU seconds to start 60 sleepers, six runs each in turns, on a
  very busy host: notifications 3.3 to 7.3, futexes 10.5 to 20.6, futexes with a yield 5.3 to 8.2. On a calmer one 50 forks and execs took 0.66 to 0.71, 0.74 to 0.83, and 0.77 to 0.85.
  So the patch costs about 15% of a fork. `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` might save that, but a thread in such a wait never reports frozen. Not tried.
- **A long pause could kill one too** (read, not seen). A stub that has not answered an interrupt for 30 s by the clock is killed. The patch counts checkups as well.
- **gVisor's cgroup v1 checks its limit of processes at one fork in seven**, since it asks one hierarchy at random. A limit of 12 gave 14, 17 and 24. Its v2 is exact.
  `RLIMIT_NPROC` would not do, since it is for each user and an image's root has 65,536.
- **A program could get itself lost** by holding all the sentry's descriptors: 19,810 sockets, and the next command's pipes were dropped on the way in.
  Counting the sentry's descriptors afterwards would race with the program. So the agent says that a ticket came short, and the command fails to start.
- **So could one that made 65,530 mappings**, as a model that tested it guessed. The sentry panics when the host refuses a `munmap`, and no cgroup shows that. It has dozens of such panics,
  so none is patched: last words that tell of a refusal count as the sandbox's own limit.
- **A change to a root on the host went unseen.** The marks were on the init's mounts, and the gofer has copies. The init now marks those too.
- **A guest's CPU time counts waits**: 33 s for a command that had one core for 26 s. So a command has no `cpu_time_s`, and its usage is held to its cgroup's.
- A signalfd tells only the process that made it, and every link in `/proc/PID/fd` has one mode. Each needed a line.

The table of programs and delays pins them by the host's CPU numbers, which a guest does not have, so CI does not run it under gVisor. In one run with the whole test on one crowded CPU
and timeouts of 2 s, both sound programs completed after stalls of over 3 s, as `starved`, and both wrong ones timed out.

## What we add to runsc

The goal was 10% over `runsc do`, and it is **missed for short programs**. [The page](../docs/gvisor.md#cost) has the times. The sentry's own timer and its trace of calls showed where a run of `true` went:

| step | ms | |
|---|---|---|
| compiling the sentry's seccomp filter | 33 to 60 | gVisor's own build does that ahead, and its Go module has a stub there. The host's network, which we use and `runsc do` was not given, has far more rules. |
| the rest of the boot, and the agent's set-up | 70 to 90 | |
| the monitor, and the program's fork and exec | 18 to 30 | `runsc do` loads its program as pid 1. Each address space is a new process of the host's. |
| the program, and the guest's death | 15 to 30 | |
| our request, and freeing the slot | under 1 | The wait for the slot had been a guess, and was wrong. |

`tools/runsc` now compiles the filters as it builds. In three turns of 12 runs, `true` went from 206, 242 and 237 ms to 149, 158 and 196. `runsc do` gets its filter from the same change, and went from 115, 135 and 141 to 108, 111 and 142.
So we add 42 to 54 ms, or 38 to 42%, where we added 91 to 107. What is left is the agent, and two more address spaces than runsc needs. A program that borrowed its monitor's memory would save one, but would share it with a process of the programs' user.
Only a pool of booted guests would reach the goal. The unit tests are 24% over, of which the start explains a quarter; the rest was not traced.

## Escapes from a score

| way | mend |
|---|---|
| **A memory hog, under any adapter.** It ends an idle sandbox, and the adapters took every such end for the platform's, so the trial was retried and never counted. This showed only when all of Harbor's tasks were to run under gVisor. | After an end by `out_of_memory`, a trial's commands are killed and its files are missing. A plain error would not do: Harbor retries those, and counts no trial that lacks a file with a reward. |
| **A crash of gVisor.** | Any crash with last words is the programs', unless the host had signalled, frozen or starved the sandbox. So a blameless program that meets a bug is blamed, as it is for a call that gVisor lacks. It reads `out_of_memory`, since every client already scores that. |
| **`/proc/sys`.** A container's root could lower `nr_open` under the agent. None of 11 values got it lost. | It is read-only, as it is natively. |

Blaming every death that the tracer cannot explain would also cover a silent one, such as a kill by gVisor's own filter. It would blame programs for our helpers' bugs too, so those stay `lost`.
Killing only the hog, as Linux does, needs a limit inside the sentry. Its stubs share one file in memory, so the host frees nothing by killing one. That is read, and was not tried.

## Harbor's tasks on both

With `SWARMBOX_ISOLATION=gvisor`, the 3 tests of Compose are refused, since a group cannot have gVisor. Of the other 28, 20 passed with three at a time on 4 cores, and the other 8 were spoiled as starved.
One at a time, with 27% of those cores stolen, 6 of the 8 passed and 2 were spoiled again. One of those passed in a third run. None had another score.
**The last was spoiled all three times**: its agent times out after 10 s, and its sandbox had been stalled for over a tenth of its life. With a fifth of the CPU stolen, ten trivial commands in an image took 2.7 and 4.1 s of CPU
under gVisor and were stalled for 1.0 and 3.6 s, against 0.2 s of CPU and stalls of 0.2 and 0.4 s natively. It has not been run on a quiet host. `make test` runs four trials under gVisor.

## The teardown that stalled

The contract had stalled once, with no record kept. When we brought a stall about, it was not gVisor's. A runtime that closes clears up after every dead worker of its host, and rests for the live ones' starts. On a shared host that took over 100 s, as a dump of its goroutines showed.
It now leaves the rest to those neighbours after 1.5 s. Twelve runs then took 11 to 16 s each.

## Left out

The kernel's 20 MiB are inside `memory_mib`, as a virtual machine's are. Adding them would have made a sandbox's size depend on its tenant's settings, in placement, caps and eviction.
There is no pool of guests, and no fork with memory. A checkpoint fails while a guest holds a descriptor of the host's, and here every program's pipes are such.
So that feature needs the monitors to copy output, at the price of the last lines before a death.
