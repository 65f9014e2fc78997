# The baseline

`1fef8d8c515d`, tagged `baseline`, is the commit at which the whole job first stood complete: every role as
its own process, keys, real sandboxes, results read exactly once, the end-to-end tests, the demo and the
README. No speed work had been done on the control plane. Later versions are measured against it.

It has the bugs that [bugs-found.md](bugs-found.md) lists from number 4 on.

## The first round, against the baseline and Ray

Otherwise idle 32-core AMD EPYC virtual machines. `baseline` (`1fef8d8`) and a later commit ran in turn, three times, each
under its own `bench`. That was done five times over, on a new machine each time, and every run is here, the latest first.
**`b7955d0` ended the first round**; [single-creates.md](single-creates.md) compares that with the second. Ray 2.61.0 took its turns with `ca1f176`.

**Real sandboxes:** `one-host.json` for 15 s at `--scale-rate 0.85`, which offers 3,363 a second.

| | started/s | accepted | p99 to accepted, ms | p99 to running, ms | verdict |
|---|---|---|---|---|---|
| `baseline` | 479; 1,983; 2,016 | 21%; 63%; 65% | 137; 257; 279 | 15,827; 3,065; 3,158 | failed 3 of 3 |
| **`b7955d0`** | 2,923; 3,363; 3,358 | **88%**; 100%; 100% | 57; 27; 40 | 1,133; 62; 486 | passed 2 of 3. **The first broke `P5.room` and `P12.no-stall`** |
| `baseline` | 870; 2,103; 2,247 | 29%; 67%; 71% | 75; 183; 262 | 10,737; 2,945; 2,614 | failed 3 of 3 |
| `88f3b03` | 3,360; 3,363; 3,363 | 100% | 26; 27; 22 | 69; 63; 51 | passed 3 of 3 |
| `baseline` | 743; 2,086; 2,194 | 25%; 67%; 70% | 84; 226; 268 | 11,397; 2,830; 2,487 | failed 3 of 3 |
| `9a0db6f` | 3,363; 3,363; 3,363 | 100% | 40; 24; 27 | 215; 72; 64 | passed 3 of 3 |
| `baseline` | 929; 2,316; 2,361 | 32%; 73%; 75% | 52; 203; 233 | 10,014; 2,537; 2,462 | failed 3 of 3 |
| `82721a7` | 3,362; 3,363; 3,363 | 100% | 26; 22; 21 | 74; 63; 50 | passed 3 of 3 |
| `baseline` | 794; 1,783; 2,460 | 27%; 58%; 77% | 69; 427; 219 | 12,465; 3,777; 2,319 | failed 3 of 3 |
| `ca1f176` | 3,363; 3,363; 3,363 | 100% | 37; 31; 22 | 189; 88; 69 | passed 3 of 3 |
| Ray, tasks in bubblewrap | 294; 375; 320 | | | | |
| Ray, no isolation | 4,467; 4,848; 4,426 | | | | |

Ray's tasks start a process that writes 20 KB and exits. It has no keys, keeps results in memory, and was driven
closed-loop for 4 s, so its figure is the most that it can do. Swarmbox's is a rate that it held; the most that it has
started on such a machine is about 3,800 a second, with refusals. Part of the gain on `baseline` is that `bench` now has
workers make their slots before the run (`--spare-slots`).

**Simulated sandboxes:** `one-host-simulated.json` for 10 s at 40,000 a second, with lives of 5 s.

| | started/s | p99 to accepted, ms | verdict |
|---|---|---|---|
| `baseline` | 1,916; 14,876; 18,142 | 54,357; 46,357; 19,312 | failed 3 of 3, and lost 41,506, 89,394 and 33,666 |
| **`b7955d0`** | 40,493; 40,610; 40,579 | 976; 308; 293 | no promise broken; **missed 100 ms in 3 of 3** |
| `baseline` | 14,733; 23,803; 40,077 | 23,565; 18,193; 996 | failed 3 of 3; the first two lost 53,442 and 79,536 |
| `88f3b03` | 40,620; 40,460; 40,683 | 262; 222; 108 | no promise broken; **missed 100 ms in 3 of 3** |
| `baseline` | 11,738; 40,091; 40,080 | 28,754; 1,006; 1,057 | failed 3 of 3; the first lost 45,713 |
| `9a0db6f` | 38,248; 40,450; 40,513 | 1,315; 168; 245 | **missed 100 ms in 3 of 3**. Nothing was lost, but the first also broke two rules, whose names were not kept |
| `baseline` | 16,592; 39,871; 39,955 | 14,046; 996; 938 | failed 3 of 3; the first lost 81,327 |
| `82721a7` | 40,139; 40,656; 40,492 | 379; 116; 449 | no promise broken; missed 100 ms in 3 of 3 |
| `baseline` | two runs were cut off at 25 s, having accepted 10,098 and 19,244 a second; then 40,129 | 947 | failed 3 of 3 |
| `ca1f176` | 40,613; 40,678; 40,650 | 153; 100; 121 | no promise broken; missed 100 ms in 2 of 3 |

