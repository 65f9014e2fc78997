# A reused key got its expired ID

**How it showed.** `reused_key_gets_its_expired_id`: if the ledger took over 0.1 s, a create got 200 with an ID whose status had already given 410.

**Cause.** Witnesses learn of an expiry only at their next audit. Meanwhile a read of 100 ms had to find it, and a read that failed counted as success.

**Mend.** An audit says how long each sandbox is sure to be kept. After that time a vote is *doubtful*, as is one from a map that was copied and not yet audited. For a doubtful winner the scheduler waits 1 s for the ledger, and then gives 503.

**Test.** `TestAVoteIsDoubtfulOnceItsSandboxMayHaveExpired`, `TestARetryWhoseSandboxMayHaveExpiredNeedsItsLedger`.

**Cost.** Four bytes for each key, and a field in each audit. A retry depends on the ledger around its expiry, and for up to 2 s after its witness has copied a map.
