# A repaired cell gave out an old map

**Found by** a model that tested the operator's tools, and one that tested cells: `revoked_token_works_again_after_restore`, `tenant_changes_do_nothing_after_repair`, `rebuilt_first_cell_denies_the_added_ones`.

**How it showed.** A revoked token read its tenant's results for 0.4 s. A scheduler gave 404 for a running sandbox of an added cell. If the store was restored too, later revocations succeeded and did nothing.

**Cause.** A ledger sent its map before it had read its notes. Its next changes used versions again, and a running node takes only a higher one.

**Fix.** A ledger gives schedulers no map while it may be rolled back, nor until it has read its notes and asked every other cell. Its first change skips at least 2^20 versions, and at least to the wall clock's milliseconds, which also orders two repairs from one backup. A scheduler that holds a newer map than cell 0 gives its tenants back.

**Test.** `TestARebuiltCellGivesEachAnswerOnlyOnceItHasReadWhatThatRestsOn`, `TestAChangeAfterARepairOutranksTheMapsThatWereLost`, `TestASchedulerGivesBackOnlyTheTenantsThatARepairHasLost`.

**Cost.** A scheduler that starts meanwhile, and reaches no other cell, gives tenants 503. Versions have 13 digits after a repair.

**What lost.** To skip the versions as soon as the life begins. Running schedulers would then take the old tenants, and with them the revoked tokens.
