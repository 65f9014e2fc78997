# A slow collector is waited for

**The problem.** At the full size, one cell's collectors and store shared a machine that lost 70% of its CPU. They stored 2 to 8 MB/s in place of 20, and results were read 27 s late at the p99.
Our first guess was that refused shipments were sent again. The machine's counters said otherwise: it *sent* 43 MB/s while it stored 2. Readers were fetching the same bytes several times.

We reproduced that with 20 simulated workers, 8 MB/s of results in 40 runs, and the collectors' link limited to 3.6 MB/s for 24 s. Each row is one run, and includes those above it.

| | MB/s that readers got, late in the fault |
|---|---|
| before | 0.2 to 1.2 |
| A read waits three times as long as that collector's recent answers, and for as long as its bytes move | 0 to 2 |
| **A cell's part of a page is cut to what it loads in 3 s** | 3.2 to 3.5 |

Before, a scheduler gave up on a collector's memory after 1 s, read the same bytes from it again, and after another second from the other collector too. Mending that alone gained little.
The backlog made pages larger until clients gave up on them after 10 s, and so all of the link carried pages that nobody took.

Two more changes came from reading, and have no figure of their own. A request whose page has ended is not sent. And while one read probes a slow cell, other pages do not load its bytes only to drop them.

## The window

A collector halves its window of writes when a commit takes a second, to spare the ledger's disks. It timed the commit itself, so its own want of CPU or a full link counted too. Two collectors at the least window, with a second for each commit, store the 2 MB/s that was seen.
The ledger now says how long the commit took there. The small case did not show this cause, since its commits stayed quick, so it is inferred.

## A frozen collector

Each page with one of its results waited 1 s for its memory, and 1 s more before another collector was asked. A scheduler now remembers that it is silent, and waits once.
Its workers still wait 3 s before they ship elsewhere. A shorter time would have them send their batches twice to a collector that is only slow, and results are promised within 5 s.
