# A burst of 100,000 agents

**The problem.** 100,000 sandboxes in one cached image are due at once, on 40 machines of 8 cores, 32 GiB and 24 GB of disk. Each must answer a command within 12 s, and again a minute later.
That is 2,500 on each machine, every one of them the first in its slot, and 38 ms of CPU for each. `workloads/burst.json` is the test.

**The outcome.** All answered in 10.6 s, in one run, with slots that were made ahead by `--spare-image-slots`. **With default flags the target is missed:** a twentieth took 20 s, and that was not run again after the later changes.

**The question for many machines.** Does a host's cost for each sandbox stay under that as it fills, and do clients and schedulers keep 40 hosts busy from the first second to the last?

## What the test asks for

The sandboxes have the default limits and isolation. Their requests cannot be the defaults, since 2,500 would reserve 2,500 cores, 1,250 GiB of memory and 10 TiB of disk on each machine.
They request 10 thousandths of a core, which is the least, 8 MiB of memory and 4 MiB of disk, and each worker declares that much for each slot. So a machine's CPU is oversold three and a half times.
A machine has twenty workers, because a limit of 20,000 descriptors lets one hold about 600 sandboxes in images, and 160 spare disks. With default flags no init, namespace or disk is made ahead, but for a few spares.
The bench does more than an agent's sandbox would: each has a sleeping program and a named root, by which it is observed.

## What stood in the way

| limit | how it showed | change |
|---|---|---|
| A disk with a request of 4 MiB took 11.5 of the host's. It reserved every inode that later sandboxes might use, and nothing counted those. | By reading: 2,500 would need 29 GB. | It reserves one window of inodes, and the next when it is used again. It takes under 5 MiB. |
| A host admitted creates whose disks it had yet to make, without counting them as starts. | In the simulation below, accepted sandboxes waited for up to 4.2 s to start. The promise is 3. | They count. The longest wait is 1.3 s. |
| A worker synced each new disk under the lock by which its creates take room. | By reading: three waits for the device, one create at a time. | Only the allocation is under the lock. Not timed alone. |
| A slot's first start in an image waited three times for every CPU, with its pass of the gate. | In a profile on four busy cores, the remount of a view that had just been made took 18 ms. | It is not remounted, and a new network is set up through the container's own `/proc`. One wait is left, and only with a named root. |
| Refused creates looked for a token once in each pause, of 1 to 2 s, and their number could grow by only a tenth in each round trip. | By reading. | They wait in line, oldest first, and each that is accepted earns half a token more. |

## A simulation

[A patch](tried/burst-simulation.patch) gives the traffic simulation one image, a client's tokens, and disks that are made before the claim. It has 40 hosts that can each start 300 a second, so the floor is 8.3 s.
There are 20 schedulers and five clients, whose refused creates wait in line in every row. Each row is one seed.

| to a call | disks count as starts | half a token more | all started, s | longest from accepted to started, s | refusals for each |
|---|---|---|---|---|---|
| 1 | no | no | 9.2 | 3.1 | 0.7 |
| 1 | no | yes | 9.3 | 3.2 | 1.0 |
| 1 | yes | no | 9.2 | 1.0 | 0.8 |
| 1 | **yes** | **yes** | 9.5 | 1.0 | 1.1 |
| 100 | no | no | 9.2 | 4.2 | 0.5 |
| 100 | no | yes | 9.3 | 4.2 | 0.5 |
| 100 | yes | no | 8.9 | 1.3 | 0.8 |
| 100 | **yes** | **yes** | 9.0 | 1.1 | 2.0 |

One image's arc reaches every host within the first second. **The half token gains nothing here**, since each client's first wave earns it hundreds, and it adds refusals.
It is kept for a client whose first wave is all refused, as when another has just filled the hosts. From 8 tokens, 1,500 creates take 14 round trips with it, and about 30 without.

## On two machines, cold

A twentieth of the burst at `5b5e8695`: 5,000 sandboxes on two virtual machines of 8 cores, with ten workers each, default flags and Linux 7.3. A third had the load and the other roles. Each ran once, the second after the first on the same machines.
That build did not yet count disks as starts, and synced them under the lock.

| to a call | first answers: p50, p99, worst, s | stolen from the workers' machines | promises broken |
|---|---|---|---|
| 1 | 9.3, 20.1, **20.5** | 5 and 8% | none |
| 100 | 10.2, 19.1, **19.9** | 8 and 17%, and over half at the end | 591 waited over 3 s to start, 3,275 attempts got no answer in 6 s, and there were 2.4 attempts for each |

Every sandbox answered twice, and none was lost. The second row is the overshoot that the simulation had shown.
A machine started 110 to 140 a second, with five cores busy, so each took 36 ms. 2,800 held 4.5 GB of memory and 12 GB of disk. This is the busier machine in the first row's seventh second:

