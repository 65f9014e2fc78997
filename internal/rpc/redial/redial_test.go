package redial

import (
	"context"
	"net"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/timing"
)

// A link loses every SYN until it is mended. An attempt repeats its SYN each second, which is the most that any Linux does.
type link struct {
	mendedAt  time.Time
	roundTrip time.Duration

	mu   sync.Mutex
	syns int
}

func (l *link) dial(ctx context.Context) (net.Conn, error) {
	for ctx.Err() == nil {
		l.mu.Lock()
		l.syns++
		l.mu.Unlock()
		if time.Now().Before(l.mendedAt) {
			ctxtime.Sleep(ctx, time.Second)
		} else if ctxtime.Sleep(ctx, l.roundTrip) {
			conn, _ := net.Pipe()
			return conn, nil
		}
	}
	return nil, ctx.Err()
}

// cross returns how long after a cut a dial succeeds, and the SYNs that it has sent.
func cross(t *testing.T, outOfReachFor, cut, roundTrip time.Duration) (late time.Duration, syns int) {
	l := &link{roundTrip: roundTrip}
	synctest.Test(t, func(t *testing.T) {
		l.mendedAt = time.Now().Add(cut)
		_, err := race(t.Context(), time.Now().Add(-outOfReachFor), l.dial)
		require.NoError(t, err)
		late = time.Since(l.mendedAt)
	})
	return late, l.syns
}

func TestALinkIsFoundAsSoonAsItIsMendedHoweverSlowItIs(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, hastyFor - time.Millisecond, timing.SlowRoundTrip} {
		for cut := time.Millisecond; cut <= timing.HarmlessCut+time.Millisecond; cut += 50 * time.Millisecond {
			late, _ := cross(t, 0, cut, roundTrip)
			if roundTrip < hastyFor {
				require.Less(t, late, timing.RedialEvery+roundTrip)
			} else {
				require.LessOrEqual(t, late, 2*time.Second+2*roundTrip)
			}
		}
	}
}

func TestALongSilenceCostsAboutOneSYNASecond(t *testing.T) {
	const cut, hasty = time.Minute, int(hasteLasts/timing.RedialEvery) + 1
	late, syns := cross(t, 0, cut, time.Millisecond)
	require.LessOrEqual(t, late, time.Second+time.Millisecond)
	require.LessOrEqual(t, syns, hasty+75)

	_, syns = cross(t, cut, 5*time.Second, time.Millisecond)
	require.LessOrEqual(t, syns, 7, "to dial again must bring no more haste")
}

func TestALinkIsCrossedBehindALongQueue(t *testing.T) {
	const queue = 2 * timing.SlowRoundTrip
	late, _ := cross(t, time.Minute, 0, queue)
	require.Equal(t, queue, late)
}

func TestARefusalIsNotWaitedOut(t *testing.T) {
	_, err := new(Dialer).Dial(t.Context(), "127.0.0.1:1")
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
}
