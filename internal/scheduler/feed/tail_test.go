package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func knowsEndsFrom(r *Reader, run string, firstCell int) bool {
	r.tails.mu.Lock()
	defer r.tails.mu.Unlock()
	w := r.tails.watches[run]
	return w != nil && !slices.ContainsFunc(w.cells[firstCell:], func(cell recent) bool { return !cell.endKnown })
}

func TestANewReaderOfACrowdedSchedulerAsksOnlyTheCellsThatHaveItsRun(t *testing.T) {
	r, cells := newCells(t, 8)
	r.reads.Store(2 * crowdedReads)
	for _, c := range cells {
		c.skip()
	}
	req := &apiv1.ReadFeedRequest{Run: "run", WaitS: 30}
	for _, c := range cells[:2] {
		want := c.add(-1)
		// A page that ends before a cell's first poll leaves that cell unread, and the next must then ask it.
		c.mu.Lock()
		go func() {
			defer c.mu.Unlock()
			for t.Context().Err() == nil && !knowsEndsFrom(r, req.Run, 2) {
				time.Sleep(time.Millisecond)
			}
		}()
		page, err := r.Read(t.Context(), req)
		require.NoError(t, err)
		require.Equal(t, []string{want}, page.Lost)
		req.Cursor = page.Cursor
	}
	for _, c := range cells[2:] {
		require.Zero(t, c.feeds.Load())
	}
}
