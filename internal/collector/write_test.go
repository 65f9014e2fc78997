package collector

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/results/segment"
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

// shipAll tries again if it must, since on a busy machine the store can be too slow to show that it takes small objects.
func (c client) shipAll(req *nodev1.ShipRequest, postponed ...uint32) {
	require.Eventually(c.t, func() bool {
		resp, err := c.Ship(c.t.Context(), req)
		return err == nil && slices.Equal(resp.Postponed, postponed)
	}, patience, poll)
}

func TestAStoreWithALimitTakesResultsOfAnySize(t *testing.T) {
	c := newCell(t)
	req := requestOf(0, 600<<10, 600<<10, 2<<20, 600<<10, 10)
	rand.Read(req.Shipments[2].Result)
	c.startOn(t, limitedStore{c.objects, 1 << 20}).await(true).shipAll(req)

	reader, found := c.start(t).await(true), false
	for _, extent := range c.committed() {
		resp, err := reader.Read(t.Context(), extent)
		require.NoError(t, err)
		result, _, err := segment.Cut(resp.Data)
		require.NoError(t, err)
		found = found || bytes.Equal(result, req.Shipments[2].Result)
	}
	require.True(t, found)
}

func TestAResultThatTheStoreNeverTakesIsPostponed(t *testing.T) {
	c := newCell(t)
	c.startOn(t, limitedStore{c.objects, pieceBytes / 2}).await(true).shipAll(requestOf(0, 10, 1<<20, 10), 1)
}

func TestACommitThatBreaksOffOnANarrowLinkIsDivided(t *testing.T) {
	c := newCell(t)
	c.breaksCommitsOver.Store(200 << 10)
	resp, err := c.start(t).await(true).Ship(t.Context(), requestOf(100<<10, 1, 1, 1, 1))
	require.NoError(t, err)
	require.Empty(t, resp.Postponed)
	require.Len(t, c.committed(), 4)
}

// A slowStore moves 1 KiB a second.
type slowStore struct {
	store.Store
}

func (s *slowStore) move(ctx context.Context, bytes int) error {
	for range bytes >> 10 {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Second):
		}
		progress.Note(ctx)
	}
	return nil
}

func (s *slowStore) Put(ctx context.Context, _, _ string, data []byte) error {
	return s.move(ctx, len(data))
}

func (s *slowStore) Get(ctx context.Context, _, _ string, _ int64, into []byte) error {
	return s.move(ctx, len(into))
}

func (*slowStore) Mark(context.Context, string, string, string, []string) error { return nil }

func TestASlowStoreIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := readerOf(t, &slowStore{})
		require.NoError(t, c.putSegment(t.Context(), &nodev1.Segment{}, make([]byte, 300<<10), false))
		require.Len(t, keepReading(c, &nodev1.Extent{Segment: &nodev1.Segment{}, Length: 50 << 10}).GetData(), 50<<10)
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

func TestALostPieceReadsAsLost(t *testing.T) {
	c := newCell(t)
	c.start(t).await(true).kill()
	for i, suffix := range []string{"segment", piecePrefix + "1", piecePrefix + "3"} {
		reader, id := readerOf(t, c.objects), &nodev1.Segment{Nonce: uint64(i)}
		reader.latest.CellId = c.id()
		require.NoError(t, reader.putSegment(t.Context(), id, make([]byte, 4*pieceBytes), true))
		require.NoError(t, c.objects.Delete(t.Context(), reader.folder(), stemOf(segment.Name(id))+suffix))
		resp, err := reader.Read(t.Context(), &nodev1.Extent{Segment: id, Length: 4 * pieceBytes})
		require.NoError(t, err, suffix)
		require.Less(t, len(resp.Data), 4*pieceBytes)
	}
}
