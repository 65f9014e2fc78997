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

## A pending snapshot waited for the store

A worker sends at most 256 MiB a second to others, and refuses reads beyond that. A refused read went on to the collectors, which looked in the store for a layer that it did not yet have.
So a fetch from a healthy worker waited for a busy or hung store, and outlasted the 8 s. Before it, the question whether the store has the layer took a second for each collector.

Two groups forked from 100 MB on three workers, on four cores, while the store hung for 30 s. Each run has four fetches. The builds ran in turn.

| | each fetch, s | a fork beside its parent, p99 | a fork elsewhere, p99 |
|---|---|---|---|
| before, three runs | 13 to 31; 13 to 29; 3 to 34 | 10.8, 9.7, 35.6 | none got there; none; 42.8 |
| a read waits for a busy maker, one run | 3.5 to 3.7 | 0.4 | 5.2 |
| **and a layer of up to 256 MiB has one second for the question**, two runs | 1.7 to 2.2; 2.5 to 3.0 | 0.3, 0.6 | 3.4, 5.8 |

A layer that the store is known to have still goes to the collectors at once. The price of the second change is that one hung collector can make a worker fetch a small stored layer whole.
Having the maker queue reads was not built: a dozen groups would queue for longer than a read's timeout. This has not been run on real workers, so its part in their 20 s is not known.
