# Forks that could borrow much memory are spread

**The problem.** A group's forks went to their parent's worker, and peak together. In [the rollouts](rollouts.md) eight request 256 MiB each and take 3 GiB, on a worker of 30 GiB that has about 13 in use.
They begin to take turns at 24 GiB, which spoils their commands, so a worker can have three of them.

| option | |
|---|---|
| Draw each fork's worker at random, from a longer arc | Needs no state. But of eight forks, four or more share a worker in 74% of groups on three workers, and in 9% on eight. Not built. |
| Deal out a batch in turn | Single creates come through different schedulers, and gain nothing. Not built. |
| Go by the memory that a worker has free now | Groups that come later fill it, and the peak may be minutes away. Not built. |
| **The worker counts a snapshot's forks, and each offer says how many it may have** | Chosen. The policy stays in the scheduler, and an offer with no number is as before. |

The number is how many could borrow two fifths of the worker's memory. Forks whose requests are their limits are never spread.

Spreading is a preference, and ends in three ways:

- When every worker with room has its share, each takes one more. So eight forks on two workers are four and four.
- After six refusals the create goes anywhere. Otherwise a thousand forks would have hundreds of workers fetch the snapshot.
- A worker stops refusing after 8 s. The others may be unable to fetch it, as when no collector is up. It begins again after 8 s with no such offer, so a steady stream of forks is not spread.

**The price** is that three workers fetch a group's set-up and its image, where one did, and that the set-up must be packed at once.

## A fork elsewhere read its set-up one file at a time

Each file of an image costs a round trip to the server of images, and on a small disk one to a collector too. That wait is a stall. On four cores with 40% stolen, graders that read 2,500 files used 1 s of CPU and were stalled for 16 to 26 s.
So each one that failed was `starved`, and a third of the rollouts were graded twice. Spreading would have traded 1% of evictions for that.

A worker now fetches the layers that snapshots have added, up to 256 MiB, and has the kernel read their files, once a fork has lived for 12 s. A fork that ends sooner pays nothing, and the reads stay out of the layer's start-up set.
Reading ahead only when a walk is seen was not built: the grader would still wait while the server catches up.

## On three real workers

One run each, of 600 s, with other changes between them, such as forks that share.

| | together | spread |
|---|---|---|
| rollouts evicted | 5 of 608 | 1 of 755 |
| a fork on its parent's worker that was not sent away | | 0.3 to 0.6 s, or up to 4 on a full worker |
| a fork that was sent away | | 2 to 10 s |

**Spreading costs five forks in eight several seconds.** Another worker needs the snapshot packed, fetched and mounted. When a dozen groups forked at once, that often took over the 8 s.
Those forks then ran on their parent's worker after all, late, which is most of why the gate on forks there read 20 s. Making that path quick is what is left.
