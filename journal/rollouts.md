# The rollouts workload and its oracle

**The problem.** Every figure so far was for sleepers that have no image. Separate demonstrations of density, lazy images and forks could each pass while a real run is ruined,
and `lost` would be a free way out of any hard case. So one workload has every clause, and was written by someone who built none of those features, before snapshots or eviction existed.

| option | |
|---|---|
| New fields in the bench's workloads | The bench is open-loop, and its checker judges single sandboxes. A rollout is a closed loop of three sandboxes and two snapshots. |
| A trainer in Python, over the SDK | It is what labs use. But 768 commands a second and a bound of 20 ms would measure the interpreter. |
| **A trainer in Go that writes a record, and a pure oracle** | Chosen. The oracle can be frozen while the trainer gains tenants and many machines. It borrows the bench's cluster and faults. |

## Where the terms needed a reading

- The fixed command is fixed in CPU time, and not in instructions. So it shows waiting, but not a slower core.
- A fork's time counts from the call for its snapshot, which is the stricter reading.
- On one machine, "that machine" is the same worker.
- "Each byte once" is judged by the store's size against the compressed layers, with half again for indexes and smaller blocks. At first it was against the uncompressed ones, which a store that compresses could pass with two copies of each.
- Forks that had not answered when their trainer was killed are left out of the record. Those that had must be found again.
- Rollouts that are being graded when the trainer is killed are finished by the observer.
- The new trainer finds its sandboxes by the run's name, but takes their requests from the observer, to send their keys again.

## Each gate can fail

`TestEachFlawFailsItsGateAndNoOther` spoils a flawless record in 32 ways, which cover all 25 gates.

Three builds that were wrong on purpose then ran `testdata/small.json`, with seed 5. They are on the branch `tried/wrong-builds`. The machine was overloaded.

| build | gates that failed |
|---|---|
| sound | `density.slowdown` (5.6) and `commands.added` (146 ms), for want of CPU |
| fetches whole images, stops 2.5 s for a snapshot, and delays commands by 0.3 s | `images.fetched-over-read` (5.2, against 0.7), `forks.stop`, `forks.same-worker`, `commands.added` |
| ignores keys, empties the feed's pages, and leaves a file out of snapshots | `faults.keys-changed`, `faults.results-changed`, `verdicts.wrong`, and three on time |
| evicts a third of rollouts, loses a third, and kills a third | `cold.answered`, `commands.errors`, `faults.lost-on-live-machines`, `verdicts.missing`, all three on evictions, and `images.fetched-over-read` |

That is 14 gates. The other 11 have failed for a flaw only in a spoiled record: both on density, the store's size, forks on other workers, faults not done, and those on the pause and on tenants.

## The first pause

The trainer's code for a pause first ran with 48 live, a pause of 12 s, commands' timeouts of 8 s and a retention of 10 s, on an overloaded machine with no swap.
Every clock stopped within 0.8 s, the new trainer had every answer 1.4 s after the resume, every command that spanned the pause said so, and no verdict was wrong or missing.

The oracle did not change. The trainer did, in two ways. Its successor waited for the old graders, which could take twice their timeout of the 30 s allowed.
And in a small run the pause often found no rollout acting, so it now waits for one.

## The first run of every clause, at an eighth of one machine's share

Seed 31, at `9329e9e5`, for the full 600 s. It had 48 live, 32 in the cold launch, 8 images of a tenth of their size, and peaks of 1 GiB. Other clusters kept the load average near 120, so its times say little. **It failed 11 of 25 gates.**

| | |
|---|---|
| held | No verdict of 120 was wrong or missing, and none was evicted. No key or result changed, and nothing was lost on a live machine, through an added cell, the store's absence, the pause and a zone's loss. |
| | The store had 1.05 times the layers. A snapshot stopped its sandbox for 0.57 s. Clocks stopped 0.7 s after the pause, and answers came 1.1 s after the resume. The second tenant got 0.49. |
| too slow, at the p99 | The fixed command took 2.5 times as long, the cold launch 12.3 s and a fork 13.3 s. A command added 442 ms. |
| not measured | The baseline was not run. No fork went to another worker, and no command spanned the pause. The host has no swap, so that gate passed unexamined. |
| not done | The upgrade. |
| the trainer's fault | With a partition among the faults, each worker has a network namespace, and its metrics listen on that one's loopback. All 32 errors were for that, and the bytes fetched are unknown. |

The run took about 25 GB of disk, which was not broken down. At that rate one machine's share needs about 200 GB, and not the 100 that was planned.

