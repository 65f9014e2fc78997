# Placement

A scheduler has a view up to 2 s old, shared with no other scheduler, and must decide three things:
which worker, how much of a call to send it, and what room to leave alone. A wrong guess costs a
round trip. A timid one costs more: an offer is eight messages whether it holds one sandbox or 64.

Figures marked *model* come from `placement/model_test.go`: the real views in simulated time, with
arithmetic for workers and ledgers, one unseeded run each. Its "95% full" varies by a point, which
moves attempts by about 0.02 (by 0.1 at 99%). The rest are real processes with simulated sandboxes;
[the tables](benchmarks/placement.md) have their commands and machines. The rivals are in
6126ae0, behind `scheduler --placement`, and were removed in 8c1fd94.

## Which worker

Attempts per create, and the share accepted where that is under 99%:

| | herd (model) | 95% hold (model) | `uneven.json` (real) | the same, one to an offer |
|---|---|---|---|---|
| the emptiest sixtieth, all their room | 3.25, 27% | 2.60, 84% | 4.02, 60% | |
| the emptiest sixtieth | 3.04, 50% | not run | 2.88, 89% | 2.55, 89% |
| best of 8 | 1.70, 98% | 1.03 | 1.86, 98.7% | 1.76, 98.6% |
| best of 2 | 1.10 | 1.04 | 1.29 | 1.09 |
| random, of those with room | 1.09 | 1.05 | 1.35 | 1.50 (a stall) |
| **weighted by room**, among 8 | 1.10 | 1.04 | 1.21 | 1.11 |

The first row is the herd: the fleet stayed 25% full in the model while it refused 73% of creates.
Best of 8 is already half way there. The last three are close. Weighted won the one real comparison
with batching, and needs 25-40% fewer dials than random in the model. That is a narrow win.

## How much to send it

Offers and attempts per create (model), choosing by weight except in the first row:

| | herd | 95% hold | one scheduler, 97% |
|---|---|---|---|
| a share of the room that falls on refusals (796d162) | 0.70, **1.30** | 0.32, 1.04 | 0.80, **1.36** |
| one sandbox | 1.07, 1.07 | **1.01**, 1.01 | |
| all the room in view | 0.24, **1.45** | 0.17, 1.09 | |
| room less the error's mean and 3 deviations (not landed) | 0.80, **1.16** | 0.36, 1.03 | 0.62, 1.04 |
| room less 6 mean shortfalls (6126ae0) | 0.88, 1.10 | 0.37, 1.04 | 0.47, 1.01 |
| **room less 10 times the shortfall above 0.7** (6a7bc7b) | 0.88, 1.10 | 0.25, 1.08 | 0.19, 1.00 |

No fixed size suits both columns: the herd needs offers of about one, and the hold can take nearly all
the room. Both fleets are equally full. What differs is how wrong the view is, so that is what to measure.

Learning from refusals failed because one of 300 schedulers makes three offers a second, and hears
of trouble only once it is in it. But every reply carries the worker's room, and so the view's error,
long before anything is refused. We expected TCP's estimator (mean and deviation) to suit that. It did
worse than the plain mean of the shortfall, in which room to spare counts as no error.

## A digest that was older than the reply

A reply used to outrank the digest for 500 ms. In a cell of 1,000, workers hold their news back for 1 s,
so a scheduler that had just filled a worker believed again that it was empty. Digests now say how long
that linger is, and a reply stands until a digest must be newer.

## Large sandboxes

Spreading leaves a few free slots on every worker and 32 on none, and no queue can hold a place for a
large one. Packing tightly instead is the herd in reverse, and would cost the uniform case its attempts;
we did not build it. Nor can a scheduler keep room by itself: the others would take it.

So the demand travels with the capacity. A worker publishes the large shapes that it was offered in the
last 30 s, fitted or not, and the digest counts them by power of two. From that each scheduler works out
the same thing: the workers nearest to having room for each class, which smaller shapes then leave alone.
They drain, a large one moves in, and when it exits that worker is again the nearest. How many are kept
follows how many were asked, up to an eighth of the workers and half of the free room. With no large
shapes nothing is published, computed or kept.

