package feed

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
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
		require.True(t, apiv1.ErrorOf(err).GetObjectFailing(), "so that the reader does not give up")
		later := c.add(1)
		got, _ = drain(t, r, req)
		require.Equal(t, []string{later}, got)

		c.failThrough.Store(0)
		got, code = drain(t, r, req)
		require.Equal(t, []string{failing}, got)
		require.Zero(t, code)
		require.Empty(t, c.damage)
		at, err := parseCursor(req, len(cells), 0)
		require.NoError(t, err)
		require.Zero(t, at.gaps())
	}
}

func TestAStretchOfFailingEntriesIsOneGap(t *testing.T) {
	r, cells := newCells(t, 1)
	var want []string
	for range maxGaps + 3 {
		want = append(want, cells[0].add(1))
		cells[0].skip()
	}
	cells[0].failFrom.Store(2)
	cells[0].failThrough.Store(2*maxGaps + 3)
	req := &apiv1.ReadFeedRequest{Run: "run"}
	got, _ := drain(t, r, req)
	require.Equal(t, []string{want[0], want[len(want)-1]}, got)
	require.Less(t, len(req.Cursor), 50)

	cells[0].failThrough.Store(0)
	rest, code := drain(t, r, req)
	require.Zero(t, code)
	require.ElementsMatch(t, want[1:len(want)-1], rest)
}

// Results fail and come back at random, in more places than a cursor has room for.
func TestEachResultComesOnceWhateverTheStoreFails(t *testing.T) {
	r, cells := newCells(t, 2)
	random := rand.New(rand.NewPCG(1, 2))
	var want, got []string
	for i := range 4 * maxGaps {
		want = append(want, cells[i%2].addAdjacent(1+random.IntN(4))...)
	}
	req := &apiv1.ReadFeedRequest{Run: "run"}
	for _, percent := range []int{40, 50, 10, 0} {
		for _, c := range cells {
			c.failing.Clear()
			for position := range uint64(len(c.entries)) {
				if random.IntN(100) < percent {
					c.failing.Store(position+1, true)
				}
			}
		}
		more, code := drain(t, r, req)
		require.NotEmpty(t, more)
		require.Equal(t, percent == 0, code == 0, "only a reader that has had them all is told that there are no more")
		got = append(got, more...)
	}
	slices.Sort(want)
	slices.Sort(got)
	require.Equal(t, want, got)
	require.Empty(t, cells[0].damage)
}

func TestOnlyAReaderThatAsksCanCatchUpPastUnreadableResults(t *testing.T) {
	r, cells := newCells(t, 1)
	ids := cells[0].addAdjacent(5)
	cells[0].failing.Store(uint64(3), true)
	req := &apiv1.ReadFeedRequest{Run: "run", CatchUp: true}
	page, err := r.Read(t.Context(), req)
	require.NoError(t, err)
	require.Len(t, page.Results, 4, "a bad sector keeps no other result waiting")
	require.Equal(t, ids[2:3], page.Unreadable)
	require.False(t, page.CaughtUp)

	req.Cursor, req.WithUnreadable = page.Cursor, true
	page, err = r.Read(t.Context(), req)
	require.NoError(t, err)
	require.True(t, isEmpty(page) && page.CaughtUp)
	require.Equal(t, ids[2:3], page.Unreadable)

	cells[0].failing.Clear()
	req.Cursor = page.Cursor
	got, _ := drain(t, r, req)
	require.Equal(t, ids[2:3], got)
}

func TestAPartialPageThatLeavesAGapUntriedIsNotCaughtUp(t *testing.T) {
	r, cells := newCells(t, 2)
	req := &apiv1.ReadFeedRequest{Run: "run"}
	for i, gaps := range []int{2 * maxGapsTried, 1} {
		c := cells[i]
		for range gaps {
			c.addAdjacent(2)
			c.failing.Store(uint64(len(c.entries)-1), true)
		}
		got, _ := drain(t, r, req)
		require.Len(t, got, gaps)
	}
	cells[0].hung.Store(true)
	req.Partial = true
	errs := make(chan error, 8) // each page draws its gaps at random
	for range cap(errs) {
		go func() {
			_, err := r.Read(t.Context(), req)
			errs <- err
		}()
	}
	for range cap(errs) {
		require.Equal(t, apiv1.Error_unavailable, apiv1.ErrorOf(<-errs).GetCode(), "the cell that answers still owes a result")
	}
}

func TestAGapThatExpiresIsToldWithTheCursorAfterIt(t *testing.T) {
	r, cells := newCells(t, 1)
	cells[0].addAdjacent(2)
	cells[0].failing.Store(uint64(1), true)
	req := &apiv1.ReadFeedRequest{Run: "run"}
	drain(t, r, req)
	cells[0].expiredBefore.Store(2)
	_, err := r.Read(t.Context(), req)
	require.Equal(t, apiv1.Error_expired, apiv1.ErrorOf(err).GetCode())

	req.Cursor = apiv1.ErrorOf(err).GetCursor()
	later := cells[0].add(1)
	got, code := drain(t, r, req)
	require.Zero(t, code)
	require.Equal(t, []string{later}, got)
}

func TestAGapGivesUpOnlyWhatHasExpired(t *testing.T) {
	r, cells := newCells(t, 1)
	c := cells[0]
	c.add(1)
	kept := c.add(1)
	c.add(1)
	c.failThrough.Store(2)
	req := &apiv1.ReadFeedRequest{Run: "run"}
	drain(t, r, req)
	c.expiredBefore.Store(1)
	c.failThrough.Store(0)
	_, err := r.Read(t.Context(), req)
	require.Equal(t, apiv1.Error_expired, apiv1.ErrorOf(err).GetCode())

	req.Cursor = apiv1.ErrorOf(err).GetCursor()
	got, code := drain(t, r, req)
	require.Zero(t, code)
	require.Equal(t, []string{kept}, got)
}

func TestAFeedGoesOnPastAnIndexThatTheStoreIsFailing(t *testing.T) {
	r, cells := newCells(t, 1)
	c, filed := cells[0], cells[0].add(1)
	var builder feedindex.Builder
	builder.Add(c.entries[0])
	c.segments[100], c.index = builder.Pack(0, 1)
	c.index.Copies = []*nodev1.Segment{{Nonce: 100, Index: true}}
	c.failFrom.Store(100)
	c.failThrough.Store(100)
	later := c.add(1)
	req := &apiv1.ReadFeedRequest{Run: "run", WithUnreadable: true}
	got, code := drain(t, r, req)
	require.Equal(t, []string{later}, got)
	require.Equal(t, apiv1.Error_unavailable, code, "no page can name what it owes")

	c.failThrough.Store(0)
	got, code = drain(t, r, req)
	require.Zero(t, code)
	require.Equal(t, []string{filed}, got)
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
