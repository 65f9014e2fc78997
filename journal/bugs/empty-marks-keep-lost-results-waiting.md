# Empty marks kept lost results waiting

**Found by** a model that tested the operator's tools: `empty_marks_keep_lost_results_waiting`.

**How it showed.** In S3, a segment that was stored while `id-` was empty was later deleted, as the repair table says. Its results got 503, and not `result_lost`.

**Cause.** There a mark is a copy of `id-`, and a read cannot tell an empty object from a missing one.

**Fix.** A mark that cannot be read is looked for by name.

**Test.** `TestAnEmptyMarkShowsThatItsSegmentIsLost`.

**Cost.** One listing, for a segment that is short and has no readable mark.