| the share of the largest shape accepted | nothing kept | kept |
|---|---|---|
| `mixed.json` at half size (real) | 83% | 98.8% |
| four shapes on three sizes of worker, at 92% (model) | 52% | 98% |
| 64 of 70 slots, one create in 2,000, at 90% (model) | 13% | 100% |
| 85%, 300 schedulers, views 1 s late (model) | 78% | 91% |
| 150% load (model); the smallest shape got 96% and 94% | 11% | 22% |

The fleet is also fuller for it (91% against 85% in the second row). It costs 30-100% more offers, since
the other workers have less room each.

## Dials, and hosts

The pool used to move to any roomier worker. Asking for twice the room halved the dials and cost
nothing (model: 0.10 to 0.05 a create). On an overloaded fleet every crumb in the digest was worth a dial;
now dials that win nothing are limited to 64 a second. Limiting all of them was wrong: a lone scheduler
then refused 2% of creates with room to spare.

A machine of 230 workers that rejoined empty drew so many offers that its starts ran 1 s late, and
then drew the second tries too. A slow or late answer now makes that whole host second choice for 500 ms.

Also tried: sending a refused create to a worker that had just answered with room. It gained 0.01.

## The last slot, held by a loser

On a slower machine, the sixth create on a fleet of six slots got 429. We first blamed the disk, whose
fsyncs took 250 ms there, but 26 runs of that test on a stalling disk passed. Pausing workers at random
for 40-120 ms failed 2 of 16 (real, 32 cores, with the race detector). The fifth create had been hedged,
and was answered as soon as one candidate won. The other still held the last slot when the sixth came.

| option | verdict |
|---|---|
| Answer a create only once its losers have let go | That is waiting for the slow worker, which the hedge is there to avoid. |
| A full worker always waits for its undecided candidates | On an overloaded fleet that slows the refusals, and starts more hedges. |
| Probe more of the workers that look full | The loser may still be there. |
| **A worker says how much room is undecided. With no other room, the scheduler asks it again, and it waits** | Chosen, and the only one built. It counts as a probe, so at most ten a second wait in each cell, for each scheduler. |

Digests count undecided room as free, or one could hide a slot for as long as it is believed. With those
two changes 2 runs of 32 still failed: a worker that had been hedged around and then refused was never
asked again. With that too, 48 of 48 passed.

## Still weak

- The full herd refused one create in 189,000 with six tries, so there are now eight. Its accept p99 of
  238 ms is close to the limit, since a burst there is sent almost one sandbox to an offer.
- A new scheduler has no doubt, so a sudden launch on stale views costs it some refusals first.
- One margin serves all of a scheduler's workers, however unlike they are.
- Draining takes a fraction of a lifetime. A first large sandbox on a busy fleet of long-lived ones is
  refused for that long, and must be retried at least every 30 s. Nothing is evicted.
- Shapes up to the default size are one class, so they do not protect each other.
- In overload, each stale crumb is tried by every scheduler: about two offers for each accepted create.

## Every scheduler began with the same few workers

Real, on 28 machines: 3,750 workers and 38 schedulers. In two runs out of two, an empty fleet refused some creates (5 and 43), all
about one second into the launch, and the first second's p99 to running was as high as 458 ms.

The first guess was cold hosts that were late with their starts, and `0c56369` lets a create go on past three busy workers. That was
not it. A scheduler fills its pool of connections from its first digest, and the schedulers were up before the fleet. So all 38 held
the 21 workers of each cell that had joined first. Those have 1,470 slots, which at 1,667 creates a second are gone in 0.9 s. The pool moves
on only towards workers with twice the room, and nobody had that yet. With 300 schedulers it would have been eight workers a cell.

Waiting for the fleet before dialling would need a scheduler to know how large it will be. So as workers join, each unused connection
is moved to a newcomer with the odds that keep the pool a fair sample (`ca2883e`). The next two launches refused nothing, and
their first second's p99 to running was 46 and 34 ms. The model of placement missed it, because its fleet was there from the start.
