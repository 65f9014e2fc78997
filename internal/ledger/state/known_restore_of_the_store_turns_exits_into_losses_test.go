//go:build known

// Known issue (Repairs): A sandbox that read `exited` can read `lost` after its ledger and its store are both restored from a backup.
// That takes a worker that has forgotten the exit. One remembers about its last 16,000, over 8 leases, and a power cut can take that list.

package state

import (
	"testing"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestBugAnExitOutlivesARestoreOfTheLedgerAndTheStore(t *testing.T) {
	old := newCell()
	w := old.join("a")
	w.publish(change(1, apiv1.State_running))
	old.pass(time.Second)
	ledger, store := old.Checkpoint(), old.notes
	w.publish(change(1, apiv1.State_exited))
	w.ship(1, 1)

	c := old.acceptLoss(t, ledger, nextLife)
	c.reindexAll(store...)
	c.comeBack(w)
	if after := c.reads(w, 1); after == "lost" {
		t.Fatalf("BUG: it read %s, and after the restore it reads %s", old.reads(w, 1), after)
	}
}
