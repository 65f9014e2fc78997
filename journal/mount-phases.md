# Taking the mount lock in phases

These runs used changes on top of 687ab01f that were never released. Options and mends that are named here may not exist.

**The problem.** `host-images.json` asks for 3,000 starts a second at 6 ms of CPU. It [stopped near 1,300](kept-containers.md) with half of the cores idle, though the runtime alone did over 3,000.

**The outcome. The target is still missed.** Two designs gained nothing, and neither was kept. They are on `tried/mount-phases-probes`, with the timers and scripts.
On a calm machine the old code held 1,600 a second for 7 s, three times of three, at 8.2 to 8.5 ms. On a machine from which much time was stolen, it stopped at 785.

A, B and C are virtual machines of 32 cores. Every run is of `687ab01f` with timers, and refused creates were retried for 1 s. None lost a sandbox.
The loads lasted 6 to 8 s, and all but one broke `P12.batched`, [as other short runs have](launch-figures.md). **So none is a pass.**

## What a start finds

| from the third second on | at 1,600 a second, on C | in overload, on B |
|---|---|---|
| an init that is ready | 99.5 to 99.8% | 94% |
| a scratch disk that is ready | over 99.9% | 99% |
| new copies of images, a second | 1 or 2 | about 60 |

So pools and placement are not the limit. They do deepen an overload: images spread, and more inits are made, which takes the same lock.

A start with a kept init and a named root takes the lock 13 times to write and twice to read. It waits for three expedited grace periods, none under the lock.

| step, mean ms | at 1,600, on C | overload, on B | overload, on A |
|---|---|---|---|
| remounting the named root and `/proc` | 1.5 | 3.0 | 10.4 |
| making the overlay | 0.7 | 2.3 | 4.2 |
| seven attachments | 0.4 | 1.7 | 3.5 |
| five moves back | 0.2 | 1.4 | 3.1 |
| the unmount | 2.8 | 5.4 | 20.8 |

With a gate of 6, which leaves little queue, attachments and moves still took 0.38 ms on B, against the 0.15 that was assumed. If all of that is under the lock, it allows only 2,600 a second.
**The runtime alone has an easier job:** `startbench -image` has no named root, and uses a few dozen slots back to back, where the workload goes round over 2,000.

## The first design: phases

Inits share a page. Some make overlays, then some attach mounts, a few at a time, so that no reader sleeps in the kernel. These are single runs.

| machine | | offered | started | ms of CPU |
|---|---|---|---|---|
| A | no phases | 2,000 | 785 | 13.6 |
| A | phases that any waiter ends after 10 or 20 ms: a gate of 64, and none for kept inits | 2,000 | 739, 740 | 16.1, 17.4 |
| B | no phases | 2,200 | 1,481 | 10.7 |
| B | phases that are ended only if they stand still, 8 writers at once, no gate for kept inits | 2,200 | 1,147 | 13.3 |
| B | no phases, and no remount | 2,200 | 1,557 | 11.2 |
| B | the same, with a gate of 6 | 2,200 | 1,134 | 11.4 |
| B | phases and no remount, 3 writers, a gate of 24 | 2,200 | 1,434 | 11.3 |
| B | phases and no remount, 8 writers, a gate of 40 | 2,200 | 1,537 | 11.0 |

Phases emptied the kernel's queue: with 3 writers, attachments fell from 2.6 ms to 0.44. But an init then waited 5 ms for each phase.
The rows with no remount were meant to move the named root's out of the gate. By mistake it came after the `chroot`, where its path is missing. They are not a sound build, but show that it costs about 5% of the rate.

## The second: making nothing ahead while starts queue

At 1,600 a second on C, in turns. The gate seldom had a queue at that rate, and this was not tried in overload.

| | ms of CPU | p99 to accepted, ms | to running |
|---|---|---|---|
| as it is | 8.5, 8.5, 8.2 | 39, 43, 46 | 53, 61, 63 |
| holding back | 8.0, 8.3, 8.5 | 29, 45, 46 | 40, 63, 65 |

## The profile

One run at 600 a second on 12 cores of a busy machine, with no phases. It adds up to 11.9 ms, with others' work on those cores.

| | µs |
|---|---|
| user code, of all roles | 3,360 |
| soft interrupts, of which RCU's frees are 470 | 1,230 |
| making superblocks, of which the overlay is 390 and new disks 290 | 820 |
| ending them, of which old disks are 290 | 560 |
| `clone` and `execve` | 840 |
| `unlinkat` and `mkdirat`, which empty a scratch disk | 410 |
| `setsid`, which makes an autogroup | 140 |
| `mount` and `move_mount` | 290 |

**Too many disks are made.** That run made 116 a second, with its pools full, where wear explains about 7. On C it was 80 to 160, for about 19, at 6 or 7 ms each.
The likely cause is that spares fill a pool to its limit, so each disk that comes back pushes one out. `wip/imagestart` leaves room for those in use. It has not been tested or timed.

## Wrong guesses

- That readers who sleep on the lock set the ceiling. With phases it is the same.
- That starts often miss their kept inits.
- That a phase can be ended after a fixed wait. In overload every wait is that long, so everyone was let in.

Idle sandboxes, and those with a network, still get no kept init, and have no usable timing.
