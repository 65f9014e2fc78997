# A reader that is behind gets its pages in a stream

All real: virtual machines on a tunnelled network, real sandboxes, and SeaweedFS with fsync on.

## The problem

At half the customer's size, results were still unread two minutes after the store came back, where 60 s is promised
(run 25 of [these](benchmarks/many-machines.md)). We blamed the store, whose busiest machines had no CPU left.

That run's own report says otherwise. The store's CPU was nearly back to normal after 70 s, with 200,000 results unread, and the last
50,000 came at under 6,000 a second from machines that were idle. So we ran one cell's share, [catch-up.json](../workloads/catch-up.json), and watched
the ledger's count of unstored results beside the readers' count of unread ones. **Everything was stored in 23 s, and read in 70.**

A page is fetched from a collector, then sent to the reader, and only then is the next asked for. Each of the two links is idle while the
other works. Links of 80 to 100 MB/s gave all readers together 33, of which 19 went on new results. At half size, six of the twelve cells had a single reader
for the largest run.

## What was compared

One cell on three machines: 4 cores for the store, collectors and ledgers, 8 for the schedulers and 400 workers, and 8 for the readers and 400 more.
It has 960 results a second, two thirds of them in one run, and one reader for each run (`--readers 1`). The store is away for 72 s.
The builds took turns, and every run is here. The figures are the load generator's; the checker did not judge these runs.

| option | all read after, s | read meanwhile, MB/s | commit |
|---|---|---|---|
| A page for each call | 70, 68, 65 | 33, 33, 35 | `2cc0253` |
| The scheduler keeps the next page ready for a reader that came back to it | 46, 55, 50 | 48, 42, 44 | added in `a1c387f`, removed in `ee7a3c6` |
| **A stream of pages** | 33, 47, 47 | 61, 49, 48 | `4af2b20` |
| The stream, starting all of a page's fetches at once | 46 | 49 | one line, not kept |

The load ends 48 s after the store is back, which flatters any time longer than that. Storing took 18 to 33 s in every run.

Keeping a page ready needs no new call. But it is a cache with an expiry, and it helps only a reader that stays with one scheduler, which
our own clients do not. The stream is a loop: gRPC's `Send` returns before its page has arrived, so the next is fetched meanwhile.
It ends at the first small page, so a reader that keeps up gets one page for each call, as before.

## What it costs

- A reader that pauses holds about three pages in its scheduler, not one. The [final check](final-check.md) stopped 60 of them and saw 2.4 GB,
  so since `88f3b03` only 8 streams on a scheduler go past their first page.
- Nothing that shows on one machine: see [one-host.md](benchmarks/one-host.md#on-the-later-code).
- HTTP and the Python SDK still take a page for each call. They catch up as fast only with more partitions.

## Wrong guesses

- That SeaweedFS reads a whole object to serve a range. A range of 140 KB costs it 170 µs for each result, and one of 1.6 MB costs 70 (a busy 32-core machine).
- That we make its writes dear. They cost 320 to 350 µs for each result at any size from 2 to 10 MB, and 42% of that is its own MD5.
- That starting a page with one fetch (`8e7f8ea`) was to blame. The last row shows no gain from undoing it.

## What is left

The half size has **not** been run again. The margin here is 13 s, and a machine that is a quarter slower would use it up.
One that holds a cell's store, collectors and ledgers stores 80 to 120 MB/s, and then has no CPU left for its readers. Of two earlier trials with a third more
load and a page for each call, one took 55 s for that reason alone. The other took 82 s, with its readers on a machine that lost half its time to its host.
