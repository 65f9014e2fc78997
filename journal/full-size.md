# The customer's run, on half the machines

**Problem.** The run needed 222 machines, which were never to be had, and a dozen commands on each, of which one mistake voided it.
[benchmarks.md](../docs/benchmarks.md#the-customers-run) has the result, and [many-machines.md](../docs/benchmarks/many-machines.md#the-second-round) every run on the way.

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

## The second run of single creates

`kestrel-singles.json` at `3337d85`, real sandboxes, 105 machines, with the right shared quota. **It failed, it lost sandboxes, and we do not know why.**

Before it, one worker machine's share ran on the same kind of machine: 533 creates a second in calls of 14, to 26,653 live. Its p99 to accepted was 35 ms, its workers took 0.98 of a core, and nothing was lost.
That run failed only because two clocks were over 50 ms apart, so we set the clocks before the large run.

[One load machine's progress](../docs/benchmarks/kestrel-singles-2.txt) is all that we have. **We fetched only that machine's output, expecting a report, and the nodes' logs went with the cluster.** That was our mistake, and it cost the answer. Next time, fetch every machine's `logs`.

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
