# The memory of a host with 28,000 sandboxes

**Problem.** At `77872e88`, one cell's share of `kestrel-singles` ran three machines of 8 cores and 32 GiB down to 0.6-1.0 GB available. They went on accepting, and the run lost 24,667 sandboxes.
With `--spare-wait 4m` memory lasted, but the workers took those four minutes to join. 12.7 GB of each machine was one slab: [the memory cgroups' tables](sandbox-memory.md), 16 bytes for each cgroup times each superblock.

| a workers' machine | `77872e88` | `3b1c64c5`, with 1 to 3 below |
|---|---|---|
| least available | 0.6 GB; 7.2 GB after waiting | 15 GB |
| from the workers' start until all their slots are made | 4 minutes | about 50 s |
| flags needed | `--spare-wait 4m` | none |

Each is one run on real machines, and the second has other changes too. That the tables were the four minutes is inferred: each new cgroup got 450 KB of them, and each 64 new superblocks enlarged all.

## 1. A lean sandbox has no superblock

Its only one was the tmpfs of `/work`, `/tmp` and `/dev/shm`, whose size also gave `ENOSPC` at half of its memory.

| option | verdict |
|---|---|
| One tmpfs with a quota for each uid | Exact, but our kernels have no `CONFIG_TMPFS_QUOTA`, and no quota format for ext4. Using it where it exists would make a verdict depend on the kernel. |
| Mount a tmpfs at the first write, by seccomp notification | The filter could not be removed, so every later `open` would pay. And processes would keep the old working directory. |
| A tmpfs of its own while the host has few | A verdict would depend on load. |
| Watch its use, and then make its mounts read-only | A race, so one program could get either verdict. |
| `RLIMIT_FSIZE` | Limits one file, not many, and refuses sparse files and large `memfd`s that use no memory. |
| **Directories of the template's own tmpfs, limited by the memory cgroup** | Chosen. It adds no superblock even for the worker. |

The first five were judged on paper. **The cost is a different verdict:** a lean program may now keep files up to all of its memory, and beyond that ends `out_of_memory`. That is deterministic, and its own doing.
Pages, inodes, names and links are all charged, and so is what a broker or a file call writes. Access lists are not. The limit on inodes had bounded them, so a lean sandbox's attributes now hold 256 bytes.
The tmpfs has a size of 1 PiB, since one with no limit shows no free room, and any reachable size would let one sandbox give its neighbours `ENOSPC`. Neighbours can see each other's totals in `df`, and share one lock for renames between directories.

**Removing the files.** A prototype used `nftw`, which stops at `PATH_MAX`. It also ran after the init had given up its privileges to read output files, and did nothing for a killed init.
Now the init forks a clerk for those, and flattens the tree: each directory that is not empty is renamed into one heap, so the work is linear and takes no memory. Empty directories cost four `rmdir`s.
If the init dies, the worker has a new one do that before the slot is free. If that fails too, the slot's next init finds the name taken, and does it first. A fence needs nothing, since the tmpfs goes with its template.
There one process frees all of a worker's files, where each init freed its own. A model that tested this fenced a worker with 3.6 million files: its programs died on time, but it served again after 7.3 s, and not 1.3 s.
The worker now keeps its templates open through a fence, and frees them in the background. With 600,000 files, closing the enclosure took 2 and 4 ms, from 1.7 and 1.9 s. The freeing takes as long as before, and a host that is short of memory meanwhile refuses creates.
Having each init free its own was the other option, but a fence must not wait for inits.

That model found two more costs. Moves at the bottom of a tree 200,000 deep held the shared lock, and made a neighbour's 3,000 moves take 3.3 s to over 5 s, against 0.01 s alone and 0.02 s at `77872e88`. [Such waits are now stalls](shared-locks.md).
And an upload that overwrote a file reserved its room with `fallocate`, so one that could not fit had the kernel kill the sandbox's program. A file call may again write only half of `memory_mib`. Several that each fit can still end it `out_of_memory`.

## 2. When a host is short

Workers did refuse, but only under a quarter of the margin: 512 MB. The machines never got there. From about 800 MB they spent seven cores in the kernel, presumably reclaiming through 28,000 cgroups, and at 1.4 GB they were still sound.
The line is now the whole margin, 2 GiB. At 550 creates a second a host takes about 0.3 GB between two readings. No spares are made below it either. A cgroup's limit keeps the old line, since a small one's margin is mostly its workers.

Promises now leave out the kernel's unreclaimable memory beyond half of the margin, from the same reading. Some of that is charged to sandboxes too, so it can count twice, which only refuses a little early.
A fixed cost for each sandbox was the other option. It would be wrong by a factor of three between kinds of sandbox and numbers of CPUs, and blind to the tables.

With a false `/proc/meminfo`, three workers offered no room within 1.0 s and said `memory`, kept their leases and a sandbox for 13 s, and accepted again 0.1 s after it recovered. No real machine has been run short since.

## 3. No room before the slots are made

A worker still joins after `--spare-wait`, so that it can be a witness and ship results, but offers no room until it has its first spares.
I first offered each slot as it was made. But `up` and the bench take one free slot to mean ready, so a launch would again have begun on a host that was a seventieth made.

The rest of the spares had been made by one worker at a time, under a file lock. A paused worker could then have kept all the others from offering room, so they use the gate of four passes, which expire.
They are made 16 in a turn, since a turn gives way for 200 ms to any late start. 54 workers made 3,780 slots in 3 s on four cores.

## 4. What is left of a sleeper

KB for each of 200 lean sandboxes that run `sleep`, on 32 CPUs, from the kernel's allocations:

| | | goes with |
|---|---|---|
| its CPU cgroup | 123 | CPUs; 68 of it is for real-time groups, which it never uses |
| its memory cgroup, without the table | about 95 | CPUs |
| its `pids` and `cpuacct` cgroups | about 40 | CPUs, and cgroup v1 |
| its init: memory, page tables, stack | about 120 | |
| its program, likewise | about 160 | the program |
| its worker | 28 | |
| mounts, sockets, pipes, files and the rest | about 120 | |
| the table, for 400 workers' three superblocks each | about 25, from 464 | inferred |

So a sleeper is about 710 KB against a floor of 200, and one machine's share on 32 CPUs should take about 21 GiB, from 33.5, against a target of 20. **That was not measured**, since a host's tables never shrink, and ours had grown.
On 8 CPUs a workers' machine took 16 GB in all.

| tried | gain on 32 CPUs | verdict |
|---|---|---|
| One copy of the helper for a host's workers | 1 MB a worker, so 0.4 GB | Kept. Its code is also shared in the CPUs' caches, which was not measured. |
| Compile the pattern of host names when it is first used | 0.2 MB of an idle worker's 6.8 | Kept |
| [No CPU cgroup for a slot, under a shared quota](tried/slots-without-cpu-cgroups.patch) | 123 KB each, so 3.2 GiB, which would meet the target | Not kept. That cgroup is a sandbox's weight, the evictor's brake and the meter's list of threads, and leaving the shared quota would have to move live processes. The patch only measures. |
| A tighter garbage collector | 1.5 MB a worker, on paper | Not built. It costs CPU, which is scarcer. |
| No init for a lean sandbox | about 150 KB each, on paper | Not built. Timeouts, output and the fence need another keeper. |

An idle worker's 6.6 MB is 2.3 of live heap, 2 of spans that are partly used, 1 of stacks and the rest the runtime's. The heap has no part over 0.3 MB: it is mostly the tables of every role's packages, which one binary initialises.
