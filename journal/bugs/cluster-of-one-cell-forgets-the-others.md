# A cluster that began with one cell forgot that it had more

**Found by** a model that tested cells: `init_founds_a_cell_again_beside_an_added_one`, `sdk_keyed_run_waits_for_a_lone_first_cell`, `new_scheduler_ignores_added_cells_while_cell_0_is_down`.

**How it showed.** `init` founded an emptied cell 0 again beside a running cell 1, and 7 of 7 keys ran twice. With cell 0 down, a new scheduler served nothing, and a keyed run started nothing.

**Cause.** `init` and a new scheduler asked only the cells of `--ledgers`. The loop that prepares for a cell's absence ended at once if there was one cell.

**Fix.** A ledger's call for the map names the callee's cell ID, and an empty ledger that has had one in the last 10 s cannot be founded. A scheduler with no map asks the cells of `--added-ledgers` too. The loop goes on.

**Test.** `TestAnEmptyLedgerThatAnotherCellListsCannotBeFounded`, `TestKeysAndCursorsOutlastAnAddedAndADrainedCell`, `TestASchedulerOfOneCellGoesOnPreparingForASecond`.

**Cost.** None. `init` still cannot tell while the added cell is down or cut off.
