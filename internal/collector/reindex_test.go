package collector

import (
	"context"
	"crypto/rand"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/results/segment"
	"github.com/swarmbox/swarmbox/internal/results/shipment"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func (c *cell) Reindex(_ context.Context, req *nodev1.ReindexRequest) (*nodev1.Segments, error) {
	if req.Done {
		c.needsReindex.Store(false)
	}
	return &nodev1.Segments{Segments: slices.DeleteFunc(req.Segments, func(s *nodev1.Segment) bool {
		return slices.ContainsFunc(c.committed(), func(e *nodev1.Extent) bool { return e.Segment.Nonce == s.Nonce })
	})}, nil
}

func TestACollectorIndexesEarlierLivesAgain(t *testing.T) {
	c := newCell(t)
	collector := c.start(t).await(true)
	require.NoError(t, collector.ship("of this life"))
	for nonce, id := range []string{"small", "larger than one read"} {
		result := &apiv1.Result{Id: id, Stdout: make([]byte, nonce*shipment.SegmentBytes)}
		rand.Read(result.Stdout)
		data, _ := segment.Pack([]*nodev1.ShipRequest{{Shipments: []*nodev1.Shipment{{Exit: &nodev1.Change{}, Result: segment.Encode(result)}}}})
		name := segment.Name(&nodev1.Segment{Nonce: uint64(nonce), Folder: 0xdef})
		require.NoError(t, c.objects.Put(t.Context(), "cell-0", name, data))
	}
	c.needsReindex.Store(true)
	require.Eventually(t, func() bool { return !c.needsReindex.Load() }, patience, poll)
	require.ElementsMatch(t, []string{"of this life", "small", "larger than one read"}, collector.read(c.committed()))
}
