# The control plane's share of a create

## The problem

The aim was to halve a simulated single create's 0.90 ms. These runs have 32 workers, 4 schedulers, 2 cells, 10,000 creates a second and results of 20 KB. Unless it says otherwise, they are single runs on 12 cores of a busy machine.

## New pages were a quarter of it

27% of the profile was the kernel clearing pages. On a virtual machine a page that the guest has never used costs a fault in the host. The store's files stayed in the page cache, at 200 MB a second, so they took every page that anyone freed, and everyone was given new ones.
The spool was the next largest: its chunk grew by `append`, which allocates about five times the final size.

Now the store drops an object from the page cache once it is synced, and a result's buffers come from a pool.

| µs of CPU a create | worker | scheduler | ledger | collector | client | sum | page faults' share | p99 to a result, ms |
|---|---|---|---|---|---|---|---|---|
| before | 568 | 161 | 98 | 168 | 151 | 1,146 | 21.7% | 2,296 |
| after | 381 | 163 | 101 | 74 | 140 | 859 | 5.3% | 776 |
| after, another run | 327 | 138 | 88 | 65 | 122 | 740 | | 576 |

The two were not timed apart. In the profiles, writes to files fell from 11.8% to 2.5%, which is the first. Appending to the log fell from 4.7% to under 0.4%, and marking the heap from 6.1% to 2.4%, which are mostly the second.

**That first pair overstates the gain.** Later, when the machine's memory had probably all been used once, the old and the new build ran in turn for 6 s each:

| | worker, µs | collector | all five | p99 to accepted, ms |
|---|---|---|---|---|
| before | 466, 466, 429 | 63, 71, 67 | 888, 889, 839 | 77, **105**, 56 |
| after | 326, 303, 328 | 69, 68, 77 | 744, 698, 769 | 39, 50, 54 |

So the gain to count on is the worker's, a sixth of the whole. Dropping the cache gained a collector nothing there, and may have cost it 4 µs.

## What did not help

The rest is flat: Go's scheduler has 13%, sockets 11% and syncs 3%. Six settings were tried, on the branch `tried/control-pacing`.

| | worker | scheduler | ledger |
|---|---|---|---|
| none | 327 | 138 | 88 |
| a spool syncs 4 times a second | 339 | 158 | 83 |
| a start and an exit do not yield | 308 | 137 | 84 |
| a worker keeps to one thread up to 0.45 of a core | 302 | 135 | 81 |
| 50 read barriers a second, from 200 | 346 | 148 | 85 |
| a witness relays every 8 ms, and offers wait longer for company | 326 | 151 | 96 |
| all together | 317 | 168 | 75 |

No gain is outside the noise, and each costs latency or a starved host's safety, so none was kept. The wrong guess was that more batching would pay.
**The halving is missed.** Client and scheduler spend about 260 µs, mostly in gRPC. A stream that carries many single creates is the next thing to try.

## An idle worker

With 40 idle workers of 4 slots, each used 6.3 ms of CPU a second and woke 134 times. Beside them, 40 of the new build used 2.7 ms and woke 50 times. That was from 4 to 9 s after they joined, which flatters the first change:

- A process kept a thread for each core until it had had 32 messages, which takes an idle worker half a minute. A timer now runs until its plan has shrunk.
- The guard of kernel memory woke ten times a second with no sandbox to watch.
- `sysinfo`, once a second, was 5%. It goes through every block device.

Simulated workers used 1.2 ms, so the rest is mostly the runtime's timers. Memory did not change: 13 MB, of which a simulated worker has 6. Nor did the time to join, most of which is making cgroups.

### Sharing its wake-ups

Eight timers each woke an idle worker by itself. They now fire together (`ctxtime.Beat`), and `/proc/meminfo` is read once a second, not twice. One lean worker of 70 slots, beside an old one, on a busy machine:

| | wakes a second | ms of CPU a second | anonymous memory, MB |
|---|---|---|---|
| before | 39 | 2.6, 2.8 | 14 to 15 for over two minutes, and then 8.9 |
| after | 19 | 1.95 | 7.7 to 9.1 from the start |

**A third is missed, for all three costs.** Half of the CPU that is left measures the host's limits, which each of a host's workers does for itself. One could do it for all, through their shared page.
A worker's process is under a third of the 52 MB that it took at full size. The rest is probably its 70 sets of cgroups, which also take most of the time to join. Those were not changed.

A new profile of simulated single creates was as flat as before. gRPC's handlers and writers had about 9% of it, and the client's calls 9%, so one stream for all creates could not reach 0.45 ms. It was not built.
