//go:build known

// Known issue (Repairs): If collectors delete expired segments from a store that takes no writes, and the ledger's disks are lost before it
// takes them again, a backup still lists those segments. They count as deleted with their marks, so a feed can wait for as long as the backup
// was old.

package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A segment expires and is deleted while the store takes no notes, as when it is full. Then the ledger is restored from a backup that lists it.
func TestBugAnOldDiskListsNoSegmentThatWasDeletedFromAFullStore(t *testing.T) {
	old := newCell()
	w := old.join("a")
	w.publish(change(1, apiv1.State_exited))
	stored := w.commitOf(old, 1, 1)
	old.apply(&ledgerv1.Command{Commit: stored})
	old.pass(time.Minute)
	backup := old.Checkpoint()
	old.pass(testConfig.ResultRetention - 2*time.Minute)
	old.storeIsDown = true
	old.pass(2 * time.Minute)
	require.NotEmpty(t, old.Garbage(&nodev1.Segments{Segments: []*nodev1.Segment{stored.Segment}}).Segments)

	c := old.acceptLoss(t, backup, nextLife)
	c.reindexAll(old.unsweptNotes()...)
	c.comeBack(w)
	c.pass(maxExpireEvery)
	if len(c.feed()) > 0 {
		t.Fatalf("BUG: the segment has been deleted, and the feed has %q", c.feed())
	}
}
