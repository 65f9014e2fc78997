# A stall costs only as long as it lasts

## The problem

At `9eea766`, single creates collapsed at full width. Stopping a third of the witnesses for one second kept the cluster down long afterwards, and with
three hedges switched off it did not. Offers were hedged, hedges distrusted hosts, distrust dialled new workers, clients probed, and a create that was shed
was looked up at the very witnesses that were behind. So the create path was written again on one rule: **when things slow down, the work for each create must not grow.**

Figures marked *model* come from [package traffic](../internal/lab/simulation/traffic). It now runs the real claimants and relays, limits each machine's packets,
sends dropped ones again, and takes processes off their CPUs. Its clients are arithmetic: they neither probe nor sort their keys by cell, which is the harder case.
The scenario `wide` is a sixth of the customer's launch, in which the witnesses' machines use half of their packets.

**The model shows the collapse** (`423e65f`). After one second without a third of the witnesses, a create took 16-23 messages where 7.8 is usual, 42% were accepted, and
it had not recovered nine seconds later. Six of the seven other stalls did the same. Even one paused host of ten was enough.

## What is there now

| | in place of |
|---|---|
| **One throttle** (`async/retry`): a tenth of a token for each success, a small reserve, and savings that fade in a second | placement's budget, the client's bound on failovers, and unthrottled hedges of relays and ledgers |
| **One test for a hedge**, as in TCP's RACK: a later call to another peer has been answered quickly | three kinds of patience, and the client's lookouts |
| **A worker says that it has the offer** if its witnesses are slow. `Place` is a stream | the ping of the ledger before a hedge, and the worker's wait for stragglers |
| **`first_attempt`**: such a create is refused with no look-up. The others share one look-up for each cell | looking up everything that was shed |
| **Five named states**, changed in one function (`dispatch/create.go`) | eight booleans |
| **One loop** for the client's retries | two |

A worker has about one create a second, so it has nothing to compare a slow relay with. It gets a reserve of two tokens, one request looks for a better seat while the others wait,
and every seat is dialled ahead. The second hedge waits half a second, since two slow seats are most often three.

Two things take no token. Offering again after "it is full" is caused by a stale view and not by slowness, and it is bounded at eight workers.
And a client's retry that succeeds gets its token back: without that, ten thousand calls that waited out an outage would need an hour.

## The rivals

Model, one seed, at `46807f7` (`SWARMBOX_RIVAL`; removed in `f87fc77`). Each row changes one thing.

| | one host of ten is silent for 5 s: p99 | a third of the witnesses stop for 1 s: p99 | every host stops for 1 s: messages a create in the next three seconds; p99 in the third |
|---|---|---|---|
| `9eea766` | 60 ms | 3.9 s, and 42% accepted | 30, 19, 17; 8.2 s |
| no hedges at all | **4.2 s** | **1.05 s** | 11.2, 7.9, 7.7; 19 ms |
| hedges with no throttle | 23 ms | 106 ms | 15.4, 10.9, 10.4; **937 ms** |
| the throttle, with no test of who is slow | 23 ms | 106 ms | 16.0, 11.0, 10.2; **697 ms** |
| no word from a waiting worker | 23 ms | 107 ms | 14.4, 10.5, 9.3; 317 ms |
| **all three** | 23 ms | 106 ms | 14.8, 10.3, 9.0; 300 ms |

No hedges recover soonest from a stall of everything, and cost the most when one peer dies. No single part brings the collapse back, because the largest cure is in every row but the first:
nothing is shed during a stall, so nothing is looked up. The worker's word earns little here. It stays because it removes the ping, and because without it a slow witness is blamed on a host.
Dialling every seat ahead and a smaller reserve then took the last row to 13.8, 9.5, 8.0 and 68 ms.

We tried the plainest overload control first. Starts a second and the p99 to accepted:

| | 30,000 singles a second on a machine that does 7,000 | 30 schedulers and 30 cells, flooded | witnesses take 250 ms, and the load is within reach |
|---|---|---|---|
| no window | 4% accepted; 6.8 s | 4,290; 3.7 s | all accepted |
| a fixed window of 96 | 6,835; 78 ms | 5,286; 734 ms | **51% accepted** |
| a fixed window of 512 | 7,107; **389 ms** | 4,314; **3.5 s** | all accepted |
| **a window by Little's law, only in a surge** | 7,303; 111 ms | 5,312; 813 ms | all accepted |

