package claim

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestADiskIsStuckOnlyWhileItWritesNothingOfWhatWaits(t *testing.T) {
	var h health
	at := func(seconds int64) time.Time { return time.Unix(1000+seconds, 0) }
	require.False(t, h.diskStuck(1, 1, at(0)))
	require.False(t, h.diskStuck(1, 2, at(60)), "it was idle")
	require.False(t, h.diskStuck(2, 3, at(63)), "it is only busy")
	require.True(t, h.diskStuck(2, 3, at(66)))
	require.False(t, h.diskStuck(3, 3, at(67)))
}

func TestACatchUpThatOnlyRepeatsItselfMakesNoProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := catchUp{keeper: &Keeper{}}
		try := func(bindings int) bool {
			time.Sleep(progressLasts)
			c.read = 0
			c.count(bindings)
			return c.keeper.health.catchingUp(time.Now())
		}
		require.True(t, try(10))
		require.False(t, try(10))
		require.True(t, try(11))
	})
}

// A slowStream gives an empty chunk after each of its delays.
type slowStream struct {
	grpc.ServerStreamingClient[nodev1.CopyChunk]
	ctx    context.Context
	delays []time.Duration
}

func (s *slowStream) Recv() (*nodev1.CopyChunk, error) {
	delay := s.delays[0]
	s.delays = s.delays[1:]
	select {
	case <-time.After(delay):
		return &nodev1.CopyChunk{}, nil
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
}

func TestACopyOutlastsTheSlowestLinkButNotASilentSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		open := func(ctx context.Context, delays []time.Duration, _ ...grpc.CallOption) (grpc.ServerStreamingClient[nodev1.CopyChunk], error) {
			return &slowStream{ctx: ctx, delays: delays}, nil
		}
		c := catchUp{keeper: &Keeper{}}
		stream := openChunks(t.Context(), &c, firstChunkTimeout, open, []time.Duration{timing.SlowRoundTrip + time.Millisecond, 4 * timing.SlowRoundTrip, time.Hour})
		for _, arrives := range []bool{true, true, false} {
			_, err := stream.next()
			require.Equal(t, arrives, err == nil)
		}
	})
}
