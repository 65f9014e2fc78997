# `List` did not say that it might be missing sandboxes

**How it showed.** The independent check: while a ledger was stalled, `List` succeeded without sandboxes that had run for over 5 s.

**Cause.** Only a sandbox that was listed could be flagged.

**Mend.** `List` and `ListRuns` say `stale` if any live worker's news may be over 5 s late. For 2.4 s after a ledger has come back, `List` waits for its workers instead.

**Test.** `TestAStatusIsStaleIfItsWorkersNewsIsWaiting`, and `TestAListDoesNotSayRunningOfASandboxThatMayHaveBeenFenced`.

**Cost.** A field in each answer. One silent worker flags every run's list, since it may have sandboxes of any.

**Left.** The Go client's `List` and `Runs`, and E2B's list, do not pass the flag on.
