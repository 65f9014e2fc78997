# The documented upgrade restarted schedulers before the last ledger

**Found by** a model that compared docs/operations.md with the changelog.

**How it showed.** By reading. The procedure restarted a machine's ledgers, collectors and schedulers together, so a new scheduler could ask a ledger of 687ab01f. Its `KillRun` then got 503.

**Cause.** A scheduler now takes a kill's date from `FindKills`, where the old ledger gives none. The ledger refuses a kill with no date as too late.

**Fix.** The procedure restarts all ledgers, then collectors, then schedulers.

**Test.** test/operator/testdata/procedures.sh runs the new steps, on one version. No test in `make test` has two versions.

**Cost.** Three rounds of the control machines, where there was one. `helm upgrade` still restarts all roles at once, so a `KillRun` can get 503 until its ledgers are done.
