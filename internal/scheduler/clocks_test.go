package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/topology"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func digestAt(steady time.Duration, life uint64) *nodev1.Digest {
	return &nodev1.Digest{SteadyMs: steady.Milliseconds(), Panel: &nodev1.Panel{Life: life}}
}

func TestASchedulerWhoseClockStoppedDropsWhatItHeld(t *testing.T) {
	s := New(Config{Ledgers: topology.Ledgers{{rpctest.Dead}}})
	defer s.ledgers().Close()
	s.clocks.hear(time.Now(), 0, digestAt(time.Minute, 1), true)
	require.NoError(t, s.checkCaller(t.Context()))

	s.clocks.hear(time.Now(), 0, digestAt(time.Hour, 1), true)
	require.ErrorContains(t, s.checkCaller(t.Context()), "just woken")
	s.view.Update(time.Now(), 0, digestOfOne(1, 1000, rpctest.Serve(t, &nodev1.Worker_ServiceDesc, nodev1.UnimplementedWorkerServer{})), true)
	defer s.view.Close()
	sent := make(chan bool)
	for _, offer := range s.view.Search(0).Offers(time.Now(), []*sandbox.Spec{{CpuMillis: 1, MemoryMib: 1}}) {
		s.placer.Do(func() { s.placer.Offer(0, offer, func(_ *nodev1.PlaceResponse, reached bool) { sent <- reached }) })
	}
	require.False(t, <-sent)
	require.False(t, s.clocks.justWoke(time.Now().Add(timing.CreateWithin)))
}

func TestALedgersTroublesAreNoPause(t *testing.T) {
	c, now := cellClocks{cells: map[uint32]*cellClock{}}, time.Now()
	c.hear(now, 0, digestAt(time.Minute, 1), true)
	c.hear(now, 0, digestAt(time.Hour, 1), false)  // the replica has caught up
	c.hear(now, 0, digestAt(time.Minute, 1), true) // another is far behind
	require.Equal(t, time.Hour.Milliseconds(), c.read(now, 0))
	c.hear(now, 0, digestAt(time.Hour, 1), true)
	c.hear(now, 0, digestAt(2*time.Hour, 2), true) // a new life
	require.False(t, c.justWoke(now))

	// The ledger is down for a minute, and its clock stops meanwhile.
	for up := time.Duration(0); up <= 11*time.Minute; up += time.Second {
		c.hear(now.Add(time.Minute+up), 0, digestAt(2*time.Hour+up, 2), false)
	}
	require.Equal(t, (2*time.Hour + 11*time.Minute).Milliseconds(), c.read(now.Add(12*time.Minute), 0))
}

// Workers would refuse all its offers, and it would then take the next replica's first digest for a pause of its own.
func TestAReplicaThatFallsBehindDoesNotSetAClockBack(t *testing.T) {
	for _, slowerBy := range []time.Duration{2, 1000} {
		c, now := cellClocks{cells: map[uint32]*cellClock{}}, time.Now()
		const lasts = 10 * time.Minute
		for passed := time.Duration(0); passed <= lasts; passed += time.Second {
			c.hear(now.Add(passed), 0, digestAt(time.Hour+passed/slowerBy, 1), passed == 0)
		}
		require.Equal(t, (time.Hour + lasts).Milliseconds(), c.read(now.Add(lasts), 0))
		c.hear(now.Add(lasts), 0, digestAt(time.Hour+lasts, 1), true)
		require.False(t, c.justWoke(now.Add(lasts)))
	}
}
