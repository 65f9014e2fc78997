# Falling sequence numbers stopped the ledger

**How it showed.** `worker_wedges_ledger`, `worker_wedges_ledger_by_adopting` and `worker_wedges_ledger_by_shipping`.

**Cause.** An incarnation's records were one sorted slice, so each insertion at the front moved them all.

**Mend.** They are in chunks of at most 512 (`state/table.go`), and so are its abandoned numbers. An adoption is charged to its caller's share as a change is.

**Test.** `TestATableIsASortedListWhoseChunksStaySmallInAnyOrder`, and an attack in `internal/lab/hostile`.

**Cost.** A look-up searches the chunks first.

**Attacked** by a non-author, who read the table and saw its test fail when chunks are never split.
