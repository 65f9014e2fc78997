package etcdlog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/swarmbox/swarmbox/internal/timing"
)

// paces is a group's paces on a network whose delays the test sets.
type paces struct {
	now      time.Time
	all      []*pace
	onTheWay map[*raftpb.Message]time.Time
}

const never = time.Hour

func newPaces(size int) *paces {
	g := &paces{now: time.Unix(1000, 0), onTheWay: map[*raftpb.Message]time.Time{}}
	for self := range size {
		g.all = append(g.all, newPace(self, size))
	}
	g.pass(time.Second, func(int, int) time.Duration { return 0 })
	return g
}

// pass returns how often each replica ticks in that time.
func (g *paces) pass(d time.Duration, delay func(from, to int) time.Duration) []int {
	ticks := make([]int, len(g.all))
	for range d / tick {
		for from, p := range g.all {
			ticked, pulses := p.next(g.now)
			if ticked {
				ticks[from]++
			}
			for _, m := range pulses {
				g.onTheWay[m] = g.now.Add(delay(from, int(m.GetTo())-1))
			}
		}
		g.now = g.now.Add(tick)
		for m, due := range g.onTheWay {
			if due.Before(g.now) {
				g.all[m.GetTo()-1].hear(m, g.now)
				delete(g.onTheWay, m)
			}
		}
	}
	return ticks
}

func TestAMajorityTicksAtFullSpeedWithoutTheRest(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		g, dead := newPaces(size), size/2
		ticks := g.pass(5*time.Second, func(from, to int) time.Duration {
			if min(from, to) < dead {
				return never
			}
			return 0
		})
		for replica, n := range ticks {
			require.Equal(t, replica >= dead, g.all[replica].inTouch(g.now))
			if replica >= dead {
				require.EqualValues(t, 5*time.Second/tick, n)
			}
		}
	}
}

func TestAnElectionTimeoutOutlastsASlowRoundTrip(t *testing.T) {
	g := newPaces(3)
	for range 10 {
		ticks := g.pass(timing.SlowRoundTrip, func(int, int) time.Duration { return timing.SlowRoundTrip / 2 })
		require.Positive(t, ticks[0])
		require.Less(t, ticks[0], electionTicks)
		require.True(t, g.all[0].inTouch(g.now))
	}
}

func TestTimeStandsStillInACutUntilAPeerNeedsTheLeaderToGiveUp(t *testing.T) {
	g := newPaces(3)
	cut := func(int, int) time.Duration { return never }
	require.Less(t, g.pass(time.Minute, cut)[0], electionTicks)

	g.all[0].asked(g.now)
	require.GreaterOrEqual(t, g.pass(time.Second, cut)[0], 2*electionTicks)
}
