# A result is stored however long its worker was away

**The problem.** To count a result once, a ledger must know which of an incarnation's results it has had. It forgot that after 7 days, and then [refused the results](bugs/result-after-seven-days.md).

| option | cost |
|---|---|
| Keep every incarnation whole | 1,000 workers that restart daily add 365,000 a year. Their records keep their runs listed, and their shapes keep getting 429 where 400 is right. |
| Forget one when a worker of its name has an empty spool | Wrong if that worker has another disk, as when a mount was missing. |
| Have an operator retire workers | A new command, which nobody would run. |
| **Forget one that was drained, or whose own disk has since been empty. Shrink any other to a tombstone.** | Chosen. About 1 KB each, by estimate, and at most 16,384 for a certificate. Nothing for a start or a result. |

A join names the incarnation that last had its disk, so those form a chain. A tombstone has its worker's name and secret, and two sets of numbers. Notes are renewed for it as for any incarnation, which carries it through a repair.

**Old logs.** A replica that replayed 0.4.0's entries by the new rule would keep what another had already dropped from its checkpoint, and a result that was once refused would move the feed's positions.
So the rule begins at the first entry that has `Expire.upgraded`.

**Left.** If a repair loses the store's notes too, and the worker is away for 7 days after that, nothing says which results were counted. They stay in `spool-refused`.

## A very old backup

[Two earlier mends failed](bugs/old-backup-calls-expired-lost.md), since each kept a true loss out of its feed. The review proposed to set such a disk aside and rebuild. That needs a guess of the disk's age before any note is read. Instead:

- A loss of a sandbox that notes call expired is withheld, and enters its feed if a note of that loss is ever read. That covers the guessed loss that broke the first attempt, and a store that is still being restored.
- Each incarnation's note says how many numbers on each side of it have been forgotten. That is evidence, where the second attempt went by the absence of notes.

It does not cover an incarnation that was forgotten only in a later life, after an earlier repair.

## Runs that were dropped

Beyond 100,000 idle runs a cell drops counts, and a run that was used again counted from zero. I had planned a Bloom filter of dropped names. None is needed: an idle run's entries are in index files, and the ledger already has each file's fingerprints.
