package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// claimDirectly is claim for one key, by a new worker.
func (s *script) claimDirectly(key string) *uint64 {
	s.minted++
	winner, claims := new(uint64), []*nodev1.Binding{{Key: []byte(key), Id: &nodev1.ID{Seq: s.minted}}}
	s.worker().ResolveDirectly(0, claims, func(_ int, found *nodev1.Binding) { *winner = found.Id.Seq })
	return winner
}

func TestADirectClaimTakesOneRoundTrip(t *testing.T) {
	s := newScript()
	winner := s.claimDirectly("k")
	s.run(2 * hop)
	require.EqualValues(t, 1, *winner)
	s.run(timing.CreateWithin)
	require.Equal(t, map[string]int{"vote": 3}, s.calls)
}

func TestNoOneSeatHoldsUpADirectClaim(t *testing.T) {
	for seat := range 3 {
		s := newScript()
		s.paused[seat] = true
		winner := s.claimDirectly("k")
		s.run(votePatience + 4*hop)
		require.EqualValues(t, 1, *winner)
	}
}

func TestADirectClaimAndARelayedOneAgree(t *testing.T) {
	for lead := range 4 {
		s := newScript()
		relayed := s.claim(s.worker(), "k")
		s.run(hop / 2 * time.Duration(lead))
		direct := s.claimDirectly("k")
		s.run(relayPatience)
		require.NotZero(t, *direct)
		require.Equal(t, relayed[0], *direct)
	}
}

func TestADirectClaimThatIsLostGoesToTheRelay(t *testing.T) {
	s := newScript()
	s.paused = [3]bool{true, true, true}
	winner := s.claimDirectly("k")
	s.paused = [3]bool{}
	s.run(rotateAfter + 4*hop)
	require.EqualValues(t, 1, *winner)
	require.Equal(t, 1, s.calls["relay"])
}
