package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestOnlyTimeThatWasQueuedShutsTheWindow(t *testing.T) {
	const took, burst = 500 * time.Millisecond, 900
	offeredAfter := func(queued time.Duration) int {
		s := newScript(1000)
		s.create()
		s.now += took
		placed := []*nodev1.Placement{{Winner: winner, Fresh: true}}
		s.offers[0].replied(&nodev1.PlaceResponse{Placements: placed, Free: plenty, Last: true, QueuedUs: uint32(queued.Microseconds())}, true)
		var creates []*Create
		for range burst {
			creates = append(creates, &Create{Spec: &sandbox.Spec{CpuMillis: 1, MemoryMib: 1}, Done: func() {}})
		}
		s.Place(creates)
		return s.lanes[0].offered
	}
	require.Equal(t, burst, offeredAfter(time.Millisecond))
	require.Equal(t, leastQueued, offeredAfter(took))
}

// Witnesses that cannot vote still give the sandboxes that are published.
func TestRetriesThatFindTheirSandboxesDoNotShutTheWindowInAStall(t *testing.T) {
	const queued = 10 * time.Millisecond
	s := newScript(1000)
	s.create()
	s.now += patience
	s.create()
	s.now += queued
	found := []*nodev1.Placement{{Winner: winner}}
	s.offers[1].replied(&nodev1.PlaceResponse{Placements: found, Free: plenty, Last: true, QueuedUs: uint32(queued.Microseconds())}, true)
	require.Greater(t, s.lanes[0].room(s.Now()), 10*leastQueued)
}
