# One cell that could not decide keys stalled the others

**How it showed.** `stuck_cell_takes_every_cells_room`, `stuck_cell_shuts_other_cells_window`, `stuck_cell_takes_other_cells_slots`: 0-42% of a healthy cell's creates were in time.

**Cause.** Each stuck create waited 6 s. Meanwhile it held the scheduler's memory, a place in the shared window, and a slot. The view also counted that slot twice: in the worker's reply, and as an offer.

**Mend.** A lane that has decided nothing for 1.5 s, while another has, keeps 32 creates out and gives the rest 503. They count as no surge. After 250 ms of silence its creates leave the shared window. Room that a worker has acknowledged is counted once.

**Test.** `TestACellWithoutWitnessesTakesNoOthersSlots`, `TestRoomThatAWorkerHasReservedIsCountedOnce`.

**Cost.** If only one cell's links become slow, some of its creates get 503 until its first answer comes.

## On a small fleet

**How it showed.** The plan *stuck-cell* of [the independent check](../independent-check-5.md): in 26 of 30 seconds the sound cell missed its 95%.

**Cause.** Witnesses that cannot vote still give the sandboxes of published keys, and each such answer to a retry counted as a decision. Mending only that changed nothing: 24 of 27 seconds missed.
Nor did keeping a stuck lane off other cells' workers: 25 of 27. The clients' hedges and races make 150 creates a second, so the sound cell's spare slots were gone within the 1.5 s that it takes to call a lane stuck, and for 15 s.

**Mend.** A key's earlier sandbox shows nothing about offers that are still waiting. And a lane with four offers out, which has decided nothing for 100 ms while another has, uses only its own cell's workers.
If those are full, its creates wait until it decides a key, or get 503 once it is stuck. A cell whose workers' responses come late is given the time that a create then needs, so slow links no longer pass for a stuck cell.

**Test.** `TestRetriesThatFindTheirSandboxesDoNotHideAStuckCell`, `TestASilentCellsCreatesStayOffOtherCellsWorkers`, `TestACellOnSlowLinksIsNotStuck`. The plan then held every promise.

**Cost.** While a full cell's witnesses hiccup, its creates wait at the scheduler, and not at another cell's worker.

**What is left.** Creates that name an image go to the workers that have it, in any cell. The scheduler's bound of 32 is in creates, and not bytes.

**A non-author's attack** found a new bug. A retry that found its sandbox no longer counted as a decision of its own lane, but still counted as one of "another". So when every cell's witnesses were slow, even in a cluster of one cell,
a retry made a lane stuck, and its creates got 503. Now only a new sandbox counts (`TestRetriesThatFindTheirSandboxesMakeNoCellStuck`).
Four simulated cells at 85% of their slots refused nothing while one cell's witnesses were slow or paused, or a host was paused.
The three reproductions said ok. `stuck_cell_takes_every_cells_room` did so only on cores of its own: it failed four times on a machine with several times more work than CPUs, as the code of bb887ba did once.

## A cell that was only slow got 503

**How it showed.** `slow_witnesses_of_one_cell_give_503`. If one cell's witnesses needed over 1.5 s for a key, its creates got 503 until its first answer.

**Cause.** Until then nothing tells it from a stuck cell, and waiting the whole 6 s for every create is what let a stuck cell take a scheduler's memory.

**Mend.** Bound that memory, in place of the time. Until a lane has decided nothing for 6 s, its creates are *spared* the 503 while their calls hold under about 32 MiB, in all lanes together.
They still count as no surge, and stay on their own cell's workers. Those that name an image are not spared, since they could fill another cell's.

**Test.** `TestACellThatMayBeOnlySlowGetsNo503UntilItsFirstAnswerIsOverdue`, `TestACellThatMayBeOnlySlowHoldsBoundedMemory`.

**Cost.** When a cell is really stuck, its first 6 s of creates wait for their 503, and so does any `CreateBatch` that has one. Beyond the bound, or if its own workers are full, a slow cell still gets 503.
