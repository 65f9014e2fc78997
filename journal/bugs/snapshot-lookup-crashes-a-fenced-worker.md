# Looking up a snapshot crashed a fenced worker

**Found by** a model that attacked the fixes. Scripts: `snapshot_lookup_crashes_a_fenced_worker`.

**How it showed.** A worker with no lease panicked when a snapshot of its last incarnation was looked up.

**Cause.** Calls in a fenced sandbox had begun to get a final `lost`. The look-up took any final error to mean that the incarnation was the present one.

**Fix.** It checks the incarnation itself.

**Tests.** `TestAFencedWorkerSaysNothingOfItsOldSnapshots`.

**Cost.** None.
