# Images

All of this is with real sandboxes, and from before 0.4.0 but for [the runs beside crun and runc](#beside-crun-and-runc). [benchmarks.md](../earlier-figures.md#single-creates-on-one-machine) has the rate of starts today.

## A launch of 200 images on a cold fleet

[`workloads/images.json`](../../workloads/images.json) offers 200 single creates a second for 60 s, to 100 workers that have no images. The 200 images have
3.7 GB in all, and are made up: a median of 12 MiB, far smaller than a lab's. They are drawn by Zipf's law, so about one create in five is for the hottest.
It ran at `476780d` on seven machines of 8 cores ([the layout](../../workloads/layouts/images.json)), whose network is a tunnel that is slower than a real one.
Every run went through the checker, and none was left out.

| | [nothing pulled](images.json) | the same again | [pulled first, and the registry then stopped](images-registry-down.json) |
|---|---|---|---|
| accepted, and results read, of 12,017 | all | all | all |
| broken promises | 0 | 0 | 0 |
| downloads from the registry, where the images have 800 manifests and blobs | 800 | 800 | 800, in the 12.9 s before the load |
| to running: median | 17 ms | 19 ms | 15 ms |
| p99, over the whole run | **11.3 s** | **11.1 s** | **4.0 s** |
| the longest | 22.9 s | 21.8 s | 14.3 s |
| the last second whose creates had a p99 over 250 ms | 21 | 19 | 17 |
| each second's p99 in the last 30 s: median, and worst | 38 ms, 51 | 38 ms, 169 | 38 ms, 76 |
| offers for each create | 1.09 | 1.09 | 1.09 |
| copies on workers | 1,163 (21 GiB) | 1,204 (22 GiB) | 1,136 (20 GiB) |
| sent by the collectors' machine, results included | 7.4 GiB | 6.9 GiB | 6.2 GiB |

So workers sent each other at least two thirds of the bytes. The long waits are those of each image's first creates. We did not profile them, but the one
machine with the collectors converts every image, and sends each to its first two workers uncompressed: some 7 GiB, which at about 350 MiB/s is the first 20 s.

[`images-nodes-fail`](../../test/faults/scenarios/images-nodes-fail.json), in the fault suite, kills, pauses and wipes nodes while images spread.

## Beside crun and runc

`make bench-rivals` runs one static program from start to collected output, each time in a new writable overlay. It times the runtimes alone, in turn, with no cluster.
These are three rounds of 3 s on a quiet 32-core virtual machine with Linux 6.18. Each rival is taken at its best of 16 and 64 at once.

| | starts a second | ms of CPU each |
|---|---|---|
| Swarmbox | 2,761, 2,754, 2,796 | 5.9, 5.8, 5.7 |
| crun | 457, 435, 454 | 26, 26, 27 |
| crun, in the host's network | 468, 452, 499 | 23, 24, 25 |
| runc | 295, 296, 306 | 47, 44, 45 |

So Swarmbox is **about six times crun**, where the aim was ten. The rivals are Debian 12's. They have limits of memory and CPU, but no seccomp filter, user namespace or quota of disk.

Swarmbox's inits now stay. On another such machine, in turns of 2 s with the commit before, it did 3,141, 3,309 and 3,252 a second at 4.7 to 4.9 ms, against 2,635, 2,119 and 2,145 at 6.1 to 6.7. The rivals were not timed again.

## What a cached image adds to a start

`go run ./internal/lab/startbench [-image] latency rate`, at `07acebe`, on one quiet 32-core machine, in turn, three runs each.

| | no image | a cached image |
|---|---|---|
| start to running, one at a time: median µs | 702, 754, 836 | 1,427, 1,539, 1,808 |
| p99 µs | 1,141, 1,369, 1,358 | 2,366, 2,487, 2,977 |
| starts a second, 16 at a time | 5,723, 6,010, 6,445 | 3,525, 3,445, 3,491 |
| CPU for each, from start to clearing up, ms | 2.5, 2.4, 2.3 | 5.2, 5.4, 5.3 |

That is 0.7-1.0 ms more, against a goal of 2, **while the worker has a scratch disk ready**. It keeps eight. In a burst of 70 on one worker, the last
waited [159 ms](../../journal/scratch-disks.md).

A sandbox with no image starts as fast as before: a median of 6,784 a second (6,600-6,943) at `eb76cdd`, against 6,684 (6,526-6,906) at the commit before it,
in seven runs each, in turn. That times the runtime alone. The scheduler and the worker only check that the create names no image, which was not timed.
