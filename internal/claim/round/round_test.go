package round

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/async/retry"
	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const hop, relayPatience, votePatience = time.Millisecond, retry.MinPatience, retry.MinPatience / 2

// ledger follows the seats.
const ledger = 3

// A script is a World with three witnesses and a ledger, in which a call takes two hops.
type script struct {
	now    time.Duration
	events []*event
	calls  map[string]int

	panel        *nodev1.Panel
	held         [3]map[string]*nodev1.Binding
	relays       [3]*Relay
	paused       [3]bool
	unread       [ledger + 1][]func()
	logged       map[string]*nodev1.Binding
	ledgerFrozen bool
	lateBy       time.Duration // is added to each hop
	ownSeatQuick bool          // the first seat's votes take no time, as a relay's own do
	minted       uint64
	largestVote  int
}

type event struct {
	at  time.Duration
	run func()
}

func newScript() *script {
	s := &script{calls: map[string]int{}, logged: map[string]*nodev1.Binding{}, panel: &nodev1.Panel{Epoch: 2, Base: 2, Fast: true}}
	for boot := range uint64(3) {
		s.panel.Seats, s.held[boot] = append(s.panel.Seats, &nodev1.Seat{Boot: boot}), map[string]*nodev1.Binding{}
		s.relays[boot] = NewRelay(NewClaimant(s, 1), boot, s.vote)
	}
	return s
}

func first(held map[string]*nodev1.Binding, claims []*nodev1.Binding) (kept []*nodev1.Binding) {
	for _, claim := range claims {
		if held[string(claim.Key)].GetId() == nil {
			held[string(claim.Key)] = claim
		}
		kept = append(kept, held[string(claim.Key)])
	}
	return kept
}

func (s *script) vote(req *nodev1.ClaimRequest) *nodev1.ClaimResponse {
	return &nodev1.ClaimResponse{Standing: nodev1.ClaimResponse_VOTES, Held: first(s.held[req.Boot], req.Claims)}
}

func (s *script) Now() time.Time { return time.Unix(0, int64(s.now)) }

func (s *script) After(d time.Duration, then func()) (stop func()) {
	e := &event{s.now + max(d, 0), then}
	s.events = append(s.events, e)
	return func() { e.run = func() {} }
}

func (s *script) run(d time.Duration) {
	for end := s.now + d; ; {
		slices.SortStableFunc(s.events, func(a, b *event) int { return int(a.at - b.at) })
		if len(s.events) == 0 || s.events[0].at > end {
			s.now = end
			return
		}
		e := s.events[0]
		s.events, s.now = s.events[1:], e.at
		e.run()
	}
}

func call[Resp any](s *script, name string, to uint64, silent bool, then func(*Resp), serve func(reply func(*Resp))) {
	s.calls[name]++
	end := func(resp *Resp) {
		reply := then
		then = func(*Resp) {}
		reply(resp)
	}
	deliver := func() {
		s.After(hop+s.lateBy, func() { serve(func(resp *Resp) { s.After(hop+s.lateBy, func() { end(resp) }) }) })
	}
	if silent {
		s.After(timing.CreateWithin, func() { end(nil) })
		s.unread[to] = append(s.unread[to], deliver)
	} else {
		deliver()
	}
}

// resume lets a paused seat read what was sent to it.
func (s *script) resume(seat uint64) {
	s.paused[seat] = false
	for _, deliver := range s.unread[seat] {
		deliver()
	}
}

func (s *script) Relay(seat *nodev1.Seat, req *nodev1.RelayRequest, then func(*nodev1.RelayResponse)) {
	call(s, "relay", seat.Boot, s.paused[seat.Boot], then, func(reply func(*nodev1.RelayResponse)) { s.relays[seat.Boot].Take(req, reply) })
}

func (s *script) Vote(seat *nodev1.Seat, req *nodev1.ClaimRequest, then func(*nodev1.ClaimResponse)) {
	s.largestVote = max(s.largestVote, len(req.Claims))
	if s.ownSeatQuick && seat.Boot == 0 {
		s.After(0, func() { then(s.vote(req)) })
		return
	}
	call(s, "vote", seat.Boot, s.paused[seat.Boot], then, func(reply func(*nodev1.ClaimResponse)) { reply(s.vote(req)) })
}

