# The rollouts on many machines

These runs used changes on top of 687ab01f that were never released. Options and mends that are named here may not exist.

**The questions**, which one machine cannot answer:

1. How long does the cold launch take, and a fork on another machine, when every byte crosses a link and comes from an S3 server?
2. Do 96 rollouts fit a real machine of 8 cores and 32 GB, which shares no cores, page cache or disk with its neighbours?
3. When a real zone is cut off and then destroyed, with a third of the store, is anything lost but its own sandboxes?

The first needs the whole fleet, since the store's load grows with it. A rehearsal on three workers comes first.

## How the trainer reaches a fleet

| option | |
|---|---|
| The bench's `machine` command | Its nodes have no credentials, which tenants need. It cannot add a cell or cut off a zone, and its stores do not replicate. |
| **The addresses of a running cluster, and a log of the faults** | Chosen. The cluster is deployed as the manual says, and the trainer needs only two hooks. |

The images are 184 GB, and a registry generates each layer three times: for its two digests, and for its download. So the workers' machines each run a registry for a share of the bases, and stop it before the run.

SeaweedFS's filers each keep their own metadata by default, and copy it to each other later. A collector could then miss an object that another has stored, which Swarmbox does not allow.
So the filers share an etcd cluster with a member in each zone, and each volume has copies in two zones.

## The attempts

| | build, seed | what ran | outcome |
|---|---|---|---|
| 1 | `535f2274`, 3 | Ten "machines" as processes, with 24 live | Void. SeaweedFS's S3 gateway did not start until we gave the filer its default gRPC port. |
| 2 | the same | The same, with an added cell, an absent store, the pause, the flood and a zone's loss | No verdict of 208 was wrong or missing. |
| 3 | `abdbe574`, 41 | 7 machines: 3 workers, 288 live and 24 images. We stopped it after 80 s. | The cold launch took 37 s. Workers' cores were full, and the fixed command took 5.9 s at the p99, against 0.21 s at best. |
| 4 | `0c7ddccf`, 42 | 121 machines, and the workload's full counts, for 600 s | **Failed 14 of 25 gates**: [the report](runs/rollouts.json). It was not repeated, and nothing below has been mended. |

Attempt 4 had 32 workers and 3 for the added cell, 6 machines for ledgers and schedulers, 18 for collectors and S3 gateways, 3 for etcd, 58 of one core for volumes, and the trainer's.
Storing the 98 GB of layers took four minutes. The fleet was ours for too short a time for 1,800 s or a baseline. Every fault but the upgrade began within a second of its time.

## The answers

**1. The links are not the limit.** With 21 workers reading at once, each got 209 to 417 MB/s. The median worker fetched 1.4 GB for the launch, which is 4.3 s of its link. The launch took 105 s at the median, and 127 s at the p99.
A sandbox reads its files one after another, and each missing file is one ranged GET, which a collector neither caches nor merges. In attempt 3 such a call took 18 ms, and 2,000 of those are 36 s.
In attempt 4 workers spent two thirds of the launch waiting for I/O, and collectors' machines were half idle. Fewer and larger reads of the store are the thing to try.

**2. 96 fit in memory, but not on 24 GB of disk.** Nothing was evicted for memory, and no worker had under 2.3 GB available. The fleet was near its density only from about 150 to 200 s.
Placement was uneven: some workers held 114 of the launch, against a mean of 64. The fixed command took 0.24 s at the median, and 4.6 s at the p99.

**3. The zone's loss is not shown to be harmless**, since the fleet was already failing. Cell 0's ledger had a new leader within a second. The zone's 12 workers fenced themselves within about 10 s, and no other did.
The trainer heard of 281 losses there. But 69 calls for a snapshot got no final answer in five minutes. The one that we read was for a sandbox in the lost zone.

## The collapse

| seconds | what the mean worker's counters show |
|---|---|
| 170-240 | The store is away. Pending snapshots rise from 4 to 38. |
| 240-390 | The store is back, and from 260 s the run is paused. Even so 8 are still pending, and free disk falls from 8.4 to 3.9 GB as workers fetch. |
| 390-460 | After the resume only 23 of 96 slots are used. Free disk is about 4 GB. |
| 460-600 | The zone is lost. 25 snapshots are pending, and free disk reaches the 1 GB that the cache leaves. Reads of images fail, and sandboxes are lost. |
| 600-1,080 | Two more verdicts arrive. At the end every worker has 1 GB free and no sandbox, and 16 of the 23 have no pending snapshot. |

## Each miss

| gate | cause |
|---|---|
| `verdicts.wrong` | Ten graders that should have ended by themselves read `timeout`, and were scorable. Nine of their rollouts ran on one worker, which lost half of its CPU to its hypervisor. Their siblings' graders timed out with 2.4 s of CPU and only 7 s of stall, so about 17 s was counted as the program's own. **Our guess** is the time of the loop device and the image server for 10,000 files that the worker already had, since only a wait for a fetch is credited. The record lacks a grader's worker and usage, so this is not shown. A starved timeout is also scorable. |
| `verdicts.missing`, `commands.errors` | Creates were refused for five minutes. 412 found the cache "full of what is in use". 432 found too little disk: a grader that is run again requests its whole 4 GiB, as the SDK's does. 319 could not look up their snapshot, which took 3.6 s on average at one collector. |
| | **Idle workers did not give their disks back.** We did not find what held them. Refused creates that keep asking for their images may do so. |
| | The store had a part in it: at the end SeaweedFS could not find the volume that held a cell's `id-` object, without which that cell stores no results. |
| `faults.lost-on-live-machines`, `verdicts.evicted` | The full disks. Workers logged 32 failures of a disk and 6 evictions for disk. |
| `faults.results-changed`, `density.slowdown` | Not measured: the trainer's time ran out before it could read the feed or time a command alone. The first figure of 1 shows no changed result. |
| `forks` | 1,024 of the 1,514 were due between 120 and 180 s, as the late launch ended, and the store left at 170 s. In attempt 3, with no fault, the p99 was 5.6 s on the same worker. |
| `commands.added` | 239 ms at the p99, and 16 at the median. Probably the full cores. |
| `density.graded`, `faults.not-done` | There was no baseline, and no upgrade. |

**Wrong guesses.** We sized the store for bytes and bandwidth, and used under a quarter of its room. What ran short was its rate of small requests.
And attempt 3 was too short: it showed free disk falling to 5 GB in 80 s, and we went on. The next trial needs only three workers of 24 GB, with the store away for 70 s.
