# A retry got 503 just before its sandbox's verdict

**How it showed.** *cell-rejoins* broke `P3.retry-finds` once in 1,622 cases. A sandbox was accepted during a cut of the ledger, and never published. Five retries of its key each got 503 after 1 s. The last was sent 10.05 s after the cut had healed, and the sixth got `lost`.

**Cause.** The leader held two uncommitted entries through the cut, and was elected again. A renewal counts from when it is applied, so 4 of the 20 workers' old incarnations had their verdicts 10.3 s after that, though they had rejoined. Until then their sandboxes were overdue.
The key's winner was [doubtful](loser-wins-a-freed-key.md), so the retry needed the ledger's word. A read waits for a verdict that is near. A retry gave up after 1 s, which was meant for a ledger that does not answer.

**A wrong guess.** We suspected the changes to dials and seats. But the ledger had a leader 0.3 s after the heal, and the fast path was open after 1.7 s. Only a retry sent in about the last half second before such a verdict breaks the rule, so it had passed by chance.

**Mend.** The ledger marks an overdue status as held up. A doubtful retry that meets one waits for a near verdict until the create's deadline, after the rest of its batch has been answered.

**Weighed, and not built.** To count a renewal from its arrival would bring the verdict sooner, but changes the lease's proof. To give out the ID with no state would be wrong for a loser whose worker may yet be heard.

**Test.** `TestADoubtfulRetryWaitsForAVerdictThatIsNearAndHoldsUpNoOther`.

**Cost.** Such a retry can take 6 s, and not 1 s, to get its 503 if the verdict is further off.