func (s *script) Decide(_ uint32, req *nodev1.DecideRequest, then func(*nodev1.DecideResponse)) {
	call(s, "decide", ledger, s.ledgerFrozen, then, func(reply func(*nodev1.DecideResponse)) {
		reply(&nodev1.DecideResponse{Panel: s.panel, Winners: first(s.logged, req.Candidates)})
	})
}

func (s *script) worker() *Claimant {
	c := NewClaimant(s, 1)
	c.Learn(s.panel)
	return c
}

// claim returns the winners' sequence numbers, which are zero until they are decided.
func (s *script) claim(c *Claimant, keys ...string) []uint64 {
	var claims []*nodev1.Binding
	for _, key := range keys {
		s.minted++
		claims = append(claims, &nodev1.Binding{Key: []byte(key), Id: &nodev1.ID{Seq: s.minted}})
	}
	winners := make([]uint64, len(keys))
	c.Resolve(0, claims, func(i int, winner *nodev1.Binding) { winners[i] = winner.Id.Seq })
	return winners
}

func TestAQuietRelayAddsNoWait(t *testing.T) {
	s := newScript()
	for i := range 10 {
		winners := s.claim(s.worker(), fmt.Sprint(i))
		s.run(4 * hop)
		require.EqualValues(t, i+1, winners[0])
	}
}

func TestABusyRelaySharesItsRounds(t *testing.T) {
	s := newScript()
	var all [][]uint64
	for i := range 2000 {
		all = append(all, s.claim(s.worker(), fmt.Sprint(i)))
		s.run(time.Second / 2000)
	}
	s.run(batchEvery + 4*hop)
	require.NotContains(t, slices.Concat(all...), uint64(0))
	require.Equal(t, 2000, s.calls["relay"])
	require.Less(t, s.calls["vote"], 3*260)
	require.Zero(t, s.calls["decide"])
}

func TestNoRoundHasMoreKeysThanAWorkerMaySend(t *testing.T) {
	s := newScript()
	var keys []string
	for i := range 3*nodev1.MaxBindings + 1 {
		keys = append(keys, fmt.Sprint(i))
	}
	winners := s.claim(s.worker(), keys...)
	s.run(time.Second)
	for i, winner := range winners {
		require.EqualValues(t, i+1, winner)
	}
	require.LessOrEqual(t, s.largestVote, nodev1.MaxBindings)
}

func TestARacedKeyNeedsNoLedger(t *testing.T) {
	s := newScript()
	s.ledgerFrozen = true
	a, b := s.claim(s.worker(), "key"), s.claim(s.worker(), "key")
	s.run(batchEvery + 4*hop)
	require.Equal(t, []uint64{1, 1}, slices.Concat(a, b))
}

func TestAKeyThatWaitsForTheLedgerDoesNotHoldUpItsBatch(t *testing.T) {
	s := newScript()
	s.ledgerFrozen, s.held[1]["split"] = true, &nodev1.Binding{Key: []byte("split"), Id: &nodev1.ID{Seq: 99}}
	winners := s.claim(s.worker(), "split", "other")
	s.run(votePatience + 4*hop)
	require.Equal(t, []uint64{0, 2}, winners)
	s.ledgerFrozen = false
	s.run(timing.CreateWithin)
	require.Equal(t, []uint64{1, 2}, winners)
}

func TestOnSlowLinksAKeyThatNeedsTheLedgerIsNotAskedAboutTwice(t *testing.T) {
	s := newScript()
	s.lateBy = 200 * time.Millisecond
	c := s.worker()
	for i := range 40 { // so that all have learnt how slow the links are
		s.claim(c, fmt.Sprint(i))
		s.run(2 * time.Second)
	}
	s.held[1]["split"], s.calls = &nodev1.Binding{Key: []byte("split"), Id: &nodev1.ID{Seq: 99}}, map[string]int{}
	s.relays[0].votes.Answered(s.Now().Add(-time.Second), s.Now())
	winners := s.claim(c, "split", "other")
	s.run(7 * s.lateBy)
	require.NotContains(t, winners, uint64(0))
	require.Equal(t, 1, s.calls["relay"])
}

