package feed

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const tries = 20

func TestASilentCollectorIsWaitedForOnlyOnce(t *testing.T) {
	var r *Reader
	var c *cell
	for try := 0; c == nil || c.recalls.Load() == 0; try++ { // on a busy machine a recall can be given up before it arrives
		require.Less(t, try, tries)
		var cells []*cell
		r, cells = newCells(t, 1)
		c = cells[0]
		c.writerLives = true
		c.recallHangs.Store(true)
		c.add(10)
		ids, _ := drain(t, r, &apiv1.ReadFeedRequest{Run: "run"})
		require.Len(t, ids, 1)
	}
	require.EqualValues(t, 1, c.recalls.Load())

	r.paces.fellSilent(rpc.Target{Address: c.collector}) // again, since it has answered that read
	require.Equal(t, c.collector, r.inOrder(0, c.collector)[1])
	ids, _ := drain(t, r, &apiv1.ReadFeedRequest{Run: "run"})
	require.Len(t, ids, 1)
	require.EqualValues(t, 1, c.recalls.Load())
	require.Equal(t, c.collector, r.inOrder(0, c.collector)[0], "any answer ends the silence")
}

func TestASlowCollectorIsNotAskedTwiceForTheSameBytes(t *testing.T) {
	r, cells := newCells(t, 1)
	c := cells[0]
	c.writerLives = true
	const delay = 6 * collectorPatience / 5
	var reads atomic.Int32
	slow := func(context.Context) {
		reads.Add(1)
		time.Sleep(delay)
	}
	c.beforeRead.Store(&slow)
	req := &apiv1.ReadFeedRequest{Run: "run"}
	readOne := func() {
		c.add(10)
		ids, _ := drain(t, r, req)
		require.Len(t, ids, 1)
	}
	readOne()
	patience, _ := r.paces.get(rpc.Target{Address: c.collector})
	require.Greater(t, patience, delay)

	r.paces.answered(rpc.Target{Address: c.collector}, time.Hour) // the most patience, for a busy machine
	before := c.recalls.Load()
	direct := reads.Load() - before
	readOne()
	require.Greater(t, c.recalls.Load(), before)
	require.LessOrEqual(t, reads.Load()-c.recalls.Load(), direct, "it was read only by the recall")
}

func TestASlowCellsPagesShrinkToWhatItLoadsInTimeAndGrowAgain(t *testing.T) {
	r, cells := newCells(t, 1)
	var added []string
	for range 100 {
		added = append(added, cells[0].add(20<<10))
	}
	const fitting = leastLoadBytes / (20 << 10)
	req, first := &apiv1.ReadFeedRequest{Run: "run"}, &apiv1.ReadFeedResponse{}
	for try := 0; len(first.Results) < fitting; try++ { // a busy machine can cut a page short
		require.Less(t, try, tries)
		r.cells.Load().health[0].noteLoad(pageBytes, 1000*loadTarget)
		var err error
		first, err = r.Read(t.Context(), req)
		require.NoError(t, err)
		require.NotEmpty(t, first.Results)
	}
	require.Len(t, first.Results, fitting)
	require.False(t, first.CaughtUp)

	req.Cursor = first.Cursor
	rest, _ := drain(t, r, req)
	require.Equal(t, added[len(first.Results):], rest)

	h := new(health)
	h.noteLoad(pageBytes, 4*loadTarget)
	require.EqualValues(t, pageBytes/4, pageBytes-h.cutBytes.Load())
	h.noteLoad(pageBytes/4, time.Millisecond)
	h.noteLoad(pageBytes/2, time.Millisecond)
	require.Zero(t, h.cutBytes.Load())
}
