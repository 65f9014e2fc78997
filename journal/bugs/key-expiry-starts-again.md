# A key's expiry started again

**How it showed.** `key_expiry_starts_again`: a key was never freed while witnesses were replaced more often than the retention. `freed_key_is_bound_again`: a free key got 410 again after its witnesses restarted.

**Cause.** A copied key waited a whole retention, even if the ledger said that it had expired. A drop was not logged.

**Mend.** Audits are timed by what the ledger says, and a key is marked as soon as its sandbox is known to have expired. The wait stays for an incarnation that the ledger does not know, and for the 15 s that [other candidates](candidate-never-given-up.md) may last. Drops are logged.

**Test.** `TestAKeyThatIsKnownToHaveExpiredIsFreedWithoutAnotherRetentionAndStaysFree`.

**Cost.** About 20 bytes of a witness's log for each key, until it is compacted.
