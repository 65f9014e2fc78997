# Starts in images

**The problem.** Labs run nearly everything in an image. `host-images.json` asks for 3,000 starts a second at 6 ms of CPU each. It reached about 500, at 26 to 31 ms. **The target is still missed.**

Unless a figure says otherwise, it is from one run on a quiet virtual machine of 32 cores, with the workload's last phase cut to 8 or 9 s.

## What stood in the way, in order

Each limit hid the next. They were found by sampling where tasks slept, and by timing each step of a start.

| limit | how it showed | change |
|---|---|---|
| A start took the host's mount lock about 30 times, and made two user namespaces. | By counting. The bench's sandboxes also have a named root, whose overlays were made at each start. | A berth keeps a *base*: its `/sys`, its named root and its user namespaces. A start copies the mounts once, and takes the lock about 10 times. |
| `LOOP_CTL_GET_FREE` names one device to all who ask. | Up to 338 threads slept in `loop_control_ioctl`. | A worker claims a number by a lock on `/dev/loop-control`, and losers step on at random. |
| Each event of a loop device visits every network namespace, under one lock. | With 8,000 namespaces, an attach took 1 to 3 s, and the host did about 230 a second. | The kernel leaves out namespaces that another user namespace owns, so those made ahead now have one. When a sandbox's own init did that too, a test of kept inits failed in three runs of three. The pid that it takes is the likely cause, which was not traced. |
| Each 64 more superblocks enlarge a table in every memory cgroup. | In the first second of a fresh host's load, 100 starts slept in `shrinker_alloc` and `shrinker_free`. | With `--spare-slots`, a worker's first image makes it grow the tables, and make more scratch disks. |
| A long queue for the mount lock moves slowly. | 2,000 a second held for two seconds, and then 55 starts slept there. A pass of the host's gate expired after 10 ms, so it bounded nothing. | Starts in images share a few passes, until their mounts are made. |
| A host that falls behind is sent more copies of each image. | 1,000 to 1,470 of the 1,600 possible, where 100 served the first phase. Each needs a fetch, a loop device and a mount. | See [placement](image-placement.md). |

No sandbox can change a base. It gets a copy of the mounts, and the filter and its capabilities keep it from all that a user namespace stores: keyrings, limits and mounts. So a base was used across runs, as its uids are. That missed `projid_map`, and its user namespaces [now serve one run](attack-6-reuse.md).

## What each change gains

These are single runs in overload, at 3,000 offered a second, so only large differences mean anything.

| | started a second | ms of CPU |
|---|---|---|
| bases alone | 527 | 40 |
| and 64 spare disks for each worker, in place of 8 | 944 | 20 |
| and the gate at 8, 16 or 32 passes of 100 ms | 510, 557, 685 | 28, 27, 25 |
| bases, spare disks and spread loop devices, with shared layers | 612, 917 | 25, 18 |

In the last row, refused creates were retried for 2 s and not 10. The owner of spare networks, the gate as it now is, and the mend of placement came later, and were not timed one by one.
With them all, at `1550612`, in one run each and not in turn with an older commit:

| offered a second | started | ms of CPU | p99 to accepted | broken, beside the limits on latency |
|---|---|---|---|---|
| 1,000 | 1,004 | 14.1 | 3.9 s | `P12.batched`, `P12.no-stall` |
| 1,500 | 1,064 | 12.7 | 8.4 s | `P12.no-stall` |
| 3,000 | 838 | 16.1 | 10.2 s | `P12.no-stall`, `P5.not-queued`, `P5.room` |

None was lost. Over half of the cores were idle, and what the starts then waited for was not traced. The gate's 16 passes are a guess, and may be too few.

Emptying a scratch disk by name, and not mounting it for each start on Linux 6.15 or later, were not timed alone. In a profile before them, the two steps took 0.6 and 0.1 ms.

## Beside crun and runc

`make bench-rivals` times the runtime alone: see [the figures](benchmarks/images.md#beside-crun-and-runc). The runtime takes 5.8 ms by itself, so the whole job cannot take 6.

## Not built

- **An init that stays**, which was [built later](kept-containers.md). Its `/proc`, `/dev`, `/sys` and named root would have to move to each new overlay and back, which takes the mount lock as often as now. It would save a fork and three superblocks, but a container can write to its `/proc` and `/dev`.
- **An overlay that stays if nothing was written.** The bench's program writes nothing, and real ones do.
- **One mount of an image for all of a host's workers.** It would remove most loop devices of images. A real host has one worker.

## Wrong guesses

- That the mount lock was the first limit. Bases alone gained nothing that could be seen, since the load never got that far.
- That a gate of 10 passes would do. A start took 7 ms even with no queue, so that allowed only 1,270 a second, though at the lowest cost seen until then, 11.6 ms.
- The fall from 640-1,000 a second at `aaecd63f` to about 500 was not bisected. One build gave from 510 to 944 here, as the copies of images got out of hand or did not, so there may have been no fall.