## Where the disk went

From here on, the runs used changes on top of 687ab01f that were never released. Options and mends that are named here may not exist.

The trainer deleted no snapshot, and a deletion would have freed nothing for hours. A worker's cache also grew until 1 GiB of its disk was free, but reservations need up to 4.

| option for a graded snapshot | |
|---|---|
| Delete its layer from the store at once | Not built. A fork's own snapshot may need the layer, and only a sweep knows. |
| **Wait 10 s before storing one of over 16 MiB, and let a deletion cancel that** | Chosen. A client that asks for its state ends the wait. The price is 10 s more in which it can be lost with its worker. |

Workers now free a deleted snapshot, and give up unused layers below 12 GiB free, or a quarter of a small disk. No test covers the latter. These changes were not measured apart.

| peak, in GiB | 72 live, measured | 384 live, in proportion |
|---|---|---|
| scratch disks: 135 MiB each, reserved | 9.9 | 53 |
| the store: images | 2.1 | 11 |
| the store: set-ups, and snapshots that were not deleted within 10 s | 2.9 | 15 |
| workers' caches, which shrink if the disk is short | 12.1 | 65 |

Storing every snapshot of that run would have taken about 13 GiB.

## Four more runs

All had four workers, on a machine that others used. None had a baseline. The first three had rollouts of at most 7 commands, so they fork and grade far more often than the workload does, and no pause, flood or fault.

| at the p99 | bound | 64 live, 8 cores | again, smaller images, under `perf` | 16 live, 8 cores, under `perf` | **every clause: 72 live, 6 cores** |
|---|---|---|---|---|---|
| seed | | 41 | 41 | 41 | 5207 |
| slowdown | 2 | 4.0 | 11.5 | 2.9 | 21.9 |
| cold launch, s | 10 | 9.0 | 8.0 | 3.8 | 23.0 |
| fork on its worker, s | 2 | 2.8 | 3.5 | 1.5 | 6.7 |
| fork on another, s | 10 | 2.7 | 3.7 | none | 14.9 |
| a command adds, ms | 20 | 76 | 486 | 47 | 312 |
| verdicts missing | 0 | 2 of 104 | 1 of 104 | | 0 of 215 |

**The last [failed 11 of 25 gates](runs/rollouts-one-machine.json)**: those five, the three on evictions, the answers after the pause, the baseline and the upgrade. No verdict was wrong, and workers fetched 0.59 times what was read.

- **Evictions took 32 of 215**, and all had been told to hold 2 GiB. The run was scaled badly: a group peaked at 16 GiB, and a worker had 5.6. But at full size a group peaks at 24 GiB, and its worker has 30, of which 14 or more are in use.
  So the gate cannot pass without swap unless a group is spread over workers. Three of the evicted are the sleepers that never answered; the other 66 did within 3.1 s.
- **The cores were full.** They were busy for 99% of the cold launch's second half, and over 90% whenever groups were graded. In a profile of the second run, sandboxes had 45% of the cores, nodes 29% and the server of images 12%.
  No function of ours had much: hashing took 4%, and making images' tables 4%. A grader takes 1.2 to 1.7 s of CPU with a set-up of 10,000 files, and 0.17 s without.
- **A missing verdict** is probably a grader that truly failed, but was starved all three times. The trainer now logs each such try.
- **Sending forks to their snapshot's worker first** is on the branch `tried/forks-to-maker`, and was in the last run. It should spare a second worker from fetching a snapshot that it then does not run.
  Its gain was not measured alone, and it gathers a group on one worker, so it was left out.

## Two gates that failed for the set-up

At 32 live on 4 cores, with every fault, `commands.errors` counted 16 errors and the two gates of `pause.spanning` were not measured. Neither was the product's doing.

- **The errors were the trainer's reads of `/metrics`.** Each node served them on loopback, inside its own network namespace. They now use the node's own address (`TestANodeWithAHostOfItsOwnServesItsMetricsThere`).
  The same run then had no error, and workers fetched 0.59 times what was read.
- **No command spanned the pause.** The trainer is killed first, so only a command that outlasts the pause's arrival can. The median took 0.23 s, each rollout sends one in 4 s, and the last clock stopped after 0.9 s.
  A run of 16 live with commands of 2 s and no faults had one. It completed, with a `frozen_s` of 35, and both gates passed.

That run of 32 passed 17 of 25 gates, on a machine that others loaded. It failed those two, the baseline, the upgrade, three on speed, and `verdicts.evicted`: 3 of 128 rollouts, all at a peak above their request.