A fixed window is as good in a flood, and far plainer. But no size serves both columns, since a window cannot tell slow from busy. So `dispatch/load.go` stays, and it is the least plain part of the path.

## Callers' own keys

A non-author found that we had made the flood tests easier, by marking every create as a first attempt. A client marks only the keys that it makes. The model now marks none.
At first (`6d3bbdd`) each shed look-up took a token, and a create that found none got 503. The third and fourth rows were edits that were never committed. Model, one seed; starts a second:

| | 50,000 a second by 100 | 30,000 singles | a wide fleet: p99 to accepted |
|---|---|---|---|
| first attempts | 10,511 | 7,395 | 0.8 s |
| own keys, and a token for each look-up | 6,073 | 4,096, and 5.7% got 503 | |
| one look-up at a time for each cell, with a token | 6,166 | 4,432 | **13 s**, as the 503s came back |
| the same with no token | 6,166 | 4,432 | under 1 s |
| **the same, with a key priced as the tests' limits assume** | 9,600 | 6,429 | under 1 s |

So sharing is the bound, and the token went. The stall tests pass without it. The last two rows are one system: the older model charged 5 µs for a key that is looked up,
and the newer had charged that at both ends of every message, 60 µs in all. The tests keep the older price, for which their limits were set. **The real price has not been measured**, and no flood of own keys has been run on real processes since.

## On real processes

Simulated sandboxes, `6d3bbdd`, through the checker. [benchmarks.md](../docs/benchmarks.md) has the machines.

- **`kestrel-stalls.json` passed twice of two**, on 62 machines. No create was refused or lost, at 1.002 attempts each. A second after each stall the p99 was back under 160 ms. With no fault, clients spent a token on one create in a thousand.
- **`flood.json` passed** on a cluster for which it is five times too much: 12,477 started a second, and a p99 of 164 ms to accepted and 114 to refused. That cluster holds about 12,000 a second at a p99 of 200-340 ms, and 19,000 at one second.
- **The same flood in batches of 100 missed**: 8,319 a second, and 372 ms. It broke no promise. We believe that whole offers of 64 land on single workers, whose machine has no CPU to spare.
- *slow-not-busy* and *workers-late-creates-go-on* pass with real sandboxes, and are in `make test`.

## Wrong guesses

- That a budget would do for workers. With one create a second, a reserve of even one token is a hedge for every create in the first second. What mattered was that the hedge needs no dial.
- That each request could hedge for itself. *witnesses-two* failed: two requests spent both tokens on the second seat, and none was left for the third.
- That singles should always wait for company. In a lane of 14 a second it saved 6% of the offers and added a third to the latency. Waiting only in a lane that had lately placed many lost the batching of what piles up in a stall.
- That a rate which the fleet has taken is one that it can keep. A flood in batches was taken whole for ten seconds, until its sandboxes began to exit, and was then answered in 12 s. So what is out is now also bounded while the load is rising.
- That a cold fleet is quick. Its first second was taken for a flood, and 12% of it refused.
- That four seconds bound a create. With the workers' packets 950 ms late it has five such hops, and no answer could ever arrive. The bound is now six.

## What the third independent check found

**Refused creates starved every other retry** (mended in `794df97`). On a full fleet they took each of the Go client's tokens as it came. A keyed command that met one 503 made no second attempt, and failed after 30 s with its sandbox alive.
The Python SDK had the same fault in another form: its line for tokens is fair, so one retry waited behind all 200 refused creates of a test, for 20 s. Our wrong guess was that callers who share a budget each get some of it.

Now a refused create takes a token in Go only if that leaves half of the reserve. In Python, refused creates and runs' batches share one place in the line. Neither budget is larger.
We did not build two other mends. A second bucket would either double the budget or keep creates' successes from paying for other calls. A free last attempt doubles the work of every call in an outage, and comes 30 s late.
The cost in Go is that refused creates get no retry while other failing calls use every token. The checker's plan that had shown the fault (real processes, one machine, the same seed) then had no such failure, in one run of 429 commands.

