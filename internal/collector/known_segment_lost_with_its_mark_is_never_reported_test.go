//go:build known

// Known issue (Results): If a segment is deleted together with its `.written` mark, its results get 503, and not `result_lost`, until an
// operator gives them up. Such a store holds the same objects as an old copy. Its feeds go on, and list those results as `unreadable`.

package collector

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/results/segment"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A segment is deleted together with its mark. The store then looks like an old copy, so the results wait for an operator.
func TestBugASegmentThatIsLostWithItsMarkReadsAsLost(t *testing.T) {
	c := newCell(t)
	c.start(t).await(true).kill()
	reader, id := readerOf(t, c.objects), &nodev1.Segment{Nonce: 1}
	reader.latest.CellId = c.id()
	require.NoError(t, reader.putSegment(t.Context(), id, make([]byte, 100), false))
	for _, name := range []string{segment.Name(id), markOf(segment.Name(id))} {
		require.NoError(t, c.objects.Delete(t.Context(), reader.folder(), name))
	}
	_, err := reader.Read(t.Context(), &nodev1.Extent{Segment: id, Length: 100})
	require.NoError(t, err)
}
