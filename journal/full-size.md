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