// Its rounds would ask the ledger in the end, and a raced key has no time for that after the votes.
func TestOnTheSlowestLinksTheLedgerIsAskedWithTheFirstVote(t *testing.T) {
	s := newScript()
	s.lateBy, s.ownSeatQuick = 700*time.Millisecond, true
	c := s.worker()
	for i := range 40 {
		s.claim(c, fmt.Sprint(i))
		s.run(timing.CreateWithin)
	}
	s.held[1]["split"] = &nodev1.Binding{Key: []byte("split"), Id: &nodev1.ID{Seq: 99}}
	winners := s.claim(c, "split")
	s.run(4*s.lateBy + 10*hop)
	require.NotZero(t, winners[0])

	s.lateBy = 0
	s.claim(c, "the links are quick again")
	s.run(time.Second)
	s.calls = map[string]int{}
	s.claim(c, "key")
	s.run(time.Second)
	require.Zero(t, s.calls["decide"])
}

func TestASilentSeatIsWaitedForOnlyOnce(t *testing.T) {
	for seat := range 3 {
		s := newScript()
		s.paused[seat] = true
		c := s.worker()
		winners := s.claim(c, "first")
		s.run(relayPatience + votePatience + 6*hop)
		require.EqualValues(t, 1, winners[0], seat)

		s.run(time.Second)
		winners = s.claim(c, "second")
		s.run(6 * hop)
		require.EqualValues(t, 2, winners[0], seat)
	}
}

func TestACellIsStuckOnlyWhileNoWitnessVotes(t *testing.T) {
	s := newScript()
	s.paused = [3]bool{true, true, true}
	c := s.worker()
	winners := s.claim(c, "key")
	s.run(timing.CreateWithin + hop)
	require.True(t, c.Stuck(0))
	require.Less(t, s.calls["relay"], 8)

	s.resume(2)
	s.run(time.Second)
	require.EqualValues(t, 1, winners[0])
	require.False(t, c.Stuck(0))
}

func TestAClaimIsDecidedThoughAllThatWasSentToTheSeatsIsLost(t *testing.T) {
	s := newScript()
	s.paused = [3]bool{true, true, true}
	c := s.worker()
	winners := s.claim(c, "key")
	s.run(2 * time.Second)

	s.paused[2] = false
	s.run(6 * time.Second)
	require.EqualValues(t, 1, winners[0])
	require.False(t, c.Stuck(0))
}

func TestAWorkerHedgesLittleWhenEverySeatIsSilent(t *testing.T) {
	s := newScript()
	s.paused = [3]bool{true, true, true}
	c := s.worker()
	for i := range 100 {
		s.claim(c, fmt.Sprint(i))
		s.run(20 * time.Millisecond)
	}
	require.Equal(t, 100+retry.LoneReserve, s.calls["relay"])
	require.Zero(t, s.calls["decide"])
}

func TestOneRequestFindsTheRelayForAllThatWait(t *testing.T) {
	for silent, within := range map[[3]bool]time.Duration{{true}: 3 * relayPatience, {true, true}: 800 * time.Millisecond} {
		s := newScript()
		s.paused = silent
		c := s.worker()
		var all [][]uint64
		for i := range 20 {
			all = append(all, s.claim(c, fmt.Sprint(i)))
		}
		s.run(within)
		require.NotContains(t, slices.Concat(all...), uint64(0), silent)
	}
}

// In an idleRelays world some seats have been taken over. They say that the witnesses have voted, and decide few claims or none.
type idleRelays struct {
	*script
	seats   uint64
	decides int
}

func (s idleRelays) Relay(seat *nodev1.Seat, req *nodev1.RelayRequest, then func(*nodev1.RelayResponse)) {
	s.script.Relay(seat, req, func(resp *nodev1.RelayResponse) {
		if seat.Boot < s.seats {
			resp.Outcomes = resp.Outcomes[:s.decides]
		}
		then(resp)
	})
}

