# One overload control

At `987c312`, a cluster that was offered more than it could do held calls for 17-23 s and refused none. One that was offered
little refused anyway: a late start cut a host's allowance for up to 20 s. Seventeen mechanisms answered three problems, and only
slow tests on a wall clock reached them.

Figures marked *model* are from [package traffic](../internal/lab/simulation/traffic) (`go test -v`): the real placer, view, desk and
lease, with CPU, messages and starts that take time. Each failure in this journal that a heuristic answered is a seeded scenario
there. It found three of the mistakes below within seconds; it missed the worst, since nobody had written that scenario.
The rest are real processes with simulated sandboxes, unless they say otherwise.

## What is left

| principle | where | in place of |
|---|---|---|
| **Little's law.** Let in as many as were served in the last so long, and they take about that long. | a scheduler's creates for one cell (80 ms); a host's starts (300 ms) | backlogs, `maxBusy`, a worker's own count of starts, the recovering share |
| **Only a standing queue is overload**, as in CoDel. A burst may wait 1 s; after 200 ms of a queue that is still fed, none waits over 40 ms. | `placing/lane.go` | answering 503 |
| **Slow is not busy.** The two above apply only in a surge that has made things slower. | `placing/pressure.go` | |
| **What waits, shares a message**, as in Nagle's rule. | offers, and the look-ups of refused keys | |
| **One budget** for what may be wasted, earned by sandboxes placed. | `placement/budget.go` | the limits on hedges, probes, dials and gambles |
| **One fading distrust** of a worker and its host. A late worker refuses, unless the offer says that it is the last resort. | `placement/trust.go` | shunning, busy hosts |
| **One pause**, for a create that a worker may take in a moment. | `placing/offers.go` | the worker's wait for its undecided candidates |

The hedge, its ping of the ledger, doubt and kept room stay as [they were](placement.md).

A refusal must not hide a key's sandbox, and 503 brings the client straight back. So even a create that is shed is looked up first.
That is affordable only because a lane has one look-up out at a time, for all that has gathered.

Sharing offers turned out to matter more than refusing. Under load the singles of one lane travel together, so the fleet's capacity rises as
its latency does: 30,000 singles a second passed on a quiet 32-core machine before any message had been made cheaper, where
8,000 was the most before. At the customer's width a lane has five creates a second, and gains nothing.

## The rivals

Model, one seed, at `a5dd244` (`SWARMBOX_RIVAL`; removed in `7f14e81`). All share offers. Cells are starts a second, and the p99 to
accepted in ms. The machine does about 11,000 a second in batches, and answering a single call costs it CPU too.

| | 30,000 singles/s | 50,000/s in batches | 30 schedulers, 30 cells | a burst of 0.6 s of work |
|---|---|---|---|---|
| no control | all 80 leases lost | all lost | 7,138; 2,595 | all accepted |
| DAGOR's steps: admit 5% fewer after a slow second, 1% more after a good one | all lost | 7,461; 18,208 | 5,784; 1,211 | 5% refused |
| the window, with CoDel's own schedule of drops | 6,728; 1,106 | 9,707; 1,129 | 4,795; 844 | 0.1% refused |
| the window, and all may wait 1 s | 6,720; 1,111 | 9,694; 1,131 | 5,032; 1,568 | all accepted |
| the window, and none may wait 40 ms | 6,765; 145 | 9,702; 161 | 4,002; 578 | 73% refused |
| a fixed window of 256 | 6,289; 258 | 9,805; 211 | 6,226; 1,041 | all accepted |
| a window by additive increase and multiplicative decrease | 6,756; 189 | 9,774; 213 | 4,052; 582 | all accepted |
| **a window by Little's law** | 6,763; 164 | 9,659; 181 | 4,060; 585 | all accepted |

DAGOR and CoDel both shed a little more each interval, which suits senders that slow down when they lose something. Ours do not.
The last two rows are nearly a tie: Little's law is a little quicker, and serves for a host's starts too, in counters that processes share.
On the wide fleet every looser rule starts more, since a longer wait finds more company. We chose the latency.

## Wrong guesses

- **That latency means load.** The first version landed with the window always on. With the witnesses' disks stalling 100 ms it refused 13% of an
  ordinary load, and with the schedulers' packets 200 ms late, 27%: a window can never grow once the base latency is over its target. The
  fault suite's rates were under the least window, and it took a rehearsal of the hour-long run to see it.
- **That a surge could be told by its rate alone.** Clients took three slow schedulers for silent and sent everything to the fourth. So the gauge
  also keeps the least latency, which a surge cannot raise. Counting quick refusals in it failed 4 seeds of 30.
- That the best rate of the last half minute was a fair measure in a flood. It is set before the exits begin, so the surge came and went, with a p99 of 724-986 ms. Shedding now forgets it.
- That a window of what was lately placed shrinks by itself. If it all travels in one offer, the reply renews it however late. A sandbox
  now counts as placed halfway through its flight.
