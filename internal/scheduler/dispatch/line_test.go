package dispatch

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestNewCreatesWaitBehindOthersOnlyWhileTheHostsAreBusy(t *testing.T) {
	s := newScript(1000)
	last := func() sentOffer { return s.offers[len(s.offers)-1] }
	busy := func() {
		last().answer(&nodev1.Placement{Refusal: "its starts are late"}, nodev1.PlaceResponse_STARTS, plenty)
	}
	first := s.create()
	busy()
	s.wait(turnEvery)
	require.True(t, last().LastResort)
	busy()

	second := s.create()
	require.Zero(t, second.Attempts)
	s.wait(turnEvery)
	require.Len(t, last().Specs, 1)
	last().accept()
	require.True(t, first.Fresh)
	s.wait(turnEvery)
	last().accept()
	require.True(t, second.Fresh)

	require.EqualValues(t, 1, s.create().Attempts)
}

func TestALightCreateNeitherWaitsBehindAFloodNorIsShedWithIt(t *testing.T) {
	s := newScript(1000)
	busy := func() {
		s.offers[len(s.offers)-1].answer(&nodev1.Placement{Refusal: "its starts are late"}, nodev1.PlaceResponse_STARTS, plenty)
	}
	s.create()
	busy()
	s.wait(turnEvery)
	busy()
	s.load.beginFlood(s.Now())

	light := &Create{Spec: &sandbox.Spec{CpuMillis: 1, MemoryMib: 1}, Light: true, Done: func() {}}
	s.Place([]*Create{light})
	require.EqualValues(t, 1, light.Attempts)
	light.cameAt = light.cameAt.Add(-patience / 2)
	busy()
	s.create()
	s.wait(turnEvery)
	require.Same(t, light.Spec, s.offers[len(s.offers)-1].Specs[0])
}

func TestAFullOrDeadWorkerDoesNotEndAWaitForABusyHost(t *testing.T) {
	for name, fail := range map[string]func(sentOffer){
		"full": sentOffer.refuse,
		"dead": func(o sentOffer) { o.replied(nil, false) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(slices.Repeat([]uint32{100}, maxTries+2)...)
			c := s.create()
			for i := range maxTries {
				s.offers[i].answer(&nodev1.Placement{Refusal: "its starts are late"}, nodev1.PlaceResponse_STARTS, plenty)
			}
			s.wait(turnEvery)
			fail(s.offers[maxTries])
			require.Equal(t, backingOff, c.state)
			require.Len(t, s.offers, maxTries+1, "it has one offer in each turn")
			s.wait(turnEvery)
			s.offers[maxTries+1].accept()
			require.True(t, c.Fresh)
		})
	}
}
