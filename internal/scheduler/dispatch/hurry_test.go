package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/async/retry"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/placement"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const usual = 10 * time.Millisecond

// newBusyScript has a lane with an offer out, whose workers answer in the usual time.
func newBusyScript() *script {
	s := newScript(1000, 1000, 1000)
	for range 100 {
		s.workers.Answered(s.Now().Add(-usual), s.Now())
	}
	s.lanes[0].out = 1
	s.create()
	return s
}

// gather returns the offer of so many single creates, which come while the newest is out. That one is then accepted.
func (s *script) gather(creates int) sentOffer {
	newest := s.offers[len(s.offers)-1]
	for range creates {
		s.create()
	}
	newest.accept()
	return s.offers[len(s.offers)-1]
}

func TestOnlyGatheredSinglesSkipTheRelay(t *testing.T) {
	s := newBusyScript()
	require.False(t, s.gather(leastGathered-1).Direct)
	require.True(t, s.gather(leastGathered).Direct)

	var batch []*Create
	for range fullOffer {
		batch = append(batch, &Create{Spec: &sandbox.Spec{CpuMillis: 1, MemoryMib: 1}, Done: func() {}})
	}
	s.Place(batch)
	require.Len(t, s.offers[len(s.offers)-1].Specs, fullOffer)
	require.False(t, s.offers[len(s.offers)-1].Direct, "a batch that is sent again would split every key")
}

func TestNothingIsHurriedWhileTheLedgerIsSilent(t *testing.T) {
	s := newBusyScript()
	s.offers[0].accept()
	s.wait(placement.SilentAfter/2 + time.Millisecond)
	s.create()
	gathered := s.gather(leastGathered)
	require.Len(t, gathered.Specs, leastGathered)
	require.False(t, gathered.Direct)
}

func TestAHurriedOfferIsHedgedEarlyOnlyIfItsWorkerIsToBlame(t *testing.T) {
	for name, test := range map[string]struct{ overtaken, responded, noTokens, hedged bool }{
		"overtaken":                 {overtaken: true, hedged: true},
		"every offer is late":       {},
		"it waits for its votes":    {overtaken: true, responded: true},
		"a tenth are hedged by now": {overtaken: true, noTokens: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newBusyScript()
			late := s.gather(leastGathered)
			s.wait(2 * usual)
			if s.create(); test.overtaken {
				s.offers[2].accept()
			}
			if test.responded {
				late.replied(&nodev1.PlaceResponse{Placements: make([]*nodev1.Placement, leastGathered)}, true)
			}
			for test.noTokens && s.throttle.AllowSpare(s.Now()) {
			}
			s.wait(retry.MinPatience - 2*usual)
			require.Equal(t, test.hedged, len(s.offers) > 3)
		})
	}
}
