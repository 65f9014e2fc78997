//go:build known

// Known issue (Repairs): If a ledger's disks are lost before its collectors have copied a sandbox's end to the store, which takes about a
// second or until the store is back, its status can change. One that read `lost` reads `exited` if its result came late, and one that read
// `exited` reads `lost` if its result is gone too.

package state

import (
	"testing"

	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// A sandbox reads lost while the store is down, so no notes say so. Its ledger's disks are lost, and then its result comes late.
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