- That a dial should always be paid for. A lone scheduler at 97% then refused 1% (model), as [once before](placement.md#dials-and-hosts).
- That a host may forget a start after 3 s, in case its worker died. A stalled host then opened again, so live workers renew theirs.
- That the host's passes (`runtime/linux/gate.go`) could go, for 16 starts in flight for each worker. With real sandboxes at 4,000 a second on a quiet
  32-core machine the p99 to running was 81 and 92 ms with them, and 115 and 1,057 without (the last while the hypervisor withheld CPU). They stay.
- That a shorter target would shorten the tail of a flood. On four shared cores, runs of one setting differed by more than 35, 50 and 80 ms did.

## What it does

Single runs unless they say otherwise. "Quiet" is a 32-core virtual machine that ran nothing else; "shared" is some pinned cores of a busy one.

| | machine, commit | result |
|---|---|---|
| 50,000 a second in batches of 100, for 12 s | 6 shared; `f5cb8b7` | 23,900 started a second; p99 415 ms to accepted and 180 to refused; no promise broken; 26 ms again 1 s after. With a second cluster on those cores, 996 and 250 ms |
| 120,000 a second in batches of 100, 15 cells | quiet; `f5cb8b7` | 68,300 started a second, but a p99 of 1.4 s, some 503s, and refusals after it was over |
| the same, in turn with the code before this | 6 shared; `7f14e81`, `987c312` | 23,500 and 29,200 a second, p99 724 and 986 ms; against 20,300 and 15,700, p99 34 and 50 s, and thousands of 503s |
| 42,000 singles a second | quiet; after `67e037f` | 41,500 started, none refused, p99 238 ms |
| `waves.json`: 10,000 at once, of three shapes, to 90% full | quiet; after `67e037f` | all running in 414 ms and then 187 ms. At 45,000 a second the aim is 578 |
| `herd.json --view-delay 1s`, its first 50 s | quiet; `f5cb8b7` | p99 137 ms, none refused |
| the same, whole | 10 shared; `f5cb8b7` | p99 317 ms, with the load itself 155 ms late; none refused, 1.06 attempts |
| all a host's starts stalled for 2.9 s, real sandboxes | 4 shared; after `f34fa2e` | every create of the next second was on time. So it was at `987c312`, at this rate of 300 a second |
| one worker of four stalled, real sandboxes | the same | 20 late starts, all in the first second, and no refusal |
| one host of ten sick | model | it takes no create after the first second, and is first offered 2% of them |
| `swarmbox demo`, real sandboxes | 4 shared; `a5dd244` | the slowest create was accepted in 50 and 52 ms, and running in 53 and 144 |
| the customer's launch, in singles: 300 schedulers, 30,000 workers | model, `-full-size`, 3 minutes | 3.66 million accepted, 2.0 million live, 1.01 attempts each |

## What it does not

- **`workloads/flood.json` fails on one 32-core machine.** A call costs the load and the scheduler about 100 µs each, refused or not, and the load could not
  send over about 42,000 a second beside the cluster. It fell seconds behind, with 21,000-39,000 started a second and next to nothing refused. At first it also collapsed by itself, on
  one context's lock, a timer for each call, and schedulers that it took for silent; `67e037f` mended those. More CPU weight, real-time priority, shorter time slices and
  several senders did not help. With 12 of the CPUs to itself the load did send all 60,000 on time; the cluster then started 19,000 a second on the other 20, with a p99 of 754 ms and
  some 503s. With 8 or 10 the load fell behind again. That was not landed. For the same reason a flood of singles cannot keep 85% of the best rate where the clients share the machine.
- In a real flood the accepted wait 400 ms or more at the p99, not 250. We believe that is processes kept from their CPUs, which the model's one queue for a machine leaves out; hedging twice as soon gained nothing.
- A load within a tenth of the best rate is no surge, so it waits for up to a second or two before any is refused (model: a p99 of 951 ms).
- A wide fleet keeps two creates out in every lane, and its flood is answered in 650 ms (model), not 250.
- A scheduler that is new, or suddenly given far more, while its workers are slow for another reason, takes that for overload. It still
  places 64 creates in each round trip.
- **`workloads/slow-not-busy.json` fails, and `987c312` refused nothing in it.** With a witness paused and the ledgers 250 ms late, creates take 1.5-4 s, which is more than a
  lane's patience: 0.7% and 4.6% of a run were refused with room. Its first two faults alone passed three runs of three, but in one run of the whole the second cost 134 refusals as it began.
- The create path is no shorter. The same files, with their successors, had 2,093 lines and 54 constants, and have 2,324 and 51. Keeping I/O out costs
  an interface and a driver for each core, and sharing offers and telling slow from busy are new.
