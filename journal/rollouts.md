# The rollouts workload and its oracle

**The problem.** Every figure so far was for sleepers that have no image. Separate demonstrations of density, lazy images and forks could each pass while a real run is ruined,
and `lost` would be a free way out of any hard case. So one workload has every clause, and was written by someone who built none of those features, before snapshots or eviction existed.

| option | |
|---|---|
| New fields in the bench's workloads | The bench is open-loop, and its checker judges single sandboxes. A rollout is a closed loop of three sandboxes and two snapshots. |
| A trainer in Python, over the SDK | It is what labs use. But 768 commands a second and a bound of 20 ms would measure the interpreter. |
| **A trainer in Go that writes a record, and a pure oracle** | Chosen. The oracle can be frozen while the trainer gains tenants and many machines. It borrows the bench's cluster and faults. |

## Where the terms needed a reading

- The fixed command is fixed in CPU time, and not in instructions. So it shows waiting, but not a slower core.
- A fork's time counts from the call for its snapshot, which is the stricter reading.
- On one machine, "that machine" is the same worker.
- "Each byte once" is judged by the store's size against the compressed layers, with half again for indexes and smaller blocks. At first it was against the uncompressed ones, which a store that compresses could pass with two copies of each.
- Forks that had not answered when their trainer was killed are left out of the record. Those that had must be found again.
- Rollouts that are being graded when the trainer is killed are finished by the observer.
- The new trainer finds its sandboxes by the run's name, but takes their requests from the observer, to send their keys again.

## Each gate can fail

`TestEachFlawFailsItsGateAndNoOther` spoils a flawless record in 32 ways, which cover all 25 gates.

Three builds that were wrong on purpose then ran `testdata/small.json`, with seed 5. They are on the branch `tried/wrong-builds`. The machine was overloaded.

| build | gates that failed |
|---|---|
| sound | `density.slowdown` (5.6) and `commands.added` (146 ms), for want of CPU |
| fetches whole images, stops 2.5 s for a snapshot, and delays commands by 0.3 s | `images.fetched-over-read` (5.2, against 0.7), `forks.stop`, `forks.same-worker`, `commands.added` |
| ignores keys, empties the feed's pages, and leaves a file out of snapshots | `faults.keys-changed`, `faults.results-changed`, `verdicts.wrong`, and three on time |
| evicts a third of rollouts, loses a third, and kills a third | `cold.answered`, `commands.errors`, `faults.lost-on-live-machines`, `verdicts.missing`, all three on evictions, and `images.fetched-over-read` |

That is 14 gates. The other 11 have failed for a flaw only in a spoiled record: both on density, the store's size, forks on other workers, faults not done, and those on the pause and on tenants.

## The first pause

The trainer's code for a pause first ran with 48 live, a pause of 12 s, commands' timeouts of 8 s and a retention of 10 s, on an overloaded machine with no swap.
Every clock stopped within 0.8 s, the new trainer had every answer 1.4 s after the resume, every command that spanned the pause said so, and no verdict was wrong or missing.

The oracle did not change. The trainer did, in two ways. Its successor waited for the old graders, which could take twice their timeout of the 30 s allowed.
And in a small run the pause often found no rollout acting, so it now waits for one.

## The first run of every clause, at an eighth of one machine's share

Seed 31, at `9329e9e5`, for the full 600 s. It had 48 live, 32 in the cold launch, 8 images of a tenth of their size, and peaks of 1 GiB. Other clusters kept the load average near 120, so its times say little. **It failed 11 of 25 gates.**

| | |
|---|---|
| held | No verdict of 120 was wrong or missing, and none was evicted. No key or result changed, and nothing was lost on a live machine, through an added cell, the store's absence, the pause and a zone's loss. |
| | The store had 1.05 times the layers. A snapshot stopped its sandbox for 0.57 s. Clocks stopped 0.7 s after the pause, and answers came 1.1 s after the resume. The second tenant got 0.49. |
| too slow, at the p99 | The fixed command took 2.5 times as long, the cold launch 12.3 s and a fork 13.3 s. A command added 442 ms. |
| not measured | The baseline was not run. No fork went to another worker, and no command spanned the pause. The host has no swap, so that gate passed unexamined. |
| not done | The upgrade. |
| the trainer's fault | With a partition among the faults, each worker has a network namespace, and its metrics listen on that one's loopback. All 32 errors were for that, and the bytes fetched are unknown. |

The run took about 25 GB of disk, which was not broken down. At that rate one machine's share needs about 200 GB, and not the 100 that was planned.
