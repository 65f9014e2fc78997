# A late `AcceptKeyLoss` accepted a later loss

**Found by** the model that dated the other operators' calls, by reading. It had no script.

**How it showed.** An attempt of the call is held up, and its retry succeeds. The cell loses its witnesses again. The attempt then arrives, and gives up their keys though nobody has consented.

**Cause.** The call named only a cell.

**Fix.** It has `began_us`, [as a pause does](interrupted-pause-undoes-a-resume.md). The ledger refuses one that began before the loss. It dates the loss by the cell's steady clock, which can only make the loss seem later.

**Test.** `TestALateCallAcceptsNoLaterLossOfKeys`.

**Cost.** None. A caller that sends no date is as exposed as before.
