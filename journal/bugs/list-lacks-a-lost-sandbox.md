# A list lacked a lost sandbox, and did not say `stale`

**Found by** a model that tested the core: `list_lacks_lost_sandbox`.

**How it showed.** A worker that was cut off started a sandbox. For about a second after the verdict, the run's list was empty and not stale.

**Cause.** Only live workers made a list stale, and such a sandbox has no record until a witness's next audit.

**Fix.** Lists and counts say `stale` for 5 s after a verdict, and for longer while the cell's witnesses are catching up. Audits come every 2 s.

**Test.** `TestListsAreStaleUntilWitnessesCanHaveReportedWhatALostWorkerNeverPublished`.

**Cost.** A trainer that resumes waits those 5 s. This is a timer and no proof: if the key's witnesses are another cell's, and are all down for longer, the list still lacks the sandbox, which is dead by then.

**What failed.** At first the 5 s ran out in a cell with no live worker, so that a dead cell would not keep every list stale. That is just when no witness can report. A model that tested the core found that one cut of the ledger was enough (`list_lacks_losses_after_a_cut_of_the_ledger`).
Lists now stay stale until a witness is back: `TestListsStayStaleWhileNoWitnessCanReport`. So a cell that loses all its workers must get one again before a trainer that needs a fresh list can resume.