| | cores | |
|---|---|---|
| growing the kernel's table of superblocks, and spinning for its lock | 1.0 | 12 tasks slept there too |
| the first touch of new memory, which the hypervisor must supply; a quarter of it is in the row above | 0.9 | |
| `fork`, and new namespaces | 0.6 | |
| loading the bitmaps of all 32 groups of each disk | 0.4 | It now loads those that the request reaches, about five. |
| loop devices, and mounting ext4 | 0.4 | |

**The table is the bound.** Each memory cgroup has 1 KB for every 64 superblocks that the host has ever had at once, and a sandbox here has eight: its disk, overlay, `/dev`, `/proc`, `/dev/pts`, message queues, and two for the named root.
So 2,800 sandboxes need 1.2 GB of tables, which are allocated under one mutex that every mount needs. That grows with the square of a host's sandboxes. In the second second, the lock on mounts was the bound, with 11 tasks asleep.

| option | verdict |
|---|---|
| Fewer superblocks | An agent's sandbox has six, having no named root. Each of those is something that a container must have to itself. |
| Grow the table when a worker starts, for all its slots | Every worker would pay the square, whether or not it ever ran an image: 9 GB for a host of 8,000 slots. Not built. |
| One scratch filesystem with project quotas | It saves one superblock and about 7 ms, which would leave about 16 s. A sandbox's disk errors and stalls could no longer be told from its neighbours'. Not built. |
| **Make the slots before the burst** | `--spare-image-slots`. It is the forecast's own work with a floor, and is off by default since it holds the memory of a full host. |

## With slots ready

Each ran once at `bac88a3b`, in single creates, on new machines with twenty workers each. Every sandbox answered twice, and every promise held. Batches were not run again, so the mend of their overshoot is shown only by the simulation.

| | first answers: p50, p90, p99, worst, s | stolen from the workers' machines |
|---|---|---|
| 5,000 on 2 machines | 3.8, 6.9, 7.7, 7.7 | 1 and 3% |
| [100,000 on 40](../docs/benchmarks/burst.json) | 5.1, 9.5, 10.2, 10.6 | 5% at the median, 48% at worst |

The flag, the twenty workers, the shorter list of groups, the counted disks and the sync outside the lock all came between the cold runs and these. So none has a figure of its own.

### Where the time went, at full size

| | |
|---|---|
| It took | 10.6 s |
| The limit | About 5.3 s with this code's costs: the workers' machines were busy for about 17 ms for each sandbox and its command, and have 320 cores. A start that cost only the 4.8 ms of [the runtime alone](benchmarks/images.md#beside-crun-and-runc), with a command of 2.8, would allow 2.4 s. |
| Half of the workers' machines had finished; 90%; the last | 10.3; 10.4; 10.6 s. All take creates until there are none left, so they end together. |
| A create: typical; the slowest 1% | 3.9 and 10.1 s to accepted, and 5.1 and 10.2 s to its answer. A command took 77 ms, and 3.7 s. |
| Starts in each second, in thousands | 10, 14, 16, 12, 12, 10, 9, 5, 7, 3, 2 |
| The workers' machines in the first 8 s, by `vmstat` | 50% in the kernel, 7% in programs, 9% stolen, 2% waiting for the disk, and 32% idle. The network's tunnel was 2% of the one that was profiled. |
| The same in the next 2 s | 39% busy, and 52% idle |
| Why the last were last | They were sent last. The five load machines, which also had the schedulers, took 2, 3, 4, 6 and 9 s to send their shares. In the first 8 s, 1, 5, 18, 38 and 46% of their CPU was stolen. |

Among the workers' machines, the one with 48% stolen took 269 sandboxes, and most took about 2,650.

**What stands in the way now.** First the load machines, as above. Then a host's helpers are all one executable, so each fork and exit takes the lock on that file's mappings.
On two machines, whose load was prompt, 15 tasks slept there, for about 0.1 s each, with 1.6 cores idle. A copy of the helper for each worker would divide that lock, and was not tried.

**Not shown.** An idle sandbox cannot use a spare init, so it would cost more than these did. The Python SDK has no line for refused creates, and was not run.

## Wrong guesses

- That 20 ms for each, as on four cores of a machine that had run thousands before, would hold on a new one. There the table was already grown, and the memory touched.
- That a client's tokens had stopped the first run for 20 s. The bench had cached the image with sandboxes that each filled a worker, so schedulers kept a worker empty for the next such. It now waits until they forget.

The reports at a twentieth: default flags in [singles](runs/burst-twentieth-default-singles.json) and in [batches](runs/burst-twentieth-default-batches.json), which both failed, and [with slots ready](runs/burst-twentieth-ready.json).
