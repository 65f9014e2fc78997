# A lean sandbox's init stays

**Problem.** A lean sandbox got a new init. At the main job's 1.3 creates a second for each worker, helpers were a third of a create's CPU.
Of their 3,170 µs, the fork took 380, its page faults 300, the exit 410, compiling the seal 245, and making and removing mounts 470.
[Kept inits](default-kept-inits.md) avoid all of that, but served one run, and a thin worker seldom sees a run twice.

| option | |
|---|---|
| A cheaper fork: the init shares the spawner's memory | Not built. One init that is killed inside `malloc` would stop them all, and the kernel kills together all that share memory. |
| The spawner holds the seal | Not built. A seal has one listener, and each sandbox needs its own broker. |
| No init | Not built. Timeouts, output and the fence need a keeper that runs when the worker does not. |
| **An init stays for any run of its slot's tenant** | Chosen. A slot's cgroups already do, and lean sandboxes already see each other's totals in `df`. With no `/proc` there is little of an init to see. |

**The directories stay too.** New ones would take an unmount, which waits for every CPU. Keeping only untouched ones would have helped the benchmark's program and few others.
So they are emptied, by the remover that a lean init already had. The sandbox owns only `/work`, and the init exits if that has another mode, flags or attributes.

**Inits are made ahead, with their slots.** In a launch about two thirds of a worker's creates are a slot's first. For those the work is moved, to before the worker offers room, and not saved. In the hold that follows it is saved.
An idle worker therefore holds the memory of its inits, which a full one did anyway.

Only the thread that forks is parked, since no `/proc` shows the others.

## What it gains

26 lean workers on two cores of a busy machine, at 1.35 creates a second each, with lives of 12 s. Alternate workers ran each build in one run, each half under its own `cpuacct` cgroup, which leaves out kernel threads.
With one build in both halves they differed by 4%.

| µs for a create | all | worker | helpers and program |
|---|---|---|---|
| before | 10,670 | 6,480 | 4,190 |
| kept inits | 8,720 | 6,480 | 2,250 |

## Memory

A lean init that may stay has one more thread. By the kernel's allocations for 200 sleepers in new slots, on 32 CPUs, a sleeper went from 834 KB to 868.
An init that had sent 30 KB of output then held 108 KB of its own memory.

| change | an init's own memory |
|---|---|
| `malloc_trim` after every sandbox | Not kept. Its `brk` and `madvise` cost 180 µs a create, much of it interrupting the other CPU that had run the init. It is now called only after over 8 KB. |
| Output that is still in its pipes at the exit goes to the worker by `splice` | its heap: 48 KB to 12 |
| Large variables are linked apart from the rest | its variables: 32 KB to 16 |

The floor of 200 KB is out of reach of anything in the helper. Of the 868, on this machine:

| KB | |
|---|---|
| 131 | the memory cgroup's table, which goes with the most superblocks that the host has ever had |
| about 265 | the rest of its four cgroups. 215 of that is one copy for each of 32 CPUs |
| about 220 | the program, `sleep`, with its page tables and stack |
| about 170 | its init, before the two changes above |
| about 80 | mounts, pipes, sockets and files |

So the cgroups alone are twice the floor. [Doing without the CPU cgroup](memory-of-a-full-host.md#4-what-is-left-of-a-sleeper) would lose the weights, and now the kernel's count of stalls.

**A default sandbox's six superblocks were left alone.** Three are overlays: the template, `/usr` and `/etc/alternatives`. One overlay of the host's root could serve the last two, as it does for a named root.
That leaves five, and 62 GB of tables at 28,000 slots in place of 75, so a default sandbox would still not fit. `/proc`, the tmpfs and the ipc namespace's queues are what make it a default one.

## A bug of the first version

A worker waits only 100 ms for an idle init that it dismisses, and its sweep does not hold the slot meanwhile. An init that left late removed its directories by name, and those were by then the next sandbox's, whose writes failed with `ENOENT`.
We found it by reading, and a test that stops the init shows it. An idle init now leaves its four empty directories, and the slot's next init removes them.
