# Figures from before this release

The manual's page of benchmarks had these until 0.5.0. None was measured on that release, or on the builds that led to it from 77872e88. [benchmarks.md](../docs/benchmarks.md) has the current ones.

| aim | reached | |
|---|---|---|
| 3,000 single creates a second in images on one machine, at 6 ms of CPU | **Missed**: 1,000/s in four runs of six, at 9 to 11 ms | [below](#single-creates-on-one-machine) |
| 10,000 a second with no image, at 2.5 ms | **Missed**: 5,500/s in two runs of three, at 3.3 to 3.6 ms | [below](#single-creates-on-one-machine) |
| A result within 30 ms for eight callers | Met, at the median | [below](#short-jobs-commands-and-forks) |
| A backlog of short jobs at 1,000 a second on 14 slots | Met for 5,000 jobs, and in two runs of three for 500 | [below](#short-jobs-commands-and-forks) |
| A command at 2.1 ms of CPU | **Missed**: 2.8 ms at best | [below](#short-jobs-commands-and-forks) |
| Warm Python at 10 ms of CPU, 12 with numpy and 16 with sympy | Met in two runs of three with no imports. **Missed** by about a fifth with either | [preload](../docs/preload.md#what-it-saves) |
| A run of 10,000 paused or resumed in 5 s | Met, but for a run's first pause, which **missed once in four** | [below](#pauses) |
| 40,000/s and 2 million live on 30,000 workers, real, in batches | **Met**, once without faults and once with: 39,918/s and 2,017,219 live, on 105 machines | [below](#the-customers-run) |
| A store's backlog gone in 30 s | 21 s for one cell's share, simulated. At full size it took **about 60 s** at `64f7341`, and has not been run since | [turns](turns.md), [below](#under-faults) |
| A 20 s launch of 100,000 single creates a second, simulated | **Met**, once: 99,944/s, with a p99 of 87 ms. Not run with real sandboxes | [below](#at-full-width-simulated) |
| A p99 of 50 ms to accepted at 40,000 singles a second, simulated | **Missed**: a second's p99 is 42-90 ms | [below](#at-full-width-simulated) |
| 20,000 single creates a second on one machine, simulated, at 0.9 ms of CPU | Met 3 of 3, at 0.78-0.84 ms. **40,000/s is started, but with a p99 of 242 ms** | [single creates](single-creates.md) |
| A flood answered in 250 ms, at 85% of the best rate | Met in single creates, simulated: 12,477/s and 164 ms. **Missed in batches**: 8,319/s and 372 ms | [below](#a-flood) |
| 10,000 live sandboxes with a command every few seconds, each adding under 20 ms at the p99, real | **Met**, 3 of 3, with 11,247 live on nine machines: 15.7, 18.1 and 18.4 ms. None ran twice as schedulers and workers were killed | [commands](keyed-commands.md#on-nine-machines) |
| An hour of one cell under faults, with nothing growing | Met, simulated | [an hour](benchmarks/hour.md) |
| `stall.json`, simulated, passes on one quiet machine | Met, 3 of 3 | [below](#one-machine) |
| 40,000/s and 2 million live on one machine, simulated | Met on the first machine; on others the rate holds, but the p99 to accepted is seldom within 100 ms | |
| 100,000/s on one machine, simulated | 61,030/s, with a p99 of 33 ms | |
| A herd of 300 schedulers at 1.15 attempts, simulated | 1.04-1.08. Its p99 to accepted was 217 to 423 ms, against 250. With real sandboxes one kernel cannot keep up | [placement](benchmarks/placement.md) |
| Refusals in 20 ms at ten times the overload, real | 14 ms | |
| 200 images on 100 cold workers, real; a cached image adds at most 2 ms | Passed, with each layer downloaded once; first creates waited up to 23 s. It adds 0.7-1.0 ms while a scratch disk is ready | [images](benchmarks/images.md) |
| Cost per create does not grow, simulated | Holds to 1,000 workers and 13,333/s; grows with idle workers and with cells | [flat cost](benchmarks/flat-cost.md) |
| 500 MB/s of results from spool to reader | 520 MB/s to a directory, with no sandboxes; 333 MB/s to one SeaweedFS | [results](result-segments.md) |
| 6,000 starts/s from the bare runtime; 15 times bubblewrap; 40 times runc | 6,991-7,221; 15-18 times; **22-24 times** | [starts](sandbox-starts.md) |
| 250 KB for an idle sandbox | **758 KB**, or 445 KB with `--lean` | [memory](sandbox-memory.md) |
| 15 times Ray with bubblewrap, and ahead of Ray with nothing | **10.5 times**, and **behind** | [below](#against-ray) |

## At full width, simulated

Commit `6d3bbdd`, on 62 virtual machines of 8 cores and 32 GiB, in [this layout](../workloads/layouts/kestrel-simulated.json): 16 with 300 schedulers and the load,
12 with 24 cells' ledgers, collectors and SeaweedFS, 6 with the witnesses, and 28 with 30,000 workers. Sandboxes were **simulated**, and every create was a call of its own from the Go client.
These are all the runs that were made.

| workload | started/s | p50 to accepted | p99 | worst second | refused or lost | cores | verdict |
|---|---|---|---|---|---|---|---|
| [kestrel-100k](benchmarks/kestrel-100k.json) | 99,944 | 24 ms | 87 ms | 100% | 0 | 161 | passed |
| [kestrel-stalls](benchmarks/kestrel-stalls.json) | 39,971 | 20 ms | 582 ms, stalls included | 91% | 0 | 141 | passed |
| [again](benchmarks/kestrel-stalls-2.json) | 39,968 | 24 ms | 605 ms, stalls included | 91% | 0 | 133 | passed |

[Stalls](hedge-storms.md) and [sorting by cell](sorting-by-cell.md) say what changed. The Python SDK and HTTP callers do not sort their creates by cell, and cost more.

### A flood

The same commit, **simulated**, in [a small layout](../workloads/layouts/flood.json) of 11 machines, for which `flood.json` is five times too much. One run each.
The bench then marked its creates as first attempts, here and at full width, so refusals needed no look-up. It no longer does, and these runs have not been repeated. That cluster holds about 12,000 a second at a p99 of 200-340 ms.

| | started/s | p99 to accepted | to refused | verdict |
|---|---|---|---|---|
| [single creates](benchmarks/flood.json) | 12,477 | 164 ms | 114 ms | passed |
| [100 to a call](benchmarks/flood-batches.json) | 8,319 | **372 ms** | 185 ms | no promise broken; **missed 250 ms** |

## The customer's run

Commit `64f7341`, on 105 virtual machines of 8 cores and 32 GiB (AMD EPYC, on a tunnelled network without TLS), in
[this layout](../workloads/layouts/kestrel.json): 75 with 400 workers each, 12 with two cells' ledgers, collectors and SeaweedFS (fsync on),
12 with 300 schedulers and the load, and 6 with the witnesses. The workloads are unchanged, at scale 1, with 100 creates to a call.
Sandboxes were **real**, `--lean`, and with [a CPU limit for each worker](../docs/security.md#lean-sandboxes) and not each sandbox (`--shared-cpu-millis`, under which a busy sandbox can starve its neighbours; these slept). Every create had a key, and every byte of every result was checked.
Each was run once, and [bench.md](../docs/bench.md#on-many-machines) has the command.

| workload | started/s | peak live | p99 to accepted | to running | exit to read | worst second | results read | lost | verdict |
|---|---|---|---|---|---|---|---|---|---|
| **[kestrel](benchmarks/kestrel.json)** | 39,918 | 2,017,219 | 96 ms | 84 ms | 2.2 s | 100% | all 9,184,500 | 0 | passed |
| **[kestrel-faults](benchmarks/kestrel-faults.json)** | 40,494 | 1,885,000 | 123 ms | 122 ms | 120 s, with the store away | 99.0% | 7,323,681 | 107,119, on the workers that failed | passed |

No create was refused. **The p99 to accepted has little to spare**: it is 96 ms over the whole run, against a limit of 100, and was over 100 in
110 of its 319 seconds. The last result of the 2 million that were cancelled was read 18 s after the load ended.

![Starts a second](benchmarks/many-machines/kestrel-starts.svg)
![Live sandboxes](benchmarks/many-machines/kestrel-live.svg)
![Latencies](benchmarks/many-machines/kestrel-latency.svg)

### Under faults

600 workers and 30 schedulers were killed, one ledger node was paused and one wiped. Two worker machines were cut off, from 64 s where the workload
says 55, and two lost power, at 195 and 207 s where it says 190; each pair is 2.7% of the fleet. All 62,132 sandboxes that had to be fenced were dead in time.
Every store was killed, and took no writes for 86 s: the workload's 70, and 16 that SeaweedFS needs to start. Creates went on throughout.

The backlog reached 2.0 million results. Nine tenths of it was gone 47 s after the stores were back, and **the rest in about 60 s, where the aim is 30**. No result was over 60 s late.
The cells' machines were 80-85% busy, and read out about 70,000 results a second against the usual 23,000. More machines for the stores is the plain cure, and was not tried.

![Starts a second under faults](benchmarks/many-machines/faults-starts.svg)
![The backlog of results](benchmarks/many-machines/faults-backlog.svg)

### What it takes

CPU during kestrel's launch and peak private memory, read from `/proc` by an observer that is no part of the system.

| role | cores | GiB |
|---|---|---|
| schedulers | 5.7 | 22 |
| ledgers | 10.3 | 21 |
| collectors | 3.2 | 17 |
| **control plane, for 1,000 creates a second** | **0.48** | |
| workers and witnesses, without their sandboxes | 76.8 | 312 |
| the store | 4.8 | 8 |
| load and observers | 16.8 | 27 |
| whole machines, with sandboxes, kernel and tunnel | 290 | 2,039 |

With 2 cells and the same machines for each, the control plane took 0.34 cores for 1,000 creates a second. So a create in a batch costs it two fifths more at 24 cells.

## One machine

Commit `6d3bbdd`, on otherwise idle virtual machines of 32 cores (AMD EPYC). Each workload was run three times, and passed each time.
[Every run](benchmarks/round-three-one-host.md) is listed beside one of `9eea766`. [Earlier runs](benchmarks/one-host.md) with real sandboxes in batches have not been repeated.

| workload | sandboxes | creates | started/s | p99 to accepted, ms | p99 to running, ms |
|---|---|---|---|---|---|
| `singles.json` | simulated | single | 20,008-20,010 | 21-34 | 20-31 |
| `one-host-simulated.json`, its first 45 s | simulated | in batches | 40,698-40,703 | 21-26 | 17-21 |
| `stall.json`, in which every witness stalls | simulated | single | 13,957-13,972 | 1,046-1,089, the stall included | 901-947 |

## Single creates on one machine

`swarmbox bench` with [host-images.json](../workloads/host-images.json) and [host-plain.json](../workloads/host-plain.json), with the last phase set to the rate below, for all of its 60 s. Sandboxes were real, each with its own limits,
on otherwise idle virtual machines of 32 cores with Linux 6.18. Flags were the defaults, except that with no image [the bench gives workers `--spare-slots`](../docs/bench.md). CPU counts everything on the machine.
Each commit took turns with 0.4.0, and no run lost a sandbox. *Stolen* is the CPU time that the hypervisor withheld during the load. [The journal](launch-figures.md) has every run.

| | commit | offered a second | met every limit | ms of CPU each | p99 to accepted, ms | to running, ms | stolen, s |
|---|---|---|---|---|---|---|---|
| **in 50 images** | `d5d2259` | **1,000** | **2 of 3** | 10.2, 11.7, 10.7 | 54, 166, 66 | 83, 235, 79 | 5, 8, 2 |
| | `e6e0c44` | **1,000** | **2 of 3** | 12.8, 8.7, 8.7 | 8,046, 38, 46 | 8,207, 45, 56 | 440, 3, 3 |
| | `d5d2259` | 1,150 | 1 of 1 | 9.0 | 60 | 103 | 2 |
| | 0.4.0 | 400 | 3 of 3 | 14.1, 13.9, 12.6 | 11, 13, 12 | 23, 29, 23 | 4, 3, 1 |
| **with no image** | `d5d2259` | **5,500** | **2 of 3** | 4.0, 3.6, 3.3 | 776, 35, 31 | 1,439, 116, 71 | 46, 11, 3 |
| | `e6e0c44` | 6,000 | 1 of 3 | 3.6, 3.4, 3.2 | 816, 521, 28 | 1,396, 947, 84 | 51, 31, 2 |
| | 0.4.0 | 3,600 | 2 of 3 | 18.1, 4.6, 4.7 | 284, 21, 25 | 5,512, 23, 28 | 370, 1, 2 |

**No rate of today's code has passed three times of three.** Lower ones were not run three times, and 0.4.0 was offered no more than these rates.
In each row, the runs that failed are those with the most stolen time. But in images 8 s was enough, so 1,000 a second has little to spare.

In images the machine starts at most about 1,300 a second, with half of its cores idle, because of [the kernel's lock on mounts](kept-containers.md).
**In overload, starts can take seconds**, which broke two of [the checker's rules](../docs/checker.md) on stalls and refusals.

The runs with no image used a root of static programs. A start in the default root also copies the mounts of `/sys`, so it [costs more](cost-of-right-answers.md), and has not been timed in a cluster.

## Short jobs, commands and forks

`e6e0c44` and 0.4.0 took three turns each on one such machine. In the first turn of each, about 70 s were stolen from the commands, and at most 2 s in the others.
The jobs are `/bin/true` from the Python SDK, on `swarmbox up --workers 1 --slots 14`. The commands are from `swarmbox bench`: about 2,100 a second in 1,000 sandboxes, with 20 KB of output each.

| | `e6e0c44` | 0.4.0 |
|---|---|---|
| median wait for a result once it is accepted, with one caller, ms | 12, 8, 7 | 17, 14, 14 |
| with eight callers | 22, 17, 15 | 756, 361, 419 |
| jobs a second, from a backlog of 500 | 933, 1,130, 1,127 | 89, 89, 89 |
| from a backlog of 5,000 | 1,096, 1,438, 1,517 | not run |
| a command's CPU, everything counted, ms | 7.1, 2.8, 2.8 | 27.3, 4.0, 3.7 |
| what a command adds at the p99, ms | 527, 6, 5 | 7,140, 7, 6 |

These are from three runs of `python -m benchmarks.forks` in `sdk/python`, at `0dd8080`, with three workers on another such machine. Each figure is the range of the runs' medians in seconds, and then the worst time of all.

| written since the image | the sandbox is stopped | to a fork's first command | to eight forks, on other workers too |
|---|---|---|---|
| 140 KB in 10 files | 0.04-0.05; 0.07 | 0.11-0.12; 0.18 | 0.26-0.29; 0.39 |
| 100 MB in 10,000 files | 0.11-0.15; 0.15 | 0.40-0.54; 0.62 | 0.76-0.90; 0.94 |
| 500 MB in 100 files, once in each run | 0.07-0.12 | 0.86-0.89 | 2.06-2.37 |

By then each snapshot was stored. A fork that is 100 deep takes 0.06 to 0.07 s, about as long as the first.

## Pauses

`python -m benchmarks.pauses` in `sdk/python`, at `d5d2259`, three times on one such machine. A run's sandboxes sleep on 32 workers under cgroup v1, and it is paused and resumed three times. Figures are seconds until the call returns.

| sandboxes | the first pause | later pauses | resumes | the kill of all, while paused |
|---|---|---|---|---|
| 2,000 | 1.3, 1.4, 1.3 | 1.2-1.3 | 1.1-1.3 | 1.4, 1.2, 1.4 |
| 10,000 | 3.8, **5.6**, 4.9 | 1.1-1.3 | 1.1-1.4 | 2.1, 2.8, 2.0 |

In [one earlier run](launch-figures.md#pauses) the first pause of 10,000 took 4.0 s. One sandbox takes 0.25 s at the median. Starting the 10,000 on those new workers took **26, 9 and 9 s**.

## Against Ray

`make bench-ray` runs Ray 2.61.0 on the nearest job that it has: each task starts a process that writes 20 KB and exits. Ray and Swarmbox (`ca1f176`) took three turns each on one idle 32-core machine.
The turns have not been repeated with later commits.

| | started/s |
|---|---|
| Swarmbox, real sandboxes, 50 creates to a call, offered 3,363 a second | 3,363; 3,363; 3,363 |
| Ray, each process in bubblewrap | 294; 375; 320 |
| Ray, with no isolation | 4,467; 4,848; 4,426 |

Ray has the easier job. It has no keys, sets no CPU or memory limit, and keeps its results in memory. It was driven closed-loop for 4 s, so its figure is the most that it can do,
where Swarmbox's is a rate that it held for 15 s. [baseline.md](baseline.md) has these runs, and those of earlier commits.

