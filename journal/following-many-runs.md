# One poll for each cell, and no waiting when nobody else is coming

## Many runs

At `987c312` each page asked every cell's ledger for itself, with a long poll that ended in a linearizable read, and then asked a collector for each extent.
With 2,000 runs nearly every result is a page and an extent of its own, and each commit woke every poll. `Feed` led a ledger's profile.

| what a page cost | now |
|---|---|
| A goroutine and a poll for each cell | A scheduler has **one poll for each cell** (`Tail`), which carries the fingerprints of the runs that have readers there. A page looks in memory. Only a lane that is behind, or new to the scheduler, asks for itself. |
| A call to a collector for each extent | Small extents share one call at a time to each collector (`Recall`). It answers only from memory, so a slow store holds up no other reader. |
| The reader's own call, about 60 µs even if empty | Past 100 small pages a second, a scheduler holds each until its run's **beat**, every 0.75 s. Empty pages likewise. |

The poll is a plain call that repeats its filter, and not a stream with a subscription. So a ledger keeps nothing for it, and it fails over as every other call does.
Sending every entry to every scheduler would be simpler still, but is 7.5 million entries a second at full width; it was not built.

An empty page still means that every cell had no more at some time after the call began. A poll begins with a linearizable read and lasts 200 ms at most, so it usually says that for all readers at once.

### Figures

20,000 single creates a second for 10 s, simulated, with 16 schedulers, 300 workers and 3 cells, on a quiet 32-core EPYC machine with its data in memory.
Runs are skewed (Zipf 1.1), every one is followed, and the checker passed each of these. Cores of schedulers, ledgers and collectors together, in turn:

| commit | 8 runs | 2,000 runs | more by | p99 from exit to read, s |
|---|---|---|---|---|
| `1da9609`, a beat of 0.5 s | 7.98, 6.60, 7.03 | 8.05, 8.01, 8.39 | 1%, 21%, 19% | 0.8 to 0.9, and 1.2 |

That was too near the aim of a fifth, so `e726f1a` lengthened the beat to 0.75 s. It was not measured again at that size. At 1,600 creates a second on three cores of a busy machine,
with as many runs for each result, 160 runs took 0.75, 0.71 and 0.77 cores where 8 took 0.71, 0.70 and 0.67: 5%, 1% and 14% more, and 1.5 s from exit to read.

`987c312` cannot hold this rate, so it has no row. What is left is the readers' calls, about 4,000 a second whatever the rate of creates. So the share is larger at
a low rate: at 1,600 a second on three cores of a busy machine, where a run has less than a result a second, 2,000 runs cost 32% more (once, at `f3f95e0`).

**Cost still grows with cells.** The same 2,000 runs over 24 cells took 11.9, 11.9 and 11.7 cores at `1da9609`, and missed the limit on latency. Schedulers stayed level (5.2 to 5.9 cores),
but 72 ledger replicas took 5.0 to 5.6 where 9 took 1.8. We did not divide that between their logs, status reads and polls.

## One job on a quiet cluster

A job that waited for the one before took 383 ms, nearly all of it waiting for company that could not come: a collector wrote a segment every 400 ms, a spool
synced ten times a second, and a worker lingered before it shipped.

The rule now is that **a result that is alone, after a write that held only one, waits 20 ms at most.** Two results in one write bring the long waits back.
A worker lingers only after its collector has said that it was crowded.

Real sandboxes (`echo`), 40 in turn through HTTP, from the create to the result in the feed; three cores of a busy machine, on disk:

| | workers | median, ms | worst, ms |
|---|---|---|---|
| `987c312` | 4 | 383 | 403 |
| `33c3ac5` | 1, 4, 20 | 21, 20, 17 | 24, 23, 26 |

By ID, or with a new run for each job, the medians were 15 to 24 ms. The price is paid by a trickle, which can look like jobs in turn. With random arrivals in virtual time, a collector that gets
5 or 10 results a second writes 4.8 or 6.0 segments, where it wrote 2.5. From 20 a second on it writes under 3. Calling anything under 50 a second quiet was the
other idea, and would have meant a write for each sandbox at a tenth of the customer's rate.

Two jobs at once are not alone, and still wait up to 400 ms.

## Wrong guesses

- That one beat for all readers would be best, since they would share the most. The p99 of creates went from 15 to 128 ms on three cores. With sixteen beats it was still 166, because
  2,000 idle polls that began together also timed out together. Holding empty pages for their beat too brought it to 49.
- That a cursor past the poll's position could simply wait for the poll. One from the future would then have been let through once the feed had grown. It asks the ledger, unless the scheduler has itself heard of that position.
