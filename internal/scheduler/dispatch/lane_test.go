package dispatch

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/async/retry"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/placement"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// In these tests cell 0 is in trouble, and cell 1 is sound. Each has one worker.

func newTwoCells(freeInTroubled uint32) *script {
	s := &script{}
	view := placement.NewView(2, rand.New(rand.NewPCG(1, 0)), func(uint32, uint64, string, string) placement.Conn { return s })
	for cell, free := range []uint32{freeInTroubled, 1000} {
		column := &nodev1.Digest_Column{Unit: 1, Amounts: []uint32{free}}
		joined := []*nodev1.WorkerInfo{{Incarnation: 1, Host: fmt.Sprint(cell), Capacity: plenty}}
		view.Update(s.Now(), uint32(cell), &nodev1.Digest{Joined: joined, Slots: column, CpuMillis: column, MemoryMib: column}, true)
	}
	s.Placer = New(s, view, 2)
	return s
}

// createIn also returns the offer that the create led to, if any.
func (s *script) createIn(home uint32) (*Create, *sentOffer) {
	c := &Create{Spec: &sandbox.Spec{CpuMillis: 1, MemoryMib: 1}, Done: func() {}}
	for n := 0; c.Key.Home(topology.FirstHomes(2)) != home; n++ {
		c.Key = sandbox.KeyOf(&sandbox.Spec{Key: fmt.Sprint(n)})
	}
	before := len(s.offers)
	s.Place([]*Create{c})
	if len(s.offers) == before {
		return c, nil
	}
	return c, &s.offers[before]
}

func (o sentOffer) acknowledge() {
	o.replied(&nodev1.PlaceResponse{Placements: []*nodev1.Placement{{}}}, true)
}

// pass moves the clock with no timers, so that nothing is hedged. The sound cell then places a create.
func (s *script) pass(d time.Duration) {
	s.now += d
	_, sound := s.createIn(1)
	sound.accept()
}

func TestRetriesThatFindTheirSandboxesDoNotHideAStuckCell(t *testing.T) {
	s := newTwoCells(1000)
	_, waiting := s.createIn(0)
	waiting.acknowledge()
	s.pass(stuckAfter)
	_, retried := s.createIn(0)
	retried.answer(&nodev1.Placement{Winner: winner}, 0, plenty)
	s.lanes[0].refuse([]*Create{{lane: s.lanes[0], Spec: &sandbox.Spec{}, Done: func() {}}})
	s.lookUps[0].found(0, winner)
	s.pass(time.Millisecond)
	require.True(t, s.lanes[0].stuck())

	waiting.answer(&nodev1.Placement{Winner: winner}, 0, plenty)
	s.createIn(0)
	require.False(t, s.lanes[0].stuck())
}

func TestASilentCellsCreatesStayOffOtherCellsWorkers(t *testing.T) {
	for _, recovers := range []bool{true, false} {
		s := newTwoCells(0)
		for range keepHomeOffers {
			s.createIn(0)
			s.wait(retry.MinPatience / 2) // for company
			s.offers[len(s.offers)-1].acknowledge()
		}
		require.EqualValues(t, 1, s.offers[keepHomeOffers-1].Cell())
		s.pass(keepHomeAfter)
		c, _ := s.createIn(0)
		s.wait(retry.MinPatience)
		require.Equal(t, backingOff, c.state)

		if recovers {
			s.offers[0].accept()
			s.wait(retry.MinPatience)
			require.Equal(t, offered, c.state)
		} else {
			s.pass(stuckAfter)
			s.wait(retry.MinPatience)
			require.Equal(t, apiv1.Error_unavailable, c.Error.GetCode())
		}
	}
}

func TestACellOnSlowLinksIsNotStuck(t *testing.T) {
	const hop = 950 * time.Millisecond
	s := newTwoCells(1000)
	_, waiting := s.createIn(0)
	s.pass(hop + waiting.Linger)
	waiting.acknowledge()
	s.pass(4 * hop)
	require.False(t, s.lanes[0].stuck())
	s.pass(2 * hop)
	require.True(t, s.lanes[0].stuck())
}

// Every cell's witnesses are slow, but for keys that are published.
func TestRetriesThatFindTheirSandboxesMakeNoCellStuck(t *testing.T) {
	for retriedIn := range uint32(2) {
		s := newTwoCells(1000)
		_, waiting := s.createIn(0)
		waiting.acknowledge()
		s.now += 2 * stuckAfter
		_, retried := s.createIn(retriedIn)
		retried.answer(&nodev1.Placement{Winner: winner}, 0, plenty)
		require.False(t, s.lanes[0].stuck(), "a retry in cell %d", retriedIn)
	}
}

// Cell 0's workers respond at once. Its witnesses may need 5 s for a key, or may never answer.
func TestACellThatMayBeOnlySlowGetsNo503UntilItsFirstAnswerIsOverdue(t *testing.T) {
	const every = 20 * time.Millisecond
	s := newTwoCells(1000)
	for s.now <= timing.CreateWithin {
		c, offer := s.createIn(0)
		require.NotNil(t, offer, "after %v: %v", s.now, c.Error)
		offer.acknowledge()
		s.lanes[0].newest = nil // so that the next waits for no company
		s.pass(every)
	}
	c, _ := s.createIn(0)
	require.Equal(t, apiv1.Error_unavailable, c.Error.GetCode())
}

func TestACellThatMayBeOnlySlowHoldsBoundedMemory(t *testing.T) {
	const inputBytes = 256 << 10
	s := newTwoCells(1000)
	first, waiting := s.createIn(0)
	waiting.acknowledge()
	s.pass(stuckAfter + time.Millisecond)
	held, spec := 0, &sandbox.Spec{CpuMillis: 1, MemoryMib: 1, Stdin: make([]byte, inputBytes)}
	for range 1000 {
		c := &Create{Spec: spec, Key: first.Key, Done: func() {}}
		s.Place([]*Create{c})
		s.wait(time.Millisecond)
		if c.Error == nil {
			held++
		}
	}
	require.Greater(t, held, stuckOut)
	require.Less(t, held, stuckOut+maxSparedBytes/(specCopies*inputBytes))
}
