# An error of the store never makes a result lost

**The problem.** A collector gave a record up after 10 s of I/O errors or 10 minutes of HTTP 500, and its result then read `result_lost`. An outage of one intact object gives the same answers, so this was a guess.
It had grown to about 400 lines: a sample of other segments, spells of failure, kept verdicts, and checks of those verdicts. Each attack [added more](bugs/rare-reader-never-hears-of-damage.md).
Any other error of one object, such as a 403, stopped its feed for good.

| option | what happens |
|---|---|
| Wait longer before the verdict | Still a guess. |
| The feed gives an entry `unreadable`, and its cursor passes it. Clients keep a handle. | A reader written for 0.4.0 ignores the field and silently misses the result. A trainer must save handles with its cursor. An ID is no handle, since it expires long before its result. |
| The same, only for readers that ask | Two ways of owing a result, and the other readers still need the cursor's gaps. |
| **The cursor owes the result, and `unreadable` only names it** | Chosen. Every reader that saves its cursor keeps and retries, with no code. |

So `with_unreadable` changes only whether a page may be empty or `caught_up` while something is owed. The SDK needs that, or one bad sector would keep a resumed run from ever starting a job.

**What gaps needed**, now that they can last a day:

- They were whole entries, of up to 4 MiB. The verdict had freed a bad sector's neighbours. Now the collector halves a failing extent (25 reads for one bad record in 4,096), and a gap can begin and end inside an entry. Cursors of 0.4.0 parse as before.
- There were 32. Adjacent ones now merge, a cursor has 256, and a page tries 32 at random.
- A gap that expired made its reader start again with no cursor. The 410 now has a cursor without it.
- An index whose copies both fail is a gap too. It had relied on the verdict.

**The SDK runs such a job again** after 2 minutes. That is no verdict: whichever result comes first counts, and a job with no rerun left raises `Unavailable`, and is never `Lost`.

**Cost.** Nothing while the store is sound. Each page of a cursor with gaps makes one read of the ledger for each gap that it tries, and can wait 250 ms for it. A bad sector's job is run again after 2 minutes, where it was 12 s.

**Left.** A cursor is bounded, so a feed waits once 256 separate stretches of it are unreadable.

## Seed 5108 of *store-damage* was the check's own bug

A result read `result_lost` 73 s after its segment "had been put back". I suspected the collector's kept reads, which last only 20 s. Printing each fault's file and checksum showed the cause in one run:

    flipped ...3f546e5ebf0dbac5...segment 90a92ec5    undone at 33.883: 90a92ec5
    missing ...3f546e5ebf0dbac5...segment 3dd282ae    undone at 33.886: 3dd282ae

Both faults draw from the four largest segments, and drew the same one. The second saved the flipped bytes as the original, and put those back last. The segment was never whole again, and `result_lost` was right.
