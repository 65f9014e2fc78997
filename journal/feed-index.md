# The feed's index lives in the store, and names every result

## The problems

Three faults had one cause: a feed entry was only "these bytes of that segment", kept in the ledger for a day.

| seen at `987c312` | why |
|---|---|
| One flipped byte left 10 of 200 results readable, and a "retryable" 503 for ever. | Nothing knew whose results an extent held, so there was nobody to report lost, and nothing could be skipped. |
| A replica would hold 11.5 GB after a day with 100 runs at once, and 25 GB with a run for each 1,000 jobs (extrapolated from a million results). | With many runs, nearly every result is an entry of its own, and every run has a row. |
| Three viewers of the live page fenced a cell that held a million runs. | `ListRuns` sorted and copied every row, under the lock that applies the log. |

To report a *missing* segment's results, their IDs must be kept somewhere else. That makes the index larger, not smaller.

## The choice

A cell has one feed for all its runs, and each result or loss takes one position in it. The ledger keeps the **tail**, at 40 bytes a result,
with its ID and length. When that has 262,144 results (four minutes of a full cell), or is older than the key retention, a collector
writes it to the store as a **volume**: sorted by a 32-bit fingerprint of the run, in chunks of 32 KB, in two copies. The ledger then keeps only
the fingerprints and each chunk's last key. So it can still say "nothing for that run" without the store, and otherwise names the one chunk to read.

A run's row is no longer needed to read its feed, so only 100,000 idle ones are kept, for their counts. Names are in a B-tree, and `ListRuns` has pages.

| option | a replica after a day | why not |
|---|---|---|
| Entries in the ledger, as messages (`987c312`) | 11.5 to 25 GB | |
| The same, packed into varints (on paper) | 0.55 GB, and 1 GB with the IDs | Over the bound before the 21 million rows of runs |
| An index inside each segment, and a Bloom filter for each in the ledger (on paper) | 0.2 GB | A missing segment takes its IDs with it. A new run's first read would test 430,000 filters, and 1% of them would send it to the store. |
| **Volumes** (`cf08d41`) | below | |

Only the first and last were built.

## Figures

`go test ./internal/ledger/state -run '^$' -bench ADay -benchtime 1x`, at `cf08d41`, once each: the real state machine and volume format in virtual time,
with no log, sockets or sandboxes. It gives one cell of 24 its 1,045 results a second for 25 hours, 94 million in all. Live heap includes 15 minutes of records;
a process takes up to twice that, for the garbage collector.

| runs | heap after 1 h | 12 h | 25 h | checkpoint | a new run's first read |
|---|---|---|---|---|---|
| 1,000 at once | 74 MB | 122 MB | **164 MB** | 82 MB | 12 µs |
| a new one for every 100 jobs of the fleet, so 21 million a day in each cell | 219 MB | 333 MB | **447 MB** | 226 MB | 128 µs |

With a million runs made in a minute, three viewers of the live page now lose no sandbox, and no other read of the ledger took over 0.3 s (simulated, three cores, once).
Each replica then held 1.4 GB, since all those runs still had their records.

What grows in the first row is the list of segments, at about 200 bytes each.

## Damage

- A reader finds each record by the lengths in the index, and checks its checksum and its ID. So a bad length hides nothing after it.
- It asks every collector before it gives a result up, since the writer may have it in memory. Giving up changes only the sandbox's status: a repaired store is read again.
- **Missing is believed only from a store that is seen to be up.** The collector reads (or else writes) the probe in the cell's folder, and asks again.
  In S3 an object is short only by its declared length; a body that breaks off is an outage.
- An I/O error is still an outage. It may be a disk that is going away, and a wrong `result_lost` cannot be taken back from a reader that has moved on.
- If both copies of a chunk are spoiled, its IDs are unknown. The reader gets 410 with a cursor past the gap, rather than a silent skip or a 503.
  The segments could be searched for them, and are not.

## Cursors

Each lane carries 32 bits of its cell's UID. A position past the head is refused only after a linearizable read, since a replica may just be behind.
Position 0 used to mean "whatever is kept", so a reader that began on an empty cell could skip silently; with an origin it is a position like any other.

The 410 for a reader that kept up came from lanes that stood aside for a page and so never moved. Now every page moves every lane that it has word of.
The price of dropping the runs' rows: a cursor left unused for longer than the result retention gets 410 even if nothing of its own run has expired.

## Wrong guesses

- That a refusal could carry the cell's head as its position. The simulation reads from replicas that are behind, and 87 of its 300 seeds then read a result twice.

## Still weak

- A cell that an operator restarts from one old disk (`accept-loss`) keeps its UID. A cursor from the lost stretch is refused only until the feed has grown past it again.
- Losses older than the tail cannot be read while the store is down.
- The live page shows the busiest of the first 1,000 runs by name, and says so.
