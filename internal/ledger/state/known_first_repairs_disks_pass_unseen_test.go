//go:build known

// Known issue (Repairs): If two losses are accepted from the same disk, and no worker, collector or stored result of the first repair reaches
// the second, nothing shows that the first is older. If its disks are then put back, the cell takes no new key and asks for no consent.
// Rebuild it.

package state

import "testing"

// Two losses are accepted from the same disk, and the second life is shown no receipt of the first. Then the first's disks come back.
func TestBugAReceiptShowsALaterLifeThatNeverHeardOfThisOne(t *testing.T) {
	old := newCell()
	backup := old.Checkpoint()
	first, second := old.acceptLoss(t, backup, nextLife), old.acceptLoss(t, backup, nextLife+1<<50)
	first.apply(showing(second.Receipt()))
	if !first.RolledBack() {
		t.Fatal("BUG: the first repair's disks go on, and ask for no consent")
	}
}
