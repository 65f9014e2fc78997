# A sandbox that sleeps costs nothing

The main job keeps 28,000 sandboxes asleep on a machine of 8 cores, under 400 workers. Between 126b900 and 77872e88 the CPU of such a machine in the launch grew 1.9 times, and no test saw it.
Each sandbox had a timer, and was looked at for a stall that it could not have. Each look parsed all of `/proc/stat` with `Fscanf`. Three tickers ran out of step.
A worker with 60 sleepers woke 30 times a second.

A verdict needs those looks, since a sandbox that has used no CPU may be runnable and starved, or waiting for a disk or its image.

## Knowing that nothing has happened

| option | |
|---|---|
| Parse by hand, and put all looks on one beat | A prototype took 60 sleepers from 3,350-5,670 µs a second to 1,520-2,190. The cost still grows with the sleepers. |
| One read of the worker's whole cgroup, and look at all if it has moved | Not built. In a launch something starts or exits in most intervals, and it cannot see a thread that is runnable and has not run. |
| Work it out at the exit, from cumulative counters | Not built. The threads and their counters are gone by then, and a total cannot give the worst stretch. |
| A POSIX timer on the program's CPU clock | Not built. It covers one process, and only once that has run. |
| Count runnable threads in BPF, at each switch | Exact, and it would replace the first look too. Not built: it taxes every switch of the host, and one missed event spoils a count for good. |
| **BPF on `sched_wakeup`, once for each sleep** | Chosen. A stall of any kind begins with a wake-up. |

A look that finds no thread runnable or waiting in the kernel *parks* the sandbox (`sleepers.go`). It enters the sandbox in a map, and then checks that nothing has run meanwhile.
The first wake-up removes the entry and writes its time to the worker's ring buffer. The meter goes on from that time, even if the worker was paused and hears late.

- `/proc/TID/status` says `S` a little before a thread sleeps, and such a thread can go on with no wake-up. `wchan` is 0 until it has really left its CPU's queue, so that is checked too.
  A second program on `sched_stat_runtime` would also close that gap, but runs several times for each switch.
- A process that takes its sandbox's uid has no wake-up, so the program also runs at `exec`. A sandbox with a call in progress is not parked.
- Another program of ours has missed about one event in 10,000 from a timer's interrupt. This one missed none of 64,512, on a busy machine. If a sandbox turns out to have used CPU with no report, its whole sleep counts as unwatched.
- A program that wakes every few milliseconds would pay for parking at each look. So one whose sleep saved no look is parked again only after a look that finds no CPU used.

This is stricter than before for an old sandbox. Its looks were an eighth of its age apart, so two starved seconds after an hour's sleep were not seen. Now they begin again, half a second apart, after a sleep of 5 s.
We first brought only one look forward, and a model that tested the runtime pointed out the starvation that begins just after it. It also found that one pause of the worker was counted as many short ones, if several programs' calls for brokers were read latest first.

## What else woke a worker

| | now |
|---|---|
| The guard of uncharged memory, the reader of a root's opens, the check on a shared quota | They share a beat of 250 ms, and only while some sandbox is not parked. Otherwise they join the measuring of each second. |
| The clock that notices the worker's own pauses | A lean sandbox holds it only once it has been visited or has called for a broker. That call says when it was made. Others hold it always, since they can be dialled. |
| Each connection's look at its acknowledgements, and the closing of idle cgroup files | On the beat of each second. |
| `/proc/stat`, `/proc/meminfo` and the host's totals | A host's workers share one reading, with a checksum in place of a lock. |
| Limits that an operator can change | Still read each second, but through files that stay open. Reading them every 5 s was cheaper, but would leave refused forks uncounted for that long. |

A lean sandbox's first half second is not watched by the guard, nor are its opens read. The kernel's own limit on its listings and locks holds meanwhile, and a queue of opens that overflows costs a sweep of the root.

## Counts

`test/budget` holds these, by `strace`. It leaves out the calls of Go's runtime, and takes the best of up to six windows, since a busy machine can only add to a count.

| a worker with 60 lean sleepers | 77872e88 | now | budget | floor |
|---|---|---|---|---|
| wake-ups a second | 26-31 | 2-3 | 5 | 2 |
| system calls a second | 144-277 | 32 | 50 | 4 |
| wake-ups for a create and its result, beyond those | 9-17 | 6-7 | 13 | 6 |
| system calls for the same | | 158 | 220 | |
| a sandbox's superblocks; its init's descriptors | 1; 14 | 0; 15 | 0; 15 | |

With default sandboxes it wakes 6 times a second, whatever their number.

## CPU

On a quiet machine, one worker machine's share of the main job took 3.14 cores in the launch, against 3.64 for 126b900. That is 0.86 times, from 1.9. It was before the shared reading of memory and totals, and the last two rows below.
The aim was 0.6 times, and the floor is about 0.25.

The rest is from 36 lean workers on two cores of a busy virtual machine, at the launch's 1.3 creates a second each. Its speed moved by 1.5 times between runs, so only large differences show.

