# The rates that one machine passes

**The problem.** The figures for [kept inits](kept-inits.md) and [starts in images](starts-in-images.md) came from overloads, or from a busy machine. They did not say at what rate every limit holds.

**The outcome.** [benchmarks.md](earlier-figures.md#single-creates-on-one-machine) has those rates. Both targets are missed. Since inits stay by default, 1,000 a second in images and 5,500 with none pass in two runs of three.
**No rate of that code was shown to pass three times of three.** The search began too near the limits, and had no time left for lower rates. 850 and 5,000 are the ones to try.

## Every run since inits stay by default

E, F and G are fresh virtual machines of 32 cores with Linux 6.18, which had 72 GiB of their memory written once beforehand. `scripts/probes/turn`, on the branch `tried/speed-probes-2`, made the runs, with the bench's default flags.
No run lost a sandbox. Here *stolen* is the CPU time that the hypervisor withheld during the load alone.

| machine | commit | offered | for, s | passed | started | ms of CPU | p99 to accepted, ms | to running | refused | stolen, s | broken, beside the workload's limits |
|---|---|---|---|---|---|---|---|---|---|---|---|
| **images** | | | | | | | | | | | |
| E | `0cc8dcc` | 1,100 | 10 | no | 941 | 12.3 | 7,356 | 7,579 | 0 | 95 | `P12.no-stall` |
| E | | 950 | 10 | no | 951 | 10.9 | 137 | 169 | 0 | 43 | |
| E | | 800 | 10 | yes | 803 | 12.9 | 62 | 89 | 0 | 75 | |
| F | `e6e0c44` | 1,000 | 60 | no, yes, yes | 954, 991, 992 | 12.8, 8.7, 8.7 | 8,046, 38, 46 | 8,207, 45, 56 | 936, 0, 0 | 440, 3, 3 | `P12.no-stall` and `P5.room` in the first |
| G | `d5d2259` | 1,000 | 60 | yes, no, yes | 991, 991, 991 | 10.2, 11.7, 10.7 | 54, 166, 66 | 83, 235, 79 | 0 | 5, 8, 2 | |
| G | | 1,150 | 60 | yes | 1,140 | 9.0 | 60 | 103 | 0 | 2 | |
| G | | 850 | 60 | yes | 843 | 11.7 | 84 | 117 | 0 | 5 | |
| E | 0.4.0 | 280 | 10 | yes | 281 | 12.6 | 95 | 156 | 0 | 16 | |
| F | | 300 | 60 | no, yes, yes | 271, 299, 299 | 25.0, 12.8, 13.0 | 8,887, 10, 15 | 10,216, 17, 22 | 545, 0, 0 | 213, 1, 2 | `P12.no-stall` and `P5.room` in the first |
| G | | 400 | 60 | 3 of 3 | 399, 399, 399 | 14.1, 13.9, 12.6 | 11, 13, 12 | 23, 29, 23 | 0 | 4, 3, 1 | |
| **no image** | | | | | | | | | | | |
| E | `0cc8dcc` | 5,000 | 10 | yes | 4,964 | 3.3 | 38 | 63 | 0 | 13 | |
| E | | 5,500 | 10 | yes | 5,458 | 3.3 | 37 | 107 | 0 | 18 | |
| E | | 6,050 | 10 | yes | 6,009 | 3.1 | 34 | 89 | 0 | 2 | |
| F | `e6e0c44` | 6,000 | 60 | no, no, yes | 5,405, 5,856, 5,997 | 3.6, 3.4, 3.2 | 816, 521, 28 | 1,396, 947, 84 | 35,588, 8,370, 0 | 51, 31, 2 | `P12.no-stall` and `P5.room` in the first |
| G | `d5d2259` | 5,500 | 60 | no, yes, yes | 5,235, 5,496, 5,498 | 4.0, 3.6, 3.3 | 776, 35, 31 | 1,439, 116, 71 | 13,456, 0, 0 | 46, 11, 3 | |
| E | 0.4.0 | 3,600 | 10 | no | 1,764 | 9.8 | 139 | 2,774 | 16,259 | 56 | `P12.no-stall`, `P5.not-queued`, `P5.room` |
| F | | 3,600 | 60 | no, yes, yes | 908, 3,601, 3,601 | 18.1, 4.6, 4.7 | 284, 21, 25 | 5,512, 23, 28 | 159,838, 0, 0 | 370, 1, 2 | those three in the first |

- **Writing memory beforehand did not save the first turns** on E and F, for either commit. So new pages are not the only cause of stolen time.
- **Ten seconds flatter a rate.** Two of the three failures with no image were on time at first, and stumbled after 6 and 30 s.
- **One failure in images had little stolen time.** On G, two stretches had a second whose p99 to accepted was over 300 ms. That was not traced. In the same turn 850 a second was near the limit too.
- **A new tmpfs for each sandbox costs little.** The calm runs took 3.1 to 3.3 ms, against 3.1 on C, below, where inits kept theirs.

Just before these, two commits took turns in images for 10 s on another machine, with 12 to 46 s stolen in each run:

| | commit | offered a second | met every limit | ms of CPU each | p99 to accepted, ms | to running, ms |
|---|---|---|---|---|---|---|
| in 50 images | `5718f6e` | 1,000 | 2 of 3 | 10.7, 10.3, 12.0 | 63, 317, 89 | 85, 340, 287 |
| in turn with that, before inits stayed in images | `2dbc150` | 1,000 | 0 of 3 | 11.8, 13.5, 14.2 | 784, 7,887, 7,887 | 1,252, 8,046, 7,966 |

### Pauses

[benchmarks.md](earlier-figures.md#pauses) has the three runs on G, from which at most 8 s were stolen. These are the runs of `0cc8dcc` on E, in seconds.

| sandboxes | start | pauses | resumes | kill | stolen |
|---|---|---|---|---|---|
| 2,000 | 0.5 | 1.2, 1.3, 1.2 | 1.2, 1.2, 1.1 | 2.6 | 10 |
| 10,000 | 24.7 | 4.0, 1.5, 1.5 | 1.2, 1.5, 1.6 | 8.0 | 117 |

Nothing hung. The whole benchmark of 10,000 took 51 to 71 s, of which its six pauses and resumes took 10 to 12. So the [runs that were cut off at 80 s](pausing.md#cost) were probably only slow to start and end.
On G a first pause of 10,000 used 23 to 36 s of CPU, and a later one 7 to 10. Under cgroup v1 the first makes a freezer for each sandbox and moves its processes there, which is the likely cause. It may also wait for the last starts.
The start cost 14 to 24 ms of CPU for each sandbox, with no slots made ahead and all of them live at once. Neither was profiled.

## Every run before inits stayed by default

With no image the default was then slower than 0.4.0. No change that was tried raised the rate enough to pass, so none was kept.

Each letter is a fresh virtual machine of 32 cores, on which the commits took turns. Machine A ran Linux 6.18. `scripts/rates` and `scripts/short-jobs`, on the branch `tried/speed-probes`, made the runs.
The last phase lasted 10 s unless a row says otherwise. No run lost a sandbox. *Stolen* is the CPU time that the hypervisor withheld in a whole run.
The first turn on A was slow for both commits, probably from [new pages](cost-of-a-create.md). So the others had about 40 GiB of their memory written once beforehand.

| machine | commit | offered | passed | started | ms of CPU | p99 to accepted, ms | to running | stolen, s | broken, beside the workload's limits |
|---|---|---|---|---|---|---|---|---|---|
| **images** | | | | | | | | | |
| A | `d3b6b46` | 1,600, with spares and spare inits | no | 1,151 | 13.4 | 9,248 | 9,528 | 5 | `P12.no-stall`, `P5.room` |
| A | | 1,100 | no | 1,098 | 11.6 | 2,438 | 2,693 | 1 | `P12.no-stall` |
| A | | 700 | yes | 703 | 8.4 | 23 | 28 | 1 | |
| C | `43c00d2` | 700 | 3 of 3 | 703, 704, 704 | 9.2, 8.7, 10.6 | 24, 23, 23 | 34, 32, 30 | 1, 1, 1 | |
| C | | 1,100, with spares | 3 of 3 | 1,099, 1,098, 1,098 | 9.9, 9.9, 10.6 | 27, 26, 56 | 39, 38, 129 | 2, 1, 1 | |
| D | `0dd8080` | the same, for 60 s | yes | 1,091 | 9.4 | 18 | 24 | 4 | |
| C | 0.4.0 | 200 | yes, no | 203, 203 | 13.9, 15.1 | 96, 106 | 104, 116 | 1, 1 | |
| C | | 150 | no | 154 | 15.5 | 124 | 140 | 0 | |
| **no image** | | | | | | | | | |
| C | `43c00d2` | 3,600 | yes, no | 3,567, 3,473 | 5.5, 5.8 | 70, 77 | 739, 1,453 | 1, 2 | `P12.no-stall` in the second |
| C | | 3,050 | no | 2,967 | 6.2 | 107 | 2,343 | 4 | `P12.no-stall`, `P5.not-queued`, `P5.room` |
| D | `0dd8080` | 3,600 | no | 3,082 | 6.5 | 611 | 1,637 | 20 | those three, and `P12.no-herding` |
| D | | 3,050 | 2 of 2 | 3,009, 3,007 | 5.4, 5.6 | 26, 26 | 41, 44 | 3, 6 | |
| A | 0.4.0 | 4,000 | no | 3,159 | 6.1 | 454 | 1,721 | 29 | `P12.no-herding`, `P12.no-stall`, `P5.room` |
| A | | 3,300 | yes | 3,266 | 4.9 | 24 | 28 | 0 | |
| A | | 3,600 | yes | 3,569 | 4.8 | 27 | 33 | 1 | |
| C | | 3,600 | 3 of 3 | 3,569, 3,570, 3,570 | 4.7, 4.7, 4.7 | 27, 28, 28 | 32, 32, 31 | 7, 4, 3 | |
| D | | 4,000 | no, no, yes | 2,857, 3,772, 3,828 | 6.4, 5.7, 5.0 | 618, 337, 49 | 2,366, 1,046, 832 | 38, 11, 21 | `P12.no-stall` and `P5.room` twice, `P12.no-herding` once |
| **kept inits** | | | | | | | | | |
| A | `d3b6b46` | 5,000 | no | 4,959 | 3.5 | 128 | 155 | 10 | |
| A | | 4,200 | yes | 4,163 | 3.5 | 31 | 46 | 2 | |
| A | | 4,600 | yes | 4,560 | 3.3 | 32 | 47 | 3 | |
| C | `43c00d2` | 5,500 | 3 of 3 | 5,427, 5,469, 5,467 | 3.1, 3.1, 3.1 | 30, 35, 30 | 104, 60, 46 | 8, 3, 1 | |
| D | `0dd8080` | 6,500 | no | 5,608 | 4.0 | 299 | 1,203 | 21 | |

By mistake, `43c00d2` made no mount namespaces ahead unless inits were kept, and `0dd8080` mends that. Its runs at 3,600 and 6,500 were each made once, in a turn with much stolen time, so the true limits may be higher.
0.4.0 missed in images by its first phase, in which workers fetch: no second of the last phase had a p99 to accepted over 28 ms in those two runs.

**What destroying everything costs:** 3,050 a second against 5,500, and 5.5 ms against 3.1. Those are from two machines. On C, in the same turns, the costs were 5.5 to 6.2 ms against 3.1.

## What starts in images wait for

These are single runs of 6 s on B, of `d3b6b46` with timers and switches (`tried/speed-switches`). Refused creates were retried for 2 s. The last two columns are means, from the fifth second on.

| offered | | started | ms of CPU | p99 to accepted, ms | at the gate, ms | in the init, ms |
|---|---|---|---|---|---|---|
| 1,100 | defaults | 1,023 | 12.1 | 1,939 | 202 | 8 |
| 1,100 | spares, but no spare inits | 1,101 | 9.8 | **37** | 0 | 5 |
| 1,600 | spares and spare inits | 1,284 | 12.1 | 2,018 | 426 | 10 |
| 1,600 | spares, but no spare inits | 1,312 | 12.0 | 1,621 | 708 | 10 |
| 1,600 | the same, with 32 passes of 10 ms, for 16 of 50 | 1,206 | 12.8 | 2,079 | 5 | 26, after 200 in the second second |
| 1,600 | the same with 16 passes, and arcs of 6 workers, for 2 | 1,393 | 11.3 | 257 | 512 | 11 |

All six broke `P12.batched`, and no run of 10 s did. That rule allows so many objects for each second of a run, and probably counts the images' own, which was not checked. All but the second also broke `P12.no-stall`, and all but the second and last `P5.room`.

- **Refusals are the effect, not the cause.** Most said that the host had too many starts waiting, or that starts were late. Few were for want of an image.
- **With default flags, a launch begins cold.** In its first two seconds it made 734 scratch disks at about 65 ms each, and 333 network namespaces. `--spare-slots` makes them ahead. The bench sets that only above 1,500 a second.
- **With spares, the kernel stops it near 1,300.** An init's 5 ms becomes 11 when 16 run at once, with half of the cores idle. More passes only moved the queue into the kernel, so that guess was wrong. The mount lock is the likely cause, as before, but these runs took no profile.
- **Spare inits may hurt images.** In the one run with them, an init took 370 ms in the first phase, against 5 to 13.
- **Longer arcs** did best, but made 265 copies of images in the first phase, against 101. A fleet would fetch those over its network.

What is left to try is fewer mounts for each start, and making disks ahead by default.

## Short jobs, commands and forks

[benchmarks.md](earlier-figures.md#short-jobs-commands-and-forks) has the runs on F. In the first turn of commands, both commits missed the workload's limits. 0.4.0 ran only 780 a second, and also broke `exec.in-time`, `P5.not-queued` and `P5.room`.
These earlier ones ran on D:

| | `0dd8080` | 0.4.0 |
|---|---|---|
| median wait for a result with one caller, ms | 9, 9, 11 | 16, 15, 14 |
| with eight callers | 19, 21, 18 | 709, 758, 392 |
| jobs a second, from a backlog of 500 | 435, 534, 398 | 90, 97, 95 |
| the same since the SDK waits for its last jobs, in nine runs on another machine | 1,078 to 1,264 | not run |
| from a backlog of 5,000 | 1,019, 1,210, 1,020 | not run |
| a command's CPU, everything counted, ms | 3.6, 3.4, 3.7 | 5.4, 5.7, 6.5 |
| what a command adds at the p99, ms | 15, 6, 6 | 630, 245, 403 |

The hypervisor kept its CPUs waiting for 50, 23 and 40 s in the turns of 0.4.0, and 47, 8 and 8 s in the others. So a command's gain is probably overstated: 0.4.0 once took 3.3 ms on 12 cores of another machine.
With two callers a result took 10 to 11 ms, against 38. With four it took 16 to 17, against 354 to 727.
