# `List` did not say that it might be missing sandboxes

**How it showed.** The independent check: while a ledger was stalled, `List` succeeded without sandboxes that had run for over 5 s.

**Cause.** Only a sandbox that was listed could be flagged.

**Mend.** `List` and `ListRuns` say `stale` if any live worker's news may be over 5 s late. For 2.4 s after a ledger has come back, `List` waits for its workers instead.

**Test.** `TestAStatusIsStaleIfItsWorkersNewsIsWaiting`, and `TestAListDoesNotSayRunningOfASandboxThatMayHaveBeenFenced`.

**Cost.** A field in each answer. One silent worker flags every run's list, since it may have sandboxes of any.

**Attacked** by a non-author. The Go client and `ls` dropped the flag. The client's `ListPages` and `ListRuns` now give it, and `ls` says so on stderr (`TestACallerCanTellThatAListIsStale`).
`List` and `Runs` do not fail on it, or one silent worker would break every caller.

**Left.** E2B's list has no field for it (`e2b_list_hides_that_it_is_behind`). A trainer that resumes takes a stale list as it is, and so can [miss a live try](resume-runs-job-twice.md).
Both have since been mended: [E2B's list](e2b-silent-cut.md), and [the resume](resume-misses-a-try.md).
