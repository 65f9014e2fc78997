# One cell that could not decide keys stalled the others

**How it showed.** `stuck_cell_takes_every_cells_room`, `stuck_cell_shuts_other_cells_window`, `stuck_cell_takes_other_cells_slots`: 0-42% of a healthy cell's creates were in time.

**Cause.** Each stuck create waited 6 s. Meanwhile it held the scheduler's memory, a place in the shared window, and a slot. The view also counted that slot twice: in the worker's reply, and as an offer.

**Mend.** A lane that has decided nothing for 1.5 s, while another has, keeps 32 creates out and gives the rest 503. They count as no surge. After 250 ms of silence its creates leave the shared window. Room that a worker has acknowledged is counted once.

**Test.** `TestACellWithoutWitnessesTakesNoOthersSlots`, `TestRoomThatAWorkerHasReservedIsCountedOnce`.

**Cost.** If only one cell's links become slow, some of its creates get 503 until its first answer comes.

**What is left.** Workers have no bound of their own on a foreign cell's room, but for refusing after 6 s. The scheduler's bound is in creates, and not bytes.
