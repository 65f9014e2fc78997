package collector

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/rpc/wire"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/store"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A limitedStore refuses large objects, as one behind a proxy does.
type limitedStore struct {
	store.Store
	most int
}

func (s limitedStore) Put(ctx context.Context, folder, name string, data []byte) error {
	if len(data) > s.most {
		return errors.New("too large")
	}
	return s.Store.Put(ctx, folder, name, data)
}

func requestOf(exitBytes int, sizes ...int) *nodev1.ShipRequest {
	req := &nodev1.ShipRequest{Worker: "worker"}
	for _, bytes := range sizes {
		exit := &nodev1.Change{Run: strings.Repeat("r", exitBytes)}
		req.Shipments = append(req.Shipments, &nodev1.Shipment{Exit: exit, Result: make([]byte, bytes)})
	}
	return req
}

func TestASegmentThatIsTooLargeIsDividedAndAResultThatIsSoIsPostponed(t *testing.T) {
	c := newCell(t)
	collector := c.startOn(t, limitedStore{c.objects, 1 << 20}).await(true)
	req := requestOf(0, 600<<10, 600<<10, 2<<20, 600<<10, 10)
	// On a busy machine the store can be too slow to show that it takes small objects.
	require.Eventually(t, func() bool {
		resp, err := collector.Ship(t.Context(), req)
		return err == nil && fmt.Sprint(resp.Postponed) == "[2]"
	}, patience, poll)
	require.GreaterOrEqual(t, len(c.committed()), 4)
}

func TestACommitThatBreaksOffOnANarrowLinkIsDivided(t *testing.T) {
	c := newCell(t)
	c.breaksCommitsOver.Store(200 << 10)
	resp, err := c.start(t).await(true).Ship(t.Context(), requestOf(100<<10, 1, 1, 1, 1))
	require.NoError(t, err)
	require.Empty(t, resp.Postponed)
	require.Len(t, c.committed(), 4)
}

// A slowStore moves 1 KiB a second, and may hide that it does.
type slowStore struct {
	store.Store
	hides bool
}

func (s *slowStore) move(ctx context.Context, bytes int) error {
	for range bytes >> 10 {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Second):
		}
		if !s.hides {
			progress.Note(ctx)
		}
	}
	return nil
}

func (s *slowStore) Put(ctx context.Context, _, _ string, data []byte) error {
	return s.move(ctx, len(data))
}

func (s *slowStore) Get(ctx context.Context, _, _ string, _ int64, into []byte) error {
	return s.move(ctx, len(into))
}

func TestASlowStoreIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := readerOf(t, &slowStore{})
		require.NoError(t, c.putSegment(t.Context(), &nodev1.Segment{}, make([]byte, 300<<10), false))
		require.Len(t, keepReading(c, &nodev1.Extent{Segment: &nodev1.Segment{}, Length: 50 << 10}), 50<<10)
	})
}

func TestALargeResultGetsMoreTimeInAStoreThatHidesItsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := readerOf(t, &slowStore{hides: true})
		put := func() error { return c.putSegment(t.Context(), &nodev1.Segment{}, make([]byte, 100<<10), true) }
		for range 3 {
			require.Equal(t, progress.ErrStalled, put())
		}
		require.NoError(t, put())
	})
}

func TestOneCertificateCannotShipPastItsShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s shares
		taken := 0
		for began := time.Now(); time.Since(began) < 10*time.Second; {
			require.NoError(t, s.take(t.Context(), "greedy", 1<<20))
			taken += 1 << 20
		}
		require.LessOrEqual(t, taken, shareBurstBytes+10*shareBytesPerS)
		require.Error(t, s.take(t.Context(), "greedy", shareBurstBytes))
		require.NoError(t, s.take(t.Context(), "other", shareBurstBytes))
	})
}

// breakOff is what a ledger's narrow link does to a large commit.
func breakOff(ctx context.Context) error {
	wire.StillWorking(ctx)
	return sandbox.Unavailable("the connection was lost")
}
