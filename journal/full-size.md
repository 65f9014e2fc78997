# The customer's run, on half the machines

**Problem.** The run needed 222 machines, which were never to be had, and a dozen commands on each, of which one mistake voided it.
[benchmarks.md](earlier-figures.md#the-customers-run) has the result, and [many-machines.md](benchmarks/many-machines.md#the-second-round) every run on the way.

## One layout, and no coordinator

| option | verdict |
|---|---|
| A controller that logs in to each machine | Needs credentials and a way in, and is a single point that a fault can hit. Not built |
| The steps of `bench observe`, `fleet`, `load` and `check`, by hand | What we had. They stay, for clusters that are already running |
| **Every machine derives the whole plan from one file, and does its own part** | Chosen. Machines only read what others have recorded |

Victims are drawn from the seed, so machines agree on them with no word between them. Faults of a whole machine still come from outside, with a log.

**Wrong guess:** that the start time could be a flag. Workers on fresh machines took 50 s to join, the load began without half of them, and
eight minutes of ten machines were void. Now the first load machine announces the start once all have joined.

## A tenth found what one machine could not

We proved one machine's share of each role before going wide, at under a tenth of the cost. It took nine runs, and they found:

- **Mixed shapes capped a host at 365 starts a second.** Every blocked thread was writing a CPU quota, which walks all 28,000 cgroups under one lock.
  Matching pooled cgroups by shape, which was the plan, does nothing for a launch. See [cold-slots.md](cold-slots.md).
- **The new fence was 0.5 s late** with 21,000 sandboxes, though it had a second to spare with 4,500. See [fence-by-design.md](fence-by-design.md).
- **A machine that lost power did not come back.** Its workers were restarted in another memory cgroup, and remade 50,000 cgroups before joining, with recorded results on their disks.
  Joining first mended that, and made them accept creates that then waited 14 s. Now they join, ship, and offer no room until they are ready.

Each of these had passed every test on one machine. The full size then passed at the first try, with and without faults.

## What a tenth did not find

Single creates pass at a twelfth and collapse at full size. A twelfth has 2 cells, so a scheduler has 67 creates a second for each, where at full size it has five.
We knew that, and trusted the [model](overload.md), which accepts the whole launch. It leaves out the cost of a message on a tunnelled network, and processes kept from their CPUs.

It did not refuse quickly either: calls were held for 17 s, which is what the overload control was meant to end. One sample of `top` is all the evidence that we kept.
The next trial should be ten machines with **24 cells** and 25 schedulers, which gives a lane its real rate, and with a witnesses' machine's real share of the claims.

## The first run of single creates

A twelfth [had passed](benchmarks/many-machines/run-33.json) on 10 machines at `7b13e41`: 3,322 a second, a p99 of 44 ms, and 7.25 ms of CPU a sandbox.
At `5cc4d6f` it ran to its end, and [failed](runs/kestrel-singles-1.json) on latency.
All 6,158,871 creates were accepted, at 39,951 a second in the launch, and all their results were read. 2,011,379 were live at once. The results of the cancellation came within 17 s, and none was lost.

| what failed | figure | limit |
|---|---|---|
| p99 to accepted | 137 ms: 169 in the first minute, and 76 in the third | 100 ms |
| p99 to running | 1.6 s: 2.0 s in the first minute, and 84 ms in the third | 1 s |
| `P5.not-queued` | 504 sandboxes took over 3 s to start, and the slowest 4.5 s | none |
| `P12.no-stall` | 45 seconds started too few of their offers within 1 s, and the worst 82% | 95% |

A sandbox cost 8.8 ms of CPU in the launch, everything counted, against an aim of 6. The workers' own processes took about 150 cores then, and 78 in the hold. In batches at `64f7341` they took about 75 in both.
**The run had the wrong flag**: `--shared-cpu-millis=1000`, where two fifths of the creates ask for 500, so each of those needed [a quota of its own](cold-slots.md#a-shared-quota-that-was-too-large).
On one machine that alone explains the doubling. Hosts withheld up to 40% of the CPU of the machines that we sampled, and our sampler itself read all of `/proc` on each machine from 40 s on.

## The second run of single creates

`kestrel-singles.json` at `3337d85`, real sandboxes, 105 machines, with the right shared quota. **It failed, it lost sandboxes, and we do not know why.**

Before it, one worker machine's share ran on the same kind of machine: 533 creates a second in calls of 14, to 26,653 live. Its p99 to accepted was 35 ms, its workers took 0.98 of a core, and nothing was lost.
That run failed only because two clocks were over 50 ms apart, so we set the clocks before the large run.

[One load machine's progress](runs/kestrel-singles-2.txt) is all that we have. **We fetched only that machine's output, expecting a report, and the nodes' logs went with the cluster.** That was our mistake, and it cost the answer. Next time, fetch every machine's `logs`.

| seconds | what it shows |
|---|---|
| 1-44 | a second's p99 to accepted is 44-76 ms, and the client retries next to nothing |
| 45-74 | retries rise to 70 a second, which is a twelfth of its status reads. From 59 s, results come in fits |
| 75-86 | the first refusals, and a p99 of 170-350 ms |
| 98-200 | 5,496 losses, in lumps |
| 217-300 | results of full size still come, in bursts of about 6 MB, and 2,967 more losses |

Trouble for a twelfth of the reads, and feeds that stay behind after the load, both suggest that one of the twelve machines of ledgers and stores was slow. But that alone did not lose anything when we tried it, with 1,250 simulated workers and 1,040 creates a second:

| what we did | what happened | fenced |
|---|---|---|
| Held a leader to 3% of a core, on one machine | replaced within 5 s | none |
| Held it to 8%, on a machine that others had overloaded | it gave way; 9,739 renewals were late | none |
| Capped a machine with two leaders and a store at 25 Mbit/s for 55 s, on five machines | both leaders were replaced within 6 s; the least lease left was 4.9 s; results were up to a minute late | none |
| The same with BBR everywhere; no leader happened to be on that machine | results were as late | none |

We also ended the shared quotas of 400 workers by hand, with 24,000 real sandboxes on six cores, so that each worker had to write a quota for every one (`3337d85` and `24c484d`, three runs each).
Starts were seconds late in all six, and in four the host refused nearly every create for 5 to 20 s, until the load ended. **That is a cliff**, and it may explain the refusals. But no worker was fenced.

Still possible: two slow machines that shared a ledger's majority; a worker machine that stalled; or Reno.
This was the first full-size run since every connection [moved to Reno](slow-links.md#reno-for-every-connection-between-nodes), and no earlier one had lost a sandbox before its cancellation without a fault.
So the connections that carry results went back to the host's own congestion control. That restores what was measured, and is **not** shown to be a cure.

### Two small savings before it

Real lean sandboxes, 400 workers and 533 creates a second in calls of 14, on ten cores of a quiet machine. `2cbca09` and `7f4780e` in turn, three runs each.

| | p50 to accepted, ms | p99 | workers' cores | the whole machine's CPU for a sandbox, ms |
|---|---|---|---|---|
| A worker starts sandboxes as they win | 6.4, 7.3, 7.8 | 25.6, 26.4, 31.8 | 0.77, 0.76, 0.89 | 3.9, 3.1, 3.4 |
| **It yields first, so the reply goes before them** | 6.7, 4.2, 4.5 | 25.1, 24.8, 22.0 | 0.78, 0.81, 0.84 | 3.2, 3.4, 3.5 |

Both have `2cbca09`, after which one worker sweeps a host's docks for all that started before it, where each had swept them all. Its gain was not timed.
So on one quiet machine a sandbox takes 3.1-3.9 ms, in a launch's first 30 s, when few have exited. The 7.25 and 8.8 ms of runs on many machines include the exits, their tunnelled network, and slower processors.

## Causes that have been found since

The run's logs are gone, so none of these can be shown to be its cause. Each has been reproduced on one machine, and mended with its own test.

| bug | what it needs | does that fit the run? |
|---|---|---|
| [Slow disks deposed a working leader](bugs/slow-disks-depose-a-working-leader.md) | Fsyncs of 1-2 s under two replicas of a cell | Ledgers shared machines with busy stores. No fsync time was recorded. |
| [An election waited for several fsyncs](bugs/elections-outlast-a-lease.md) | The same, and any change of leader | The same. |
| [A renewal waited behind its own changes](bugs/renewal-waits-behind-changes.md) | A slow link to the ledger, and a worker with much news | Ledgers shared their machines' links with stores. But capping such a link, above, fenced nobody. |

## Single creates in 0.5.0

From here on, the runs used changes on top of 687ab01f that were never released. Options and mends that are named here may not exist.

**The questions.** Nothing since 0.4.0 has run on many machines, and dispatch, admission, the cluster's map and the start of a sandbox have all changed.

1. Does one worker machine's share of `kestrel-singles.json` fit 8 cores and 32 GiB, lean, and also with default isolation and each sandbox's own CPU limit?
   A share of a larger machine cannot say, since its memory and its kernel's locks are not that share's alone. Five machines can, of which one is large.
2. Does the whole workload pass on 105 machines, at 6 ms of CPU a sandbox, while one worker machine is frozen for 3 s each minute?
   A twelfth has passed twice where the full size then failed, because a scheduler's lanes are twelve times as busy in it. So only the full size can say.

**The answers are: barely, no, and no.**

### One machine's share

Five machines, of which the workers' has 8 cores and 32 GiB. All but the first two runs have a shorter load: the launch and 15 s, or where it says so 36 s.

| run | build | machine | p99 to accepted, to running, ms | all cores, workers' | verdict |
|---|---|---|---|---|---|
| 1 | `687ab01` | A | 1,396, 4,990 | 8.0, 3.5 | **Failed**: it refused a third, and lost 17,233 |
| 2 | the same, not lean | B | | | **Failed**: 150 of 533 accepted a second. The machine stopped answering at about 6,000 live, while we read a profile on it. Its logs were lost |
| 3 | `687ab01`, with `--spare-wait 4m` | A | 1,277, 4,131 | 7.8, 3.9 | **Failed**: under 1 GB was free at 19,300 live, and it lost 16,754 |
| 4 | the same, 36 s, under `perf` | A | 163, 1,239 | 7.3, 3.7 | **Failed** on latency |
| 5 | 0.4.0 | C | 71, 209 | 5.7, 2.3 | Passed |
| 6 | the first four mends below | C | 71, 80 | 6.2, 2.5 | Passed |
| 7 | the same | D, with 13% stolen | 160, 724 | 7.0, 2.8 | **Failed** on latency |
| 8 | and no ping, 36 s | C | 34, 26 | 5.6, 2.3 | Passed |
| 9 | the four, and sandboxes weigh as 8 workers, not 128; 36 s | D | 42, 60 | 6.2, 2.6 | Passed |

| cause | evidence | mend |
|---|---|---|
| Workers now join after 5 s, so the load began before the cgroups were made | Slab grew by 230 MB a second into the load | Layouts set `--spare-wait` |
| A worker that was still making spares kept its placeholder superblocks | The host's record was 40,600 and not 29,000. The cgroups' tables took 18.3 GB and not 13.2 | They go at the first start |
| Shared quotas ended though every sandbox slept, probably as stolen time was charged to one | `tg_set_bandwidth` had 3.8% of run 4, and is under 0.5% of run 6 | It takes two separate checks, each with CPU used |
| Each sandbox's stall meter, and three watchers, woke a worker apart | Go's scheduler and monitor had 17% of the machine in run 4, and 7% in run 6 | They share beats |
| The spawner's ping waits twice for a CPU | A second's p50 to accepted was 18-42 ms in run 6, 14-18 in run 8, and about 9 in run 5 | Skip it while the host keeps up: `tried/no-ping-on-a-busy-host`. **Not kept**, since a worker whose own spawner is stopped would then accept a create |

The mends were not timed one by one, and machines differ, so those shares overstate the gain. Runs 6 and 7 had `perf` on for 14 s, and 8 and 9 did not. Run 9's weight was not kept, since [a starved host](starved-host.md) needs the larger one.
**A wrong step:** runs 3 and 4 reused run 1's machine, whose record of superblocks stays until a reboot.

**Not lean cannot fit.** Each of 28,000 memory cgroups keeps 16 bytes for each superblock of the host. One superblock a sandbox is the 13 GB above, and the three of a default sandbox would be 38.
Its profile also had `pivot_root` at 9% of the machine, walking every task, and quotas at 3%. A worker makes spares without asking how much memory is left, which may be what stopped that machine.

### The full size

One run, at `7640df9`, which has the four mends and skips the ping. The processes of one worker machine were frozen for 3.1 s at 10, 70, 130 and 190 s; its kernel went on.
We stopped it nine minutes after the load, with the readers still being told of losses, so **there is no report and no promise was checked**.
[One load machine's progress](runs/kestrel-singles-3/progress.txt) and [each machine's stolen time and fences](runs/kestrel-singles-3/machines.txt) are kept. Machine 45, the most starved, did not give up its logs, and the counts of fences leave it out.

| seconds | what happened |
|---|---|
| 1-58 | A second's p99 to accepted was 122 ms at best, and 216 at the median. Four of 12 schedulers' machines, three of 6 witnesses' and 8 of 75 workers' had a fifth or more stolen. We did not separate their parts |
| 70-199 | 2,384 fences, all on four machines, while a quarter to two thirds of their CPU was stolen. 91,219 sandboxes were lost, and 61,986 creates refused. No frozen machine had a fence |
| 201 on | The cancellation left worker machines no idle time, with up to 5,000 runnable tasks. Ledgers lost their leaders from 205 s, and from 210 s workers were fenced on nearly every machine: 80,649 times by the end. 572,748 sandboxes were lost in all |

**The trouble fed itself.** A connection is dropped after 3 s with no acknowledgement. Its dial then began an attempt every 200 ms, for ever, and TCP repeats each twice: 15 SYNs a second for each of a ledger machine's 14,000 connections.
Two such machines that we looked at had each sent 15 million SYN cookies, and one worker machine had made 2.2 million attempts. At the end one ledger machine was two thirds idle, but its tunnel's one thread was at 93%.
An attempt lasts 2.2 s, so behind a longer queue none succeeds. A starved worker machine seems to do the same to itself: its retransmissions went from 1,000 a second to 24,000 just before its fences.

The mend that this suggests is to dial in haste only for as long as a harmless cut lasts, and then every 2 s, which is a tenth of the packets. **It has not been run on many machines**, and it does nothing for the first 8 s of a silence, in which a lease runs out.

**What remains.** A machine of 400 workers needs about 4 of its 8 cores, and refusing creates frees only part of that. So it does not survive losing half of its CPU, which 0.4.0 nearly did: that lost 40 sandboxes, on another set of machines.
The likely difference is the work that each live sandbox now costs, and the sandboxes' larger weight, which lets 26,000 deaths crowd out renewals. Neither is shown.
The next run should try the lower weight during a cancellation, and fewer, larger workers on a machine. [The starved host](starved-host.md) was not run again.

### The full size again

**The question.** With redials that back off, and a host's workers taking turns to kill, does the cluster survive the cancellation, and do the promises hold?
The collapse was on the ledgers' machines, each of which serves 14,000 connections only at full size. So no smaller cluster can say.

**It is unanswered, because the load never began.** The build was `0809aa0` with the turns of `dad8607`, on 105 new machines.
The load waits five minutes for all 30,000 workers. [At most 29,601 were ready](runs/kestrel-singles-4/progress.txt), and 28,820 at the end. There was no time for another attempt.

| [machine](runs/kestrel-singles-4/machines.txt) | stolen | what happened, with no sandbox running |
|---|---|---|
| 88 | 55% | It had about 630 connections until the last seconds, so its workers seem not to have joined |
| 97 | 49% | 587 fences |
| 81 | 48% | 399 fences |
| 75 | 17% | 4 fences |
| the other 71 workers' machines | 21% on one, and less on the rest | No fence, though 45 logged late renewals, which we did not explain |

So **400 workers that are starting lose their leases on half of 8 cores even with no sandboxes**. The sandboxes' weight and their meters, which we had suspected, are not needed for that.
They may still have been making spare cgroups; no profile was taken. The next run should measure stolen time first, and replace such machines or put fewer workers on each.

### Turns to kill

The first run's counters show the order of the collapse. In the three workers' machines that we read, runnable tasks went from about 10 to over 700 at 202 s, and idle time was gone at 203 s.
Three ledgers' machines each gained over 3,000 connections by 204 s, and their retransmissions went from about 200 a second to 19,000 by 205 s, when commits stalled.
A worker whose publish is unanswered asks every replica for its clock, for an extension and to take the publish, so lateness adds calls.

| option | verdict |
|---|---|
| **Each worker books its kills on a clock that its host shares**, at 250 a second for each core, after a first second's worth | Kept. By arithmetic, the last of 26,700 on 8 cores waits 12 s. A worker's exits stay together, so they need few messages, and a stopped worker holds nothing |
| A bound on the host's deaths in flight | Not built. Every worker would publish and ship a trickle for the whole cancellation |
| No kills while renewals are late, or fewer requests for extensions | Not built. Both would change what a small cluster does under faults |
| A lower weight for sandboxes | Not built. [A starved host](starved-host.md) needs the larger one |

The turns have unit tests only. **Neither they nor the slower redials have been shown to save a sandbox**, and neither helps a host whose CPU is stolen under load.
