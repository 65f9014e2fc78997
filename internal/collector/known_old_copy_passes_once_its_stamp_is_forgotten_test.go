//go:build known

// Known issue (Images): An old copy of the store passes if it lacks only what a collector stored while it was cut off from the ledger, and that collector has died or is still cut off.
// A tag then goes back. A snapshot reads `lost` if its worker is gone too, or if the copy has been in use for 5 minutes.

package collector

import (
	"testing"

	"github.com/stretchr/testify/require"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestBugAnOldCopyPassesOnceNoNodeKnowsItsStamp(t *testing.T) {
	c := newProvingCell(t)
	first := c.start(t).await(true)
	c.breaksCommitsOver.Store(1)
	_, err := first.keepSnapshot()
	require.NoError(t, err)
	first.kill()
	objects, _ := c.copyStore(t)
	found, err := c.startOn(t, objects).await(true).FindSnapshot(t.Context(), &nodev1.FindSnapshotRequest{Name: testSnapshot, Abandoned: true})
	require.Error(t, err, "BUG: a stored snapshot reads %v", found.GetState())
}