## Three real workers

**The question.** One machine shares its kernel, disk and cores among the workers, the store and the trainer, so it cannot say which gates fail for the product's own sake.
Which fail when each worker has a machine of the workload's size, and do its memory, disk and mounts stay level?

**The first run [failed 15 of 27 gates](runs/rollouts-three-workers-seed-102.txt)**, at `fc706248`, for 600 s. Forks did not yet share or spread. No verdict was wrong, and sandboxes had 72% of the workers' CPU.

| what failed | cause | what was done |
|---|---|---|
| 5.4% of verdicts missing, and 22% wasted | Each grader's snapshot was a new image, whose 10,000 files it read one at a time. With the disk at its floor each was also fetched. A grader that failed was `starved`, and 33 were three times, with tries of up to 3 minutes. | Forks [share their parent's files](forks-that-share.md), used snapshots are deleted, and forks elsewhere have [theirs read ahead](spreading-forks.md). |
| 0.8% evicted | Five rollouts on one worker, within seconds. | Forks are spread. |
| 23% of the notice's rollouts not kept | The store's disks grew by about 180 MB/s, and the worker was 70% idle. A collector's machine and the store's first had 25 to 40% stolen. | Nothing. Thirty seconds save about 5 GB at that rate. |
| No command spanned the pause | A pause takes 0.8 s to arrive, and the dead trainer's last command ends in 0.2. | The trainer adds one command that waits for the resume. |
| The fixed command took 11 times as long | Its p99 was 406 to 473 ms in the two quietest periods at full density, against a bound of about 425. It was 2.4 to 5.2 s after the launch and after the pause, when all lanes set up at once and the cores were full. | Nothing. |
| The cold launch took 29 s | The cores were full, with 51 to 65% in the kernel. | |

The disk of the worker that lasted rose by 20 GB, and was 2.6 GB above its start 10 s after the run. So a disk that stays full was not reproduced. Its loop devices peaked at 215 and fell to 38, and the kernel's memory stayed at 147 to 170 MiB.
The false timeouts of the earlier fleet [were reproduced](bugs/slow-image-server.md).

**The second run [failed 11](runs/rollouts-three-workers-seed-103.txt)**, at `315f0324`, with those mends and two machines in the added cell. One of the 11 is the baseline, which was not run. No verdict was wrong.
Its share of CPU, 102%, is false: the added machines' sandboxes were counted, and their CPU was not. That has been mended.

