# Pausing a sandbox and a run

A trainer dies with commands in flight. Its run is paused for longer than keys are kept, and another trainer goes on with only the run's name. [The freezer](freezing.md) was there already.

## How workers learn of a run's pause

These were weighed on paper.

| option | |
|---|---|
| A scheduler lists the run, and pauses each sandbox | It misses a racing create, and nothing remembers the pause. |
| One more kind of cancellation | Those are events. A worker that joins later never hears of them, and they expire with the keys. |
| **Each ledger keeps the list of paused runs, with a version** | A worker with an older version gets the whole list with its renewal, so missed and reordered answers need no care. A create pays one look at an empty map. The list must stay small: 512 runs are 4 KiB. |

## Order

A kill is only ever repeated, but a pause is undone, so `KillRun`'s dating is not enough. With a test-and-set in each cell, a pause and a resume that race can each win one cell, retry, and both succeed with the cells at odds.
So a scheduler reads every cell first, and takes an order above all that it saw, or the order that its key has anywhere. The highest order holds.
The wall clock is a floor, which only matters when `partial` has left a cell out.

Keys do not cover a call that was given up on before it reached any scheduler. A `CallID` does, but a run has no sessions. So the next call names such keys, for sandboxes too.

## What a paused sandbox answers

| option | |
|---|---|
| Wait at the worker | A call would hang for days, with no bound on their number. |
| 409 | Clients take that for a sandbox that has ended, and an adapter could score it. |
| **429** | Nothing was started, the key stays free, and clients retry by themselves. |

## Room

Only CPU is given back. Memory in swap could be too, but then a resume could find no memory on the one worker that has its processes.
A run's resume that does not fit counts as reserved at once, so that small creates cannot starve it. A single resume that is refused holds nothing, as a create's refusal does not.

## Swap

| option | |
|---|---|
| Reclaim the whole cgroup, as the evictor does | It drops cached files that neighbours share. After the resume, commands that are scored would wait for swap, and what stayed there would not count against the limit. |
| **`process_madvise`: page out the anonymous mappings, and read them back before the thaw** | Nothing is left to explain after the resume. |

We first thought that paging out frees the memory. With a swap file in the guest of `make test-cgroup-v2`, the test for that failed after 120 s: a written page stays in the swap cache.
Asking the cgroup to reclaim just that many bytes frees it. Swap under cgroup v1, zram, and swap at any scale are untested.

## Cost

By `python -m benchmarks.pauses` in `sdk/python`, on a shared machine with a load average of 100 to 250.

| | pause | resume |
|---|---|---|
| one sandbox, 20 times in a row (median of both) | 0.25 s | 0.25 s |
| a run of 2,000 on 6 workers and 12 cores | 1.7, 1.9 and 2.1 s | 1.5, 1.3 and 1.2 s |
| a run of 5,000 on 16 workers and 12 cores | 8.4, 2.2 and 6.5 s | 8.1, 16.4 and 2.8 s |
| a worker's CPU for each of 320 sandboxes | 1.4 to 1.7 ms | 0.5 to 1.1 ms |

Up to a second of a run's time is the wait for each worker's next publish. One sandbox's time is the wait for its status to agree, since a worker publishes four times a second at most.

Three runs of 10,000 on a quiet machine were cut off after 80 s, start and kill included, and their output was lost. [Later ones](launch-figures.md#pauses) ran to their ends.
Each freeze and thaw takes the host's one lock on cgroups, and other tests were making cgroups beside the run of 5,000. That may be why its times vary so, but nothing was profiled.
If it is the lock, one parent freezer for each run on a worker would make a resume one write under cgroup v1.

## Mistakes

- The stall meter went on looking during a pause. When the timeouts' clocks jumped at the resume, it called the program starved.
- Under cgroup v2, a worker that died left its berths frozen, and the next would have used them. Snapshots had that too, for a few milliseconds each.
- Every paused sandbox was looked at 11 times for processes that came late, at about 1 ms in all. Only a command can matter, so only a sandbox that has one is looked at.
