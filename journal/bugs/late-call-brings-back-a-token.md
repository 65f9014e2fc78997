# A late call, or a cut, kept a revoked token working

**Found by** a model that tested faults and the Go client: `late_retry_brings_back_a_revoked_token`.

**How it showed.** A token was replaced twice. An attempt of the first call came 16 s late, and the revoked token worked again. Apart from that, a scheduler that heard no ledger served revoked tokens for ever, which the documents admitted.

**Cause.** A change of a tenant had no key or version. Nothing dated a scheduler's list of tokens.

**Fix.** The map remembers the last 1,024 keys, and the version in which each tenant changed. A client reads the version first, and a call whose tenant has changed since gets 409. That covers a call that was given up on too, even by another process. A scheduler trusts its tokens for 15 s after it last reached a ledger.

**Test.** `TestNoLateCopyOfACallUndoesALaterCall`, `TestASchedulerThatIsLongCutOffSendsTenantsElsewhere`.

**Cost.** One more read for each change. A caller that sends neither field is as exposed as before. `Drain` [has a date](interrupted-pause-undoes-a-resume.md). So [has `AcceptKeyLoss`](late-call-accepts-a-later-key-loss.md).

**What failed.** At first such a scheduler refused every call of a tenant. A model that tested the fix found that a tenant then never read `lost` while its ledger was down (`no_quorum_tenant_never_reads_lost`). Reads of statuses by ID now go by the old tokens.
It also found that a removal with the key of an earlier change succeeded and did nothing (`removal_with_a_used_key_leaves_the_token`). A key now counts only with its request: `TestAnotherRequestWithAUsedKeyTakesEffect`.
