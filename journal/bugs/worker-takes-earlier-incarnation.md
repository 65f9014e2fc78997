# After a repair, a hostile worker could take another's incarnation

**How it showed.** By reading. The first worker to name a forgotten incarnation kept it, so the owner's results were refused, and the thief's counted.

**Cause.** Nothing but the lost disks said whose an incarnation was.

**Mend.** [Notes](repair-changes-statuses.md) name each incarnation's worker, and outrank any worker's word. Until they have been read, a commit with a result of a forgotten incarnation fails, and is shipped again.

**Test.** `TestAWorkerCannotTakeAnothersEarlierIncarnation`.

**Cost.** After a repair, spooled results wait for the store to be listed and its notes read. An incarnation that no notes name is still the first namer's:
one that joined in the last second or while the store was down, or that ended over `--result-retention` before.

**Attacked by a non-author**, by reading. If the notes cannot be read for 30 s, the cell goes on without them, and the first worker to name an incarnation keeps it until they are.