func TestARelayThatDecidesNothingIsPassedOver(t *testing.T) {
	var keys []string
	for i := range 100 {
		keys = append(keys, fmt.Sprint(i))
	}
	for _, world := range []idleRelays{{newScript(), 1, 0}, {newScript(), 2, 0}, {newScript(), 1, 1}} {
		c := NewClaimant(world, 1)
		c.Learn(world.panel)
		winners := world.claim(c, keys...)
		world.run(2 * rotateAfter)
		require.NotContains(t, winners, uint64(0))

		winners = world.claim(c, "next")
		world.run(batchEvery + 4*hop)
		require.NotZero(t, winners[0], "later claims go straight to the seat that worked")
	}
}

func TestAKeyThatNoSeatCanDecideMovesNoOtherClaim(t *testing.T) {
	world := idleRelays{newScript(), 3, 0}
	c := NewClaimant(world, 1)
	c.Learn(world.panel)
	world.claim(c, "key")
	for range timing.DecideWithin / rotateAfter {
		world.run(rotateAfter)
		require.Zero(t, c.cells[0].relay)
	}
	require.Less(t, world.calls["relay"], 60)
}

// stream makes 40 claims a second, and returns how long the slowest of those that were decided meanwhile took.
func (s *script) stream(c *Claimant, length time.Duration) (slowest time.Duration) {
	for end := s.now + length; s.now < end; s.run(25 * time.Millisecond) {
		s.minted++
		began, claim := s.now, &nodev1.Binding{Key: fmt.Append(nil, s.minted), Id: &nodev1.ID{Seq: s.minted}}
		c.Resolve(0, []*nodev1.Binding{claim}, func(int, *nodev1.Binding) { slowest = max(slowest, s.now-began) })
	}
	return slowest
}

func TestTwoSilentSeatsCostNoMoreTheSecondTime(t *testing.T) {
	s := newScript()
	c := s.worker()
	for n := range 3 {
		s.paused, s.unread = [3]bool{true, true}, [ledger + 1][]func(){}
		require.InDelta(t, 600*time.Millisecond, s.stream(c, 5*time.Second), float64(150*time.Millisecond))
		if n == 0 { // a woken process reads its calls in any order
			slices.Reverse(s.unread[0])
			slices.Reverse(s.unread[1])
		}
		s.resume(0)
		s.resume(1)
		s.run(10 * time.Second)
	}
}

func TestThoseThatWaitAtTheLastSeatFollowToAnEarlierOne(t *testing.T) {
	s := newScript()
	c := s.worker()
	c.cells[0].relay, s.paused[2] = 2, true
	var all [][]uint64
	for i := range 20 {
		all = append(all, s.claim(c, fmt.Sprint(i)))
	}
	s.run(3 * relayPatience)
	require.NotContains(t, slices.Concat(all...), uint64(0))
}

func TestANewTermSendsNobodyBackToASeatThatHasJustBeenSilent(t *testing.T) {
	s := newScript()
	c := s.worker()
	nextTerm := func() {
		s.panel = s.panel.CloneVT()
		s.panel.Term++
		c.Learn(s.panel)
	}
	s.paused = [3]bool{true, true}
	s.stream(c, time.Second)
	nextTerm()
	require.Equal(t, 2, c.cells[0].relay)
	s.run(timing.LostAfter)
	nextTerm()
	require.Zero(t, c.cells[0].relay, "all must meet at the first seat again")
}

func TestARelayThatHasStoodByForgetsHowSlowVotesOnceWere(t *testing.T) {
	s := newScript()
	c := s.worker()
	s.paused = [3]bool{true, false, true}
	first := s.stream(c, 5*time.Second)
	slices.Reverse(s.unread[2]) // a quick vote comes first, so the late ones pass for a slow link
	s.resume(0)
	s.run(time.Millisecond)
	s.resume(2)
	s.run(time.Second)
	c.cells[0].relay = 1
	s.claim(c, "last")
	s.run(timing.HarmlessCut)

	s.paused = [3]bool{true, false, true}
	require.LessOrEqual(t, s.stream(s.worker(), 2*time.Second), first)
}