| change | alone |
|---|---|
| Parking, one beat, and the shared `/proc/stat` | 60 sleepers: from 3,750-5,640 µs a second to 1,200, where an empty worker took 720. A create, with all that the machine does: from 9,280 µs to 4,120-4,430. |
| Limits through open files, the beat for acknowledgements, and one wake-up for a new lean sandbox | From 267 system calls and 47 switches for a create to 219 and 38. No gain in CPU showed above the noise. We had guessed 10%. |
| A seal as a binary search (`helper/src/callindex.c`) | Installing it went from 1.4 times the cost of the fork beside it to 0.85, or about 75 µs less. Half of it had been the kernel running the filter for every call's number. |
| A worker's code in huge pages (`MADV_COLLAPSE`) | With alternate workers of one run on each build, the worker's CPU fell by 10, 13, 14 and 6%. It rose by 8% in a run that shared its cores with a compiler. It needs Linux 6.1, and a filesystem with large folios. |

## What was left then

The profile was flat, and about 4-7% of it is the bench's own observer and meter. Most of a thin worker's time is ordinary code with cold caches, at each of about ten wake-ups for a sandbox.

| share of a worker's machine | |
|---|---|
| 10% | Publishing, and renewing the fence after each answer. A cell of 1,000 workers publishes less often than these small ones. |
| 8% | Go's scheduler and its monitor thread, at each wake-up. |
| 7% | Opening and closing about 17 cgroup files for each sandbox. Keeping them open would take 28,000 times that in descriptors. |
| 7% | The collector of garbage, allocation, and growing stacks. A larger heap would halve the first, for 1.6 GB on each machine. |
| 4% | A sandbox's one look. |
| 3% | The BPF programs on every allocation. Attaching them only when a sandbox gets busy would let it take a GB first. |
| 4% | Joining cgroups. Under v1 each of four writes searches the host's sets of cgroups. |
| 2% | Asking the spawner whether it responds, before each create. |
| 2% | The holder's five ticks a second, by which it sees a frozen host. |

## Fewer wake-ups

[Lean inits that stay](lean-kept-inits.md) took a fifth off a create. The worker was then three quarters of the rest, so we traced one for a few seconds, and asked of each wake-up what it was for.
Figures are by the method of that entry, and times differ by about 4% with one build in both halves.

| change | alone |
|---|---|
| No look for a debt 125 ms after each exit, where a slot has no quota. No answer from the holder to a renewal, while over half of the lease is left. A publish on a goroutine whose stack has grown. | Together, 46.3 switches of the worker for a create to 44.5. No gain in CPU showed. |
| No timer for restocking when nothing is lacking | With the next row, 54.1 switches to 49.9, in one run on a very busy machine. |
| [Stopped timers cleared after each call](tried/forget-stopped-timers.patch) | Not kept. Without and with it: 42.8 and 42.8 switches, 42.9 and 43.4, and with three times the sleepers 30.5 and 31.8, 32.1 and 31.5. |
| The limits of the cgroups above are read through open files, as was intended, and their list is kept | With the rest, 43 system calls a second to 32. |
| The worker's heap in huge pages | Not kept. 1.6% of the worker's CPU, which is within the noise, for 4 MB in each worker. We had guessed 7%. |

Go leaves a stopped timer in its heap until a quarter of all are stopped, and sleeps only until the first is due. A trace showed a worker waking for the timeouts of calls that had long been answered. Adding any timer clears the top of the heap, so we added one after each call. We had guessed two fewer wake-ups a second.

**One worker machine's share** then took 2.14, 2.06 and 2.26 cores in the launch, in turns with 6.56, 6.35 and 6.89 for `77872e88`. That is `659aba7e`, which still cleared stopped timers, with all the other changes since. Its p99 to running was 13 to 14 ms.
Against `126b900`'s 3.4 cores, from an earlier day, that is 0.63 times, and the aim was 0.6. Part of the gain is [work that moved](lean-kept-inits.md) to before the launch: the workers were ready after 38 to 42 s, and not 28.
All roles took 23.8 to 26.9 GiB, on a machine that had run other builds, against an aim of 20.

## What is left

The profile is flat. Of about 8,900 µs for a create on a busy machine, where the code before all this took 13,100 beside it in the same one run:

| µs | | what stands in the way |
|---|---|---|
| 1,000 | the program's `vfork`, `exec` and exit | the floor |
| 1,300 | its init, the holder's ticks and the spawner's answer | wake-ups with cold caches |
| 1,100 | publishing, at each start and exit in so small a cell | A cell of 1,000 workers publishes once a second. |
| 750 | writing, syncing, reading back and shipping its result | The sync is promised. |
| 800 | Go's scheduler and its monitor thread | The monitor wakes twice for each burst. Without it, one blocked call would stop a worker that has one thread. |
| 700 | the start | About half is opening cgroup files. Keeping them open would take 27 KB for each slot. |
| 600 | the ending | Likewise. |
| 520 | the one look | Its threads' list, times and state must all be read before it can be parked. |
| 550 | the offer and the claim | |
| 500 | the limits of each second, the guard and the root's opens | |
| 290 | the collector of garbage, and growing stacks | |

The BPF programs on every allocation are spread through those, at about 3% on a quiet machine. The kernel has a tracepoint for taking a file lock, but none for freeing one or for an overlay's listings, so no cheaper count was found.
Allocation is about 500 µs, from some 200 places, of which none has over 30. Each touches memory that has left the cache. Only fewer, busier processes would change that.

At `adae40f6`, with logs, shared forks and helpers on eight CPUs, the share took 2.44, 2.31 and 2.30 cores, in turns with 7.44, 7.40 and 7.27 for `77872e88`. That is 0.31 times, where it was 0.33.
All roles had 22 to 26 GiB. The old build's second run broke its limits on latency.