The machines' hosts kept their CPUs waiting for 2 to 416 core-seconds a turn: 416 and 97 in the first two turns of the comparison with `b7955d0`, and 120 and 63 in that with `9a0db6f`.
`ca1f176` looks better than what followed it, so it and `82721a7` then took four turns each on one machine. Their p99s were 7,966, 618, 135 and 137 ms,
and 662, 682, 209 and 136 ms, for the same CPU. No difference shows through the noise.

    jq '.phases[0].seconds=15' workloads/one-host.json > real.json
    jq '.phases=[.phases[0]|.seconds=10] | .lifetime_s={exponential:5}' workloads/one-host-simulated.json > simulated.json
    bin/swarmbox bench real.json --scale-rate 0.85
    bin/swarmbox bench simulated.json --runtime simulated
    make bench-ray

## At 0.5.0

`fa071a58` and 77872e88 took three turns each on one new machine of 32 cores (AMD EPYC, Linux 6.18). The baseline and containerd followed each turn of the new build. Sandboxes were real, and none was lost.
Stolen time is for the whole step, with its set-up, in core-seconds.

| | build | started/s | p99 to accepted, ms | to running | stolen | passed |
|---|---|---|---|---|---|---|
| `one-host.json`, as above | `baseline` | 1,857; 2,243; 2,350 | 284; 205; 233 | 3,523; 2,562; 2,537 | 18; 0; 2 | 0 of 3. It accepted 61 to 74% |
| | 77872e88 | 3,313; 3,360; 3,362 | 361; 47; 39 | 1,046; 207; 76 | 28; 27; 9 | 2 of 3 |
| | **`fa071a58`** | 3,360; 3,363; 3,363 | 47; 32; 38 | 112; 68; 105 | 12; 1; 14 | 3 of 3 |
| `host-plain.json`, 4,500 a second for 20 s | 77872e88 | 3,086; 4,487; 4,487 | 1,542; 49; 36 | 2,274; 79; 55 | 89; 42; 19 | 2 of 3. The first broke `P5.room` and `P12.no-stall` |
| | **`fa071a58`** | 4,439; 4,482; 4,409 | 317; 419; 180 | 588; 724; 436 | 18; 38; 36 | **0 of 3**, with no promise broken |
| `host-images.json`, 1,300 a second for 20 s | 77872e88 | 1,293 each time | 41; 30; 268 | 61; 39; 320 | 22; 13; 10 | 2 of 3 |
| | **`fa071a58`** | 1,293; 1,294; 1,293 | 29; 27; 56 | 42; 36; 105 | 8; 0; 43 | 3 of 3 |
| containerd and runc, 32 at a time for 15 s | | 64; 85; 85 | | | 48; 1; 1 | |

**With no image the new build is worse.** 77872e88 met the limits twice with as much stolen, at 3.6 ms of CPU a start against 4.1.
[Keeping helpers to eight CPUs](slow-hosts.md#the-convoy-and-fewer-cores) was known to cost an eighth of the peak, and is the likely cause. It was not traced.

So a lower rate was tried, once, on another such machine and for 60 s. `f5824b0f` starts sandboxes with the same code as `fa071a58`. Again none was lost.

| | build | started/s | p99 to accepted, ms | to running | stolen | passed |
|---|---|---|---|---|---|---|
| `host-plain.json`, 3,500 a second | 77872e88 | 903; 3,499; 3,498 | 472; 36; 32 | 5,679; 49; 45 | 540; 20; 50 | 2 of 3 |
| | **`f5824b0f`** | 2,944; 3,499; 3,499 | 792; 46; 22 | 1,203; 121; 29 | 450; 99; 2 | 2 of 3 |
| `host-images.json`, 1,300 a second | 77872e88 | 648; 1,279; 1,288 | 9,624; 636; 96 | 9,817; 947; 131 | 805; 26; 4 | 1 of 3 |
| | **`f5824b0f`** | 1,288 each time | 54; 30; 19 | 290; 68; 26 | 60; 9; 4 | 3 of 3 |

Each failed run broke `P12.no-stall`, and those with over 400 stolen also `P5.room`. The old build's first broke `P5.not-queued` too.
Under that theft the new build started three times as many as the old, which is what the eight CPUs are for. That is one pair of runs.
