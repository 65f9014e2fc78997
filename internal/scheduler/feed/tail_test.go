package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestANewReaderOfACrowdedSchedulerAsksOnlyTheCellsThatHaveItsRun(t *testing.T) {
	r, cells := newCells(t, 8)
	r.reads.Store(2 * crowdedReads)
	for _, c := range cells {
		c.skip()
	}
	req := &apiv1.ReadFeedRequest{Run: "run", WaitS: 30}
	for _, c := range cells[:2] {
		want := c.add(-1)
		page, err := r.Read(t.Context(), req)
		require.NoError(t, err)
		require.Equal(t, []string{want}, page.Lost)
		req.Cursor = page.Cursor
	}
	for _, c := range cells[2:] {
		require.Zero(t, c.feeds.Load())
	}
}
