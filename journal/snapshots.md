# Snapshots

Rollouts share a set-up of 30 to 120 s, and a copy that was made by hand took 13 s for 140 KiB. A snapshot is now the parent's layers and one more, made from the overlay's upper directory.
Figures here are from `python -m benchmarks.forks`, with real sandboxes on one machine of 32 cores that others were using, unless they say otherwise.

## Keeping the stop short

An outcome that was frozen for over 0.8 s is not scored, so the stop matters more than the whole.

| in the stop | 100 MB in 10,000 files (median, worst of 3) | 500 MB in 100 files (once) |
|---|---|---|
| compress and hash, straight into the layer | not built: the whole call takes 0.42 s, most of it for that | the same: 0.78 s |
| copy to a spool with 8 threads, and compress afterwards | 0.140 s, 0.171 s | 0.208 s |
| **the same, but only the first 64 MiB** | 0.095 s, 0.122 s | 0.080 s |

The last did not change the time to a fork's first command (0.42 and 0.43 s). It makes the stop grow with the number of files, and no longer with their bytes.

The usual way is to copy first, and in the stop to copy again what has a new ctime. That is wrong here. A write through a mapping whose page is already dirty changes no time, and a long `write` sets the time before it copies.
So the order is reversed: the stop comes first, and a file is left for later only if the kernel grants a read lease on it, which shows that it has no writer. Any later writer then changes its ctime.
A lease cannot be taken while the sandbox runs, since an `open` with `O_NONBLOCK`, as `touch` makes, would fail on it.

A reflink of the scratch disk would be quicker still, but ext4 has none.

## Who knows a snapshot's state

| option | |
|---|---|
| An entry in the ledger's log | `lost` would be final in every case. It needs a new kind of entry and checkpoint, a table that outlives sandboxes by years, and a copy in the store for repairs. |
| A conditional write in the store | The same, but the store's interface has none, and not every S3 server does. |
| **The name leads to the worker, and the store has a record** | Nothing new is kept. Ask the worker or the ledger first, and then the store: a snapshot that neither has is lost. |

The price is that a write which a hung store completes late can turn `lost` into `stored`. A worker drops its pending snapshots at its fence, so that nothing else can.
Keeping them through a fence or a restart would lose fewer, but `lost` would then often be taken back.

The name is a hash of the key beside the sandbox's ID, so a retry needs no witness: only one worker can ever take it. Its checksum lets a mistyped name get 404, where any other unknown name must be called lost.

## Making `lost` final

That price was too high, and there were four more ways to a wrong state.

| wrong | why | now |
|---|---|---|
| `lost`, then `stored` | A record was written late, or a layer was put back. | A collector writes a tombstone before it says `lost`, and a sweep then deletes the record. |
| `lost`, then `pending` | A name that a live sandbox had yet to take was unknown to all. | 404. No tombstone is written until the ledger says that the sandbox has ended. |
| `stored`, with a layer gone | The worker answered from its memory. | Only the store is believed. In its outage the answer is 503. |
| `stored`, then `pending` | The worker had missed an answer, and the store was slow. | A worker says whether it has asked for the record. If so, the store must answer. |
| `stored`, over a damaged base | Only a snapshot's own layers were looked at. | All are. It is lost once every live collector of its cell, and of its puller's, lacks a name for the layer. |

A tombstone alone would let one reader say `stored` just before another wrote it. The store has no conditional write, so the one who misses the record writes a *doubt* and looks again, and the one who finds it looks for a doubt.
If both see each other, the answer is 503 for a minute. A tombstone that the store itself delays for longer still turns `stored` into `lost`, which is the safe direction.

## What was wrong at first

- An expired snapshot gave a create `expired`, which clients take to be about the key. It gives 400, as a missing image does.
- The independent check's first plan killed only workers that were not witnesses, and lost no snapshot in 1,425 calls, since forks keep to their parents' workers. It and the fault scenario now kill them all.
- The test of one instant passed with the freeze taken out, since its writer was too slow to be caught. It now fails.
- A snapshot whose layer the store had lost read `stored`. Collectors now look for each of its layers. A flipped bit is still found only by a fork's read.

## Times and checks

| from the call to a fork's first command | on its worker (median, worst) | and to all of 8, some on other workers of the machine |
|---|---|---|
| 140 KB in 10 files, 10 times | 0.064 s, 0.081 s | 0.23 s, 0.30 s |
| 100 MB in 10,000 files, 3 times | 0.43 s, 0.55 s | 0.77 s, 0.87 s |
| forks of forks: the first ten, and the ten up to 100 deep | 0.069 s, 0.078 s; 0.064 s, 0.076 s | |

With the machine's load near 100, ten trainers that each forked 40 times beside a stream of commands waited up to 2.1 s, and 45% of their forks took over 0.2 s. Every one was right.

The plan *snapshots* held with seed 1. With seed 2 the rules for snapshots held, and `creates-without-store` broke: in one second, 3 of 19 sandboxes with no image started late, by up to 0.35 s.
The machine's load was then over 100, and starts took 0.5 to 0.9 s before any fault too. The cause was not shown, and it has not been run again.

## Left out

A sandbox with no image gets 400. Its root is its host's `/usr`, so a fork elsewhere would not have the same files.
The overlay has no index, so a fork's write to one name of a hard-linked file splits it, as in Docker. With an index the upper directory would no longer show every change, and removing such a name would first copy its file. Neither was tried.
