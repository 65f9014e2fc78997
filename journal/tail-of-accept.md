# The tail of accept, on machines that stall

**The problem.** [The second full-size run](where-the-time-goes.md#the-second-run-at-c4bde29f) held every promise, and failed on its p99 to accepted: 166 ms, against 100.
3.0% of creates took over 100 ms, and 1% may. Every hedge that we had began after 50 ms plus three times the usual time. On those machines that is 85 to 145 ms, so none could help.

## Four cells were slow, and not from theft alone

Four cells had 61% of the slow creates, and the other twenty had 1.4% over 100 ms. We read each machine's counters and bare round trips again.

| a machine of two ledger nodes and two witnesses | packets in a second, in the launch | stolen then | its bare round trips, p99 | its two cells' creates over 100 ms |
|---|---|---|---|---|
| 56: two leaders, one relay | 7,900 | 36% | 133 ms | 21% and 12% |
| 62: two relays, and by its packets two leaders | 8,700 | 2% | 109 ms | 6% and 6% |
| 66, 82 and 89: as many packets | 8,400 to 8,700 | 0 to 5% | 17 to 45 ms | 0.6 to 2.2% |
| 84 and 87: no leader, no relay | 1,200 to 1,500 | 45% | 34 and 49 ms | 0.8 to 2.4% |

A leader takes 3,000 packets a second, through a tunnel that runs on its machine's cores. With two, a machine has little to spare, and two of five such machines fell behind.
A cell's fast path needs every witness and its slow path needs the leader, so that machine stalled both. [The new layout](../workloads/layouts/kestrel-singles-apart.json) gives witnesses machines of their own. It has run [with two cells](#two-cells-of-real-machines), and [passed at full size](where-the-time-goes.md#it-passes-at-a9512580).

**Wrong guesses.** That theft was enough to explain it; and that it was lost packets. Nearly all retransmissions were probes for a tail that had only been late.

## A model, and each lever by itself

`simulation/traffic` runs the production placer and claims. We gave its machines stops whose lengths follow a power law (`noise.go`), fitted by arithmetic to about 350,000 bare round trips of that run.
It then had a median of 28 to 30 ms and 1.7 to 2.3% over 100 ms, by its seeds. The run had 31 ms, and 1.4% in its twenty better cells.
Each row is three cells at 5,000 single creates a second, for 20 s, with four seeds that we had not tuned on. Every row meets the same stops.

| | median, ms | p99, ms | over 100 ms | offers of each create | messages for each | keys that the ledger logged |
|---|---|---|---|---|---|---|
| before | 28 | 115 | 1.71% | 1.00 | 2.65 | 4% |
| **the worker asks the three witnesses itself** | 23 | 104 | 1.14% | 1.00 | 2.72 | 9% |
| **a late worker is hedged early** | 28 | 112 | 1.53% | 1.04 | 2.68 | 4% |
| **a stalled scheduler is hedged** | 28 | 102 | 1.07% | 1.08 | 2.97 | 5% |
| all three | 23 | 87 | **0.51%** | 1.11 | 3.03 | 11% |
| a fleet 95% full: before; all three | 32; 24 | 115; 92 | 1.86%; 0.66% | 1.00; 1.13 | 3.69; 5.08 | 5%; 5% |
| 97.7% full, as after 2% have died | 32; 24 | 117; 94 | 1.96%; 0.73% | 1.02; 1.16 | 4.78; 7.14 | 5%; 5% |
| one cell's relay is dead for 8.4 s | 30; 25 | 133; 107 | 3.78%; 1.45% | 1.00; 1.12 | 2.68; 3.12 | 20%; 27% |

The client's rule is [a copy](tried/tail-of-accept-model-client.patch) in these rows, with no bound on its tokens. The other two are the production code.

- **No relay.** [The relay](one-witness-relays.md) was built when nobody upstream could batch. Clients now [sort by cell](sorting-by-cell.md), so a scheduler's offer has about 13 creates, and the relay added a hop and shared almost nothing.
  It was also the one machine that no short wait could get around. Each worker found out for itself that it had died, and a worker has an offer only every 8 s.
- **An early hedge** comes after 10 ms plus one and a half times the usual, if a later offer has been decided. That shows that the witnesses are not to blame.
- **The client** pings a scheduler that has an overdue create and is saying nothing. Only a late ping moves creates, so a stall of the witnesses makes no second candidates.

These were tried on three other seeds, which had 2.10% before. [The patch](tried/tail-of-accept-knobs.patch) has them, and applies to `4e6c201b`.

| option | over 100 ms | why not |
|---|---|---|
| Keep the relay, and leave it after 15 ms plus 1.5 times the usual | 1.82% | No relay gains twice as much, and this would part raced keys at any load |
| The relay's rounds every 1 ms, not 4 | 1.84% | Moot with no relay |
| Ask the ledger 10 ms plus twice the usual after the first vote | 1.94% | It doubles the ledger's share |
| No relay, and the ledger 5 ms after the first vote | 1.28% | The ledger logs 48% of keys, so it is on the creation path again |
| Wait at most 3 ms for company; or not at all | 1.93%; 2.08% | 25% and 150% more messages |
| Distrust the host after an early hedge | 1.72%, against 1.75% | On a fleet of one host it would make every offer a last resort |

No lever is large, because a stop that is twice as long is only eight times rarer and a create crosses six machines. What is left is mostly the client's own machine.

## Real processes

`test/starved/machines_stall.py` stops all nodes of one kind of machine about twice a second, for 15 ms or more. Sandboxes were simulated, on four cores of a machine that others were loading.

| machines that stop | p99 to accepted before, ms | after | p99.9 before | after |
|---|---|---|---|---|
| witnesses' | 158; 84; 63 | 84; 43; 41 | 387; 252; 238 | 132; 72; 63 |
| schedulers' | 81; 62; 46 | 41; **93**; 38 | 180; 168; 77 | 73; 143; 61 |
| workers' | 45 | 23 | 71 | 62 |

The builds ran in turns, 20 s each, with the same seed for each pair. The later one has others' changes too, and its medians were mostly 1 to 2 ms lower. The schedulers' row is hardly above this machine's noise.
An earlier client turned to the stalled scheduler's neighbour, on the same machine, and gave 86 ms against 101, with a worse p99.9. With every kind of machine stopping and no lane busy, that build gave 143 ms against 155.
With eight cells on those four cores both builds were overloaded: 1,277 and 682 ms after, against 1,383 and 636.

## What it costs

Two candidates for one key no longer meet at the relay, so they split the votes more often, and only the ledger settles that. Safety is unchanged: the model's relay was always optional, and the simulation now mixes both kinds of claim.
So only single creates that a scheduler has gathered, four or more, are hurried. A batch that is sent twice would split all of its keys. Nothing is hurried in a surge, on slow links, or once the ledger has been silent for 1.5 s.
With every ledger node frozen for 4 s under 2,400 creates a second, of which 0.9% were raced, 5 creates started over 1 s late, the last after 4.1 s. That bends [an earlier rule](hedging-and-the-ledger.md) for those 1.5 s.

On a full fleet offers are small, so a seat gets about 500 calls a second where only the relay did. Witnesses' machines need CPU to spare for that.

## Machines that die

`destroy` kills a machine's nodes from within `swarmbox bench machine`, so it needs no plan from outside, and its observer's record survives.
A plain kill would be too easy: the kernel closes the connections, and peers know at once. So the bench first copies each node's sockets, and gives them a filter that drops every packet. A rule in the machine's routing would do the same, but outlives a bench that crashes.
Witnesses are dealt so that no ledgers' machine shares two cells with one of theirs. A cell that loses a witness and its leader together decides no key until the election, and one cell of 24 is 4.2% of a second.

## Two cells of real machines

**The question.** The model's stalls are fitted, and the dying run has only been tried on loopback. Do the changes shorten the tail on real machines, and does the dying run hold its promises there, before the full size is spent on it?

25 machines had 98 cores, with each role apart, and 2,499 lean workers at 3,332 creates a second. At 70 s one of 12 workers' machines died in silence, with one of four schedulers' and one of three witnesses'. A ledger leader's died at 90 s.
Lives were 70 s and not 80, since a twelfth of the fleet died and not a fiftieth. Each build ran once, the new one first.

| | stolen, mean | accepted, ms: p50 | p99 | p99.9 | worst | running, ms: p99 | p99.9 | worst | worst second | attempts | cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| [before](runs/two-cells-dying-before.json) | 8.1% | 23 | 82 | 163 | 427 | 95 | 195 | 419 | 99.9% | 1.016 | 24.4 |
| [after](runs/two-cells-dying-after.json) | 7.4% | 18 | 76 | 126 | 618 | 80 | 142 | 588 | 99.7% | 1.024 | 27.8 |

**Both passed**, and lost only the dead workers' sandboxes. Creates on those were settled within 12.7 s. So the layout did most of the work, and one pair of runs cannot tell the rest from noise. The new build used 14% more CPU, which only in part shows in any role's own.

## A stand-in that refuses

In a full test run, a caller that retries no refusals got `unavailable` from a full fleet. The likely cause, which a test reproduces: its scheduler had stalled for a moment, the stand-in refused first, and the first attempt was then cancelled.
The client now waits for that attempt, until its scheduler is found silent.
