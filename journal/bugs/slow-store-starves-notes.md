# On a slow store, some workers' keys never expired

**How it showed.** By reading, and then in a test. With about 1,000 workers and seconds for each write, the statuses and keys of the workers that had joined last were kept for ever.

**Cause.** Nothing expires until it [has been noted](repair-changes-statuses.md). One object has room for a few hundred incarnations, and was filled from the lowest number. Those were due again before the highest had had a turn.

**Mend.** The incarnations that were noted longest ago go first.

**Test.** `TestASlowStoreKeepsNoWorkersSandboxesFromExpiring`. It was not run at full size.

**Cost.** One sort of the incarnations for each object.
