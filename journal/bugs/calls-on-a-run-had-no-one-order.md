# A run's pauses, resumes and kills had no one order

**Found by** a model that tested cells, and two that tested repairs and the Go client: `pause_that_races_a_kill_holds_in_half_the_cells`, `late_kill_hits_later_sandboxes_in_an_added_cell`, `late_pause_undoes_a_resume_in_an_added_cell`, `sdk_abandoned_pause_undoes_a_kill`, `go_abandoned_kill_hits_the_next_run`, `killed_run_stays_paused_in_an_added_cell`, `partial_kill_leaves_the_pause_after_a_partial_resume`, `restore_undoes_pauses`.

**How it showed.** A run was left paused in one cell and running in another. A late copy of a kill or a pause hit sandboxes that were created after the call had returned. A restore undid pauses and resumes.

**Cause.** A kill cleared a flag, and took no order among the run's pauses. A cell learned of a call only from the scheduler that made it, and took any call that it had not seen for a new one. Clients drew a new key for each kill, and named no earlier one.

**Fix.** Five rules replace that.

- A kill is dated as a resume is. Its order stays with its cancellation, so the many runs that are only killed take none of the room for pauses.
- Each leader compares its paused runs with every other cell's, and copies the last calls where they differ. An added or repaired cell uses the same call. No resume is forgotten while some cell has yet to agree.
- A cancellation records how many cells there were. A later cell has no sandbox from before the call, so a copy leaves it out. A pause that a later call has undone is sent to no cell.
- Any call on a run can name abandoned kills, pauses and resumes, and both clients do.
- Notes have the list of paused runs.

**Test.** `TestCellsComeToARunsLatestCallWhicheverCallsEachHasMissed` and the others in its file, `TestKeysAndCursorsOutlastAnAddedAndADrainedCell`, `TestAKillThatWasGivenUpOnIsAbandonedByTheNext`. The simulation runs the comparison, but makes no pauses.

**Cost.** With several cells a kill makes one more read of each, and waits up to 2.5 s for one that has just gone silent. A leader makes one read of each other cell a second, and at most 20 in all.

**What lost.** To copy every remembered call into an added cell. That is up to 16,384 runs of 64 calls, and does nothing for a cell that was only absent.

**What failed.** A repaired cell gives its pauses only once it has asked every cell, and a cell that is being added answers only once it has them. The simulation found the two waiting for each other. The repaired one now leaves such a cell out: `TestARepairedCellDoesNotWaitForOneThatIsBeingAdded`.