| | first | second | what is left |
|---|---|---|---|
| missing | 5.4% | 0.5% | Four graders, each starved at every try that it got. |
| wasted | 22% | 7.4% | About half were graders away from their files: after the upgrade or the notice, some while the store was away. Most others ran on the added machines, of which one had 25 to 40% stolen. |
| evicted | 0.8% | 0.13% | One, on a worker that had been left with the most. |
| not kept after notice | 23% | 21% | 72 of 110 were saved, at about 130 MB/s, with the worker 80% idle. The busiest of the store's nodes had one core, 70% used. Whether more than 16 uploads at once would help was not tried. |
| a fork, at the p99 | 15 s | 21 s | [Spreading](spreading-forks.md#on-three-real-workers). |
| slowdown, at the p99 | 11 | 13 | Bursts of set-ups and forks fill the cores, and nothing puts commands before them. |
| a command adds, at the p99 | 149 ms | 175 ms | The median was 13 to 18 ms on a nearly idle fleet, through the test bed's tunnels. |

A retired worker takes no fork, so each rollout that it has is graded elsewhere, from cold files. Letting it run forks of its own snapshots was not built: they could keep it for ever.

**A wrong guess.** A small fleet read the store 128 times for each part in its launch. In that run every lane was cold, and the count ends only when a lane is free, so it covered the whole run.

**A small run then had every fault but the flood**: 24 live on four shared cores, with a tenth of the bytes or less, for 200 s. None of 108 rollouts was wrong, missing, wasted or evicted, and all were kept after the notice.
Four gates on time failed. Forks took 1 to 6 s, and 12 to 15 s just after the zone was cut, which was not traced.

## Upgrades and notice, attacked

A model that did not write them ran ten writers on one machine's fleet, by commands, packed commands and file writes, and one loop of creates. It then checked every confirmed write, after `recover` where there was a loss.

| | tried | found |
|---|---|---|
| upgrades | seven in a row, and an eighth; four at once; the new worker killed at four moments; the old one killed; the command killed; fewer slots; a paused run; packed commands in both generations | No write missing, no create failed, and no loss but the killed worker's. Both generations' commands got equal turns. |
| notice | during and after an upgrade; with SIGTERM; of 1 s; repeated; of no time; with the collector stopped; for paused, unused, full, forked and constantly written sandboxes | Every one was saved, or with the collector stopped said `no_time`. |

Each generation keeps room for its own largest raise. So while old packed sandboxes live, a new one whose full request is over half of the worker should be refused. That was read, and not run.

## Sixteen runs on four cores

**The question.** What causes the last run's missing verdicts, its waste, its losses under notice and its slow forks? No real machines could be had, so each run had four cores of a machine whose load was 100 to 200, and a disk that others shared.
The store, the trainer and every node were on those cores. Each run had a scaled copy of the workload, and none had a baseline. No verdict was wrong in any.

| run | seed | live | what it had | build | outcome |
|---|---|---|---|---|---|
| 1 | 201 | 32 | a quarter of the memory and of the written bytes; the first four faults | before | **10 of 96 lost on live machines**, and 14.6% wasted. All kept after notice |
| 2, 5 | 202 | 16 | full set-ups; an upgrade every 18 s | before | 25% and 29% wasted; 9% and 4% missing |
| 3, 4 | 202 | 16 | the same | layers fetched before a fork starts | 19% and 17% wasted; 16% and none missing |
| 6, 7 | 203 | 48 | notice, with about 45 MB in each sandbox | before | All of 21 and 25 were saved, in 22 and 23 s. 17% wasted in each |
| 8 | 204 | 16 | many forks, and no fault | before | Forks took 9 s at the p99, while the shared disk stalled. 3% wasted |
| 9, 11, 13 | 205-207 | 24 | forks while the store hangs | before | Forks beside their parent took 11, 10 and 36 s at the p99. One run wasted 12% |
| 10, 12, 14 | 205-207 | 24 | the same | [mended](spreading-forks.md#a-pending-snapshot-waited-for-the-store) | 0.4, 0.3 and 0.6 s. None wasted |
| a fleet of 14 network namespaces | 7 | 16 | every clause in 130 s, with set-ups of 3 MB | before that mend | 5 of 27 gates failed: the baseline, the launch's reads of tiny layers, and three on time. None of 64 was wasted |
| 15 | 208 | 32 | run 1's sizes; every clause in 290 s | mended | **[5 of 27 failed](runs/rollouts-four-cores-seed-208.txt)**: the baseline, two on commands' times, 7% missing and 12% wasted. Forks and notice passed |

**Run 1's losses** were forks that read `lost` when another program's loop device failed a read. Disks were told apart by a hash of five bits. They are now told apart exactly, and no later run lost any.

**The notice is bound by the store.** In run 7 the worker had packed all of its 1.1 GB within 5 s. A collector then received a layer in about 0.4 s, checked it in 0.1, and typically took 3 to 7 s to store it.
The store took about 100 MB/s in all, and half of that was the other worker's graders' snapshots. Nothing puts a notice's snapshots first. Nothing was changed.

**Graders are starved by waits for CPUs, and hardly by fetches.** In run 5 the starved ones had waited for a fetch for 0.6 s at most, and the kernel had counted up to 8.6 s of waits for a CPU.
A grader away from its files uses about 1.5 s of CPU for 10,000 of them, and the server of images and the loop device use more. After an upgrade every grader is away from its files. Run 15 showed two things that make that worse. **Neither is mended.**

- **One grader has many workers fetch its snapshot.** Of 32 such images, 20 were fetched and mounted by all five workers. Each retry of a create draws anew from the image's arc. By our reading a retired worker counts as a full one, so it lengthens that arc, and a scheduler cannot tell the two apart.
  To try: a draw that depends on the snapshot's name while the arc has no surplus.
- **Results wait for the store, so the reruns come together.** All 14 wasted rollouts were first starved between the upgrade and the store's return. Their reruns began within 5 s of each other, and starved each other, even with a full request: the workers declared more CPU than the four cores.

**Wrong guesses.**

- That compression, which gets a quarter of the cores, was why a worker with notice was 80% idle. One encoder passes 1.7 GB/s of random bytes. It does only 150 to 210 MB/s of programs, so it may bind for real files.
- That fetching a snapshot's own layers before a fork starts would end the starving. It took the waits for fetches to none, and the waste did not clearly change. It would also delay every template's first fork, so it was left out.