**A scheduler that was cut off from the workers kept its clients.** With one of three cut off for 4.85 s, 55-74% of each second's creates started in time. The next section has the mend.

## Cuts that leave nodes half connected

**A scheduler is cut off from the workers, and not from its clients.** Neither side can tell this alone. To the scheduler it looks like a stall of every worker, and to a client like one slow cell.

| option | verdict |
|---|---|
| The scheduler answers 503 once no worker responds | Not built. It would shed during a stall, and not shedding then was the largest cure above. |
| It fails its probe | Not built. In a stall of every worker all would fail theirs, while reads still showed that others were quick. |
| The client hedges a create that later ones have overtaken elsewhere | Not built. Each cell's creates go to its own schedulers, so a stall of a third of the witnesses would double their creates. |
| **Both must agree** | The client asks only when a create that it sent 250 ms later has been accepted. The scheduler says whether any worker has responded in the last 100 ms of offers. |

In a stall of all the workers nothing later is accepted, so nothing is even asked. In a stall of witnesses the workers still respond. It reuses the probe, its throttle and the failover.
Only creates can show that a cut has ended, so a scheduler forgets its silence after a second without offers. Its clients then come back, and a few creates wait another 250 ms.

*scheduler-cut-from-workers* is new: real sandboxes, 40 creates a second, on one machine. Its worst second had 63% at `815af5a`, in one run, and 100% at `fb24da2`, in 16 runs of 16 with different seeds.

Between those, 1 run in 10 failed, and others came close. **We had assumed that a cut-off scheduler holds its creates.** It does for 3 s. Then its connections are dead, each offer fails at once, and it runs out of workers to try.
Its look-up waited for the cut to end, and it then said that the fleet was full. A create that no worker has refused now gets 503. The first version of that missed the case with no token for a second offer.

**All of a cell's workers are cut off from its ledger.** They went quiet a second apart, so the ledger gave the first quiet witness's seat to a worker that was just as silent. The new panel could not settle, and
creates stopped until the cut ended. It is the same rule again: one silent peer is replaced only while others are heard. Seats now stay while nobody has renewed for 1.5 s, and for 1.5 s afterwards.

**Some workers are cut off from their witnesses.** They acknowledge offers, so a create waits 2 s for them. This is [not mended](../docs/limits.md#10-single-failures). Model, one seed: messages for a create, and the p99, in the two seconds after the stall.

| a worker that has acknowledged is hedged | every witness stalls for 1 s | for 2 s |
|---|---|---|
| **after 2 s** | 11.3, 8.3; 801, 94 ms | 13.3, 9.8; 1,657, 323 ms |
| after 0.5 s (an edit that was never committed) | 12.3, 8.7; 935, 108 ms | 13.8, 10.7; 1,685, 695 ms |
| once later offers have been decided quickly for 0.4 s (`9d77d4f`, removed in the next commit) | 11.4, 8.3; 802, 97 ms | 13.2, 9.9; 1,603, 317 ms, **and 2 creates of 92,905 refused** |

The second row is the old mistake on a small scale. The third costs next to nothing, but it failed the stall test, in 1 of 12 runs of these two stalls where the present code failed in none. We did not find out why.
It was one more mechanism on the path that had collapsed, for a fault that costs only time, and no hours were left to try it at full width. It was not run against the cut itself.

## What it does not do

- **The path is no shorter.** The aim was two thirds of its lines and half of its constants. The same files had 4,033 lines and 78 constants, and have about 4,400 and 54, of which images and identities added about 400 and 6.
- **A host's admission sees late starts, but not a backlog of exits.** With the witnesses on other machines, a flood put one starved host seconds into debt, and statuses were over 5 s behind. Simulated starts cost nothing, so real ones may hide this. The bound on a rising load was halved afterwards, and that layout was not run again.
- A load that creeps up is taken for slowness, and is refused only once creates take a second.
- A worker that falls silent after it has said that it has an offer costs that create 2 s.
