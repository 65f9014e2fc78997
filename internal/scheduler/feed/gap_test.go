package feed

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestAFeedGoesOnPastAFailingEntryAndComesBackForIt(t *testing.T) {
	r, cells := newCells(t, 2)
	for _, waitS := range []float64{0, 0.1} {
		req := &apiv1.ReadFeedRequest{Run: "run", WaitS: waitS}
		_, code := drain(t, r, req)
		require.Zero(t, code)
		c := cells[1]
		before, failing := c.add(1), c.add(1)
		c.failFrom.Store(uint64(len(c.entries)))
		c.failThrough.Store(uint64(len(c.entries)))
		after := c.add(1)

		got, code := drain(t, r, req)
		require.Equal(t, []string{before, after}, got)
		require.Equal(t, apiv1.Error_unavailable, code, "an empty page would say that there is no more")
		_, err := r.Read(t.Context(), req)
		require.True(t, apiv1.ErrorOf(err).GetObjectFailing(), "so that the reader waits for the verdict")
		later := c.add(1)
		got, _ = drain(t, r, req)
		require.Equal(t, []string{later}, got)

		c.failThrough.Store(0)
		got, code = drain(t, r, req)
		require.Equal(t, []string{failing}, got)
		require.Zero(t, code)
		require.Empty(t, c.damage)
		at, err := parseCursor(req, len(cells))
		require.NoError(t, err)
		require.Zero(t, at.gaps())
	}
}

func TestAFeedWaitsOnceItsCursorHasNoRoomForAGap(t *testing.T) {
	r, cells := newCells(t, 1)
	var want []string
	for range maxGaps + 3 {
		want = append(want, cells[0].add(1))
	}
	cells[0].failFrom.Store(2)
	cells[0].failThrough.Store(maxGaps + 2)
	req := &apiv1.ReadFeedRequest{Run: "run"}
	got, _ := drain(t, r, req)
	require.Equal(t, want[:1], got)

	cells[0].failThrough.Store(0)
	rest, code := drain(t, r, req)
	require.Zero(t, code)
	require.ElementsMatch(t, want[1:], rest)
}

func TestAReadThatCrossesANarrowLinkHasNoDeadline(t *testing.T) {
	r, cells := newCells(t, 1)
	cells[0].add(1)
	var limited atomic.Bool
	cells[0].beforeRead.Store(new(func(ctx context.Context) {
		_, has := ctx.Deadline()
		limited.Store(has)
	}))
	got, _ := drain(t, r, &apiv1.ReadFeedRequest{Run: "run"})
	require.Len(t, got, 1)
	require.False(t, limited.Load())
}
