//go:build known

// Known issue (Repairs): A sandbox that read `lost` can read `exited` after a repair. That takes a ledger that clients can reach while it is cut off from
// its store and from every witness that comes back, the loss of all its disks before that ends, and a result that comes late.

package state

import (
	"testing"

	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// A sandbox reads lost while the store is down, so no notes say so. No witness can hear the ledger. Its ledger's disks are lost, and then its result comes late.
func TestBugALossOutlivesARepairThoughItWasNeverNoted(t *testing.T) {
	old := newCell()
	w, witness := old.join("a"), old.join("b")
	w.publish(change(1, apiv1.State_running))
	w.silent, witness.silent, old.storeIsDown = true, true, true
	old.pass(timing.LostWithin)

	c := old.rebuild(nextLife)
	c.reindexAll(old.notes...)
	c.apply(&ledgerv1.Command{Commit: w.commitOf(c, 1, 1)})
	c.rejoin(witness)
	c.comeBack(w)
	if before, after := old.reads(w, 1), c.reads(w, 1); before != after {
		t.Fatalf("BUG: it read %s, and after the repair it reads %s", before, after)
	}
}
