//go:build known

// Known issue (Images): After a cell is rebuilt, it can believe an old copy of its store until it next stores a snapshot or a tag. A snapshot that the copy lacks then reads lost.
// Once the right store is back, it gives 503 for images and snapshots.

package collector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestBugARebuiltCellBelievesAnOldCopyOfTheImages(t *testing.T) {
	c := newProvingCell(t)
	first := c.start(t).await(true)
	_, err := first.BuildStep(t.Context(), &nodev1.BuildStepRequest{Root: "built-removed", Replace: true})
	require.NoError(t, err)
	c.eventually(t, func() bool { return c.proof.ImageStamp != 0 })
	first.kill()
	c.mu.Lock()
	c.proof = &nodev1.StoreProof{} // as a rebuilt ledger has it
	c.mu.Unlock()
	c.start(t).await(true)
	time.Sleep(stampPatience)

	objects, _ := c.copyStore(t)
	_, err = c.startOn(t, objects).await(true).ListImages(t.Context(), &apiv1.ListImagesRequest{})
	require.ErrorContains(t, err, "old copy", "BUG: it has listed the images of an old copy")
}
