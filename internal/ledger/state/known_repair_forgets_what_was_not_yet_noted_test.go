//go:build known

// Known issue (Repairs): A sandbox that read `lost` can read `exited` after a repair. That takes a result that comes late, the loss of the ledger's
// disks before the store has a note of the verdict, and a cell in which no witness heard of the worker's silence and came back, such as a cell of one worker.

package state

import (
	"testing"

	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// A sandbox reads lost while the store is down, so no notes say so. Its worker is the only witness. Its ledger's disks are lost, and then its result comes late.
func TestBugALossOutlivesARepairThoughItWasNeverNoted(t *testing.T) {
	old := newCell()
	w := old.join("a")
	w.publish(change(1, apiv1.State_running))
	w.silent, old.storeIsDown = true, true
	old.pass(timing.LostWithin)

	c := old.rebuild(nextLife)
	c.reindexAll(old.notes...)
	c.apply(&ledgerv1.Command{Commit: w.commitOf(c, 1, 1)})
	c.comeBack(w)
	if before, after := old.reads(w, 1), c.reads(w, 1); before != after {
		t.Fatalf("BUG: it read %s, and after the repair it reads %s", before, after)
	}
}
