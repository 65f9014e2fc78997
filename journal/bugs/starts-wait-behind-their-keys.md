# Starts waited behind their keys and labels

**How it showed.** `burst_of_starts_is_late_on_slow_link`: on links of a second each way, 400 new sandboxes read `accepted` for up to 15.6 s after they had started. They said `stale`.

**Cause.** A sandbox's first step has its key, run and labels. TCP takes several round trips over hundreds of those, [even without the labels](exits-repeat-their-labels.md).

**Mend.** While a bulk publish is on its way, the renewals that overtake it have a bit for each sandbox that has started, and the ledger reads those as `running`.
The worker repeats a bit in every publish until that sandbox's steps are acknowledged, so no status goes back. The ledger keeps only the latest set, and no record depends on it.

**Test.** `TestStartsOvertakeALargePublishAndNeverGoBack` and `TestAWorkersBadSetOfStartsIsIgnored`. The reproduction says ok unchanged.

**Cost.** A publish has a new field, of up to 1 KB. It is empty unless a bulk publish goes unanswered until the next renewal. Such a sandbox reads `running` with no run or labels, as it read `accepted` with none.

**Still open** (`exits_in_a_burst_are_late_on_slow_link`). Lists and counts still wait for the bulk publish. So do starts beyond 4,000 or so, and exits unless their results are stored first.
An exit cannot go ahead in the same way. If the worker then died, the ledger would have no run whose feed to tell, and the witnesses would report as `lost` a sandbox that had read `exited`.

**A non-author** ran 1,500 random exchanges, with publishes and answers reordered, repeated and deferred, and with restarts. No status went back or ahead of the truth, and none read `running` after the verdict.
