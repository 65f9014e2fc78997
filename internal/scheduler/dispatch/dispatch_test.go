package dispatch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/async/retry"
	"github.com/swarmbox/swarmbox/internal/lab/simulation/timeline"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/placement"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// These tests play the workers and witnesses by hand. Package traffic has the placer under load.

type script struct {
	*Placer
	timeline timeline.Timeline
	now      time.Duration
	offers   []sentOffer
	lookUps  []sentLookUp
	dropped  int // connections
}

type sentOffer struct {
	*placement.Offer
	replied func(*nodev1.PlaceResponse, bool)
}

type sentLookUp struct {
	keys  []*nodev1.Binding
	found func(int, *nodev1.Binding)
}

func (s *script) Now() time.Time       { return time.Unix(1e9, 0).Add(s.now) }
func (s *script) Drop()                { s.dropped++ }
func (s *script) wait(d time.Duration) { s.timeline.Run(&s.now, s.now+d, func() bool { return false }) }

func (s *script) After(d time.Duration, then func()) func() {
	s.timeline.Add(s.now+d, func() { then() })
	return func() { then = func() {} }
}

func (s *script) Offer(_ uint32, offer *placement.Offer, replied func(*nodev1.PlaceResponse, bool)) func() {
	s.offers = append(s.offers, sentOffer{offer, replied})
	return func() {}
}

func (s *script) LookUp(_ uint32, keys []*nodev1.Binding, found func(int, *nodev1.Binding)) {
	s.lookUps = append(s.lookUps, sentLookUp{keys, found})
}

var (
	winner = &nodev1.Binding{Id: &nodev1.ID{Incarnation: 1, Seq: 1}}
	plenty = &apiv1.Resources{Slots: 1000, CpuMillis: 1000, MemoryMib: 1000}
)

// newScript has one cell, of workers with so many slots free.
func newScript(free ...uint32) *script {
	s := &script{}
	view := placement.NewView(1, rand.New(rand.NewPCG(1, 0)), func(uint32, uint64, string, string) placement.Conn { return s })
	column := &nodev1.Digest_Column{Unit: 1, Amounts: free}
	digest := &nodev1.Digest{Slots: column, CpuMillis: column, MemoryMib: column}
	for i := range free {
		digest.Joined = append(digest.Joined, &nodev1.WorkerInfo{Incarnation: uint32(i + 1), Host: fmt.Sprint(i), Capacity: plenty})
	}
	view.Update(s.Now(), 0, digest, true)
	s.Placer = New(s, view, 1)
	return s
}

func (s *script) create() *Create {
	c := &Create{Spec: &sandbox.Spec{CpuMillis: 1, MemoryMib: 1}, Done: func() {}}
	s.Place([]*Create{c})
	return c
}

func (o sentOffer) answer(placed *nodev1.Placement, behind nodev1.PlaceResponse_Behind, free *apiv1.Resources) {
	resp := &nodev1.PlaceResponse{Behind: behind, Free: free, Last: true}
	for range o.Specs {
		resp.Placements = append(resp.Placements, placed)
	}
	o.replied(resp, true)
}

func (o sentOffer) accept() { o.answer(&nodev1.Placement{Winner: winner, Fresh: true}, 0, plenty) }
func (o sentOffer) refuse() { o.answer(&nodev1.Placement{Refusal: "it is full"}, 0, nil) }

func TestSinglesThatComeWhileAnOfferIsOutShareTheNext(t *testing.T) {
	s := newScript(1000)
	for range 20 {
		s.workers.Answered(s.Now().Add(-10*time.Millisecond), s.Now())
	}
	s.lanes[0].out = 1
	for range 5 {
		s.create()
	}
	require.Len(t, s.offers, 1, "the first does not wait")
	s.offers[0].accept()
	require.Len(t, s.offers[1].Specs, 4)

	s.create()
	s.wait(20 * time.Millisecond)
	require.Len(t, s.offers, 3, "nor does any wait long for a silent worker")
}

func TestTheRoomThatALoserHoldsIsAskedForAgain(t *testing.T) {
	s := newScript(1)
	c := s.create()
	s.offers[0].answer(&nodev1.Placement{Refusal: "it is full"}, nodev1.PlaceResponse_DECISIONS, plenty)
	require.Len(t, s.offers, 1)
	s.wait(retry.MinPatience / 2)
	s.offers[1].accept()
	require.True(t, c.Fresh)
}

func TestARefusalIsOnlyForAKeyThatIsNotBoundAndSaysWhenToComeBack(t *testing.T) {
	s := newScript(0)
	var creates []*Create
	for i := range 3 {
		creates = append(creates, s.create())
		s.offers[i].refuse()
	}
	require.Equal(t, lookingUp, creates[0].state)
	s.lookUps[0].found(0, &nodev1.Binding{})
	require.Equal(t, apiv1.Error_refused, creates[0].Error.Code)
	require.Positive(t, creates[0].Error.RetryAfterS)

	require.Len(t, s.lookUps[1].keys, 2, "those that waited share a look-up")
	s.lookUps[1].found(0, winner)
	require.Same(t, winner, creates[1].Winner)
	s.GiveUp(creates)
	require.Equal(t, apiv1.Error_unavailable, creates[2].Error.Code)
	require.Zero(t, s.lanes[0].out)
}

func TestNothingIsRefusedWhileAWorkerMayYetStartIt(t *testing.T) {
	s := newScript(1, 1)
	c := s.create()
	s.wait(retry.MinPatience)
	s.offers[1].refuse()
	s.lookUps[0].found(0, &nodev1.Binding{})
	require.Equal(t, offered, c.state)
	s.offers[0].replied(nil, true)
	s.lookUps[1].found(0, &nodev1.Binding{})
	require.Equal(t, apiv1.Error_unavailable, c.Error.Code)
}

func TestWorkersThatCannotBeReachedAreNotSaidToBeFull(t *testing.T) {
	s := newScript(1, 1, 1)
	c := s.create()
	for i := range 3 {
		s.offers[i].replied(nil, false)
	}
	s.lookUps[0].found(0, &nodev1.Binding{})
	require.Equal(t, apiv1.Error_unavailable, c.Error.Code)

	c = s.create()
	s.now += patience
	for s.throttle.Allow(s.Now()) {
		continue
	}
	s.offers[3].replied(nil, false)
	s.lookUps[1].found(0, &nodev1.Binding{})
	require.Equal(t, apiv1.Error_unavailable, c.Error.Code, "with no token to try another")
}

func TestAKeyIsNotSaidToHaveExpiredWhileAWorkerMayFindItFree(t *testing.T) {
	expired := func(o sentOffer) {
		o.answer(&nodev1.Placement{Winner: &nodev1.Binding{Id: winner.Id, Expired: true}}, 0, plenty)
	}
	hedged := func(rest ...func(sentOffer)) *Create {
		s := newScript(1, 1)
		c := s.create()
		s.wait(retry.MinPatience)
		expired(s.offers[1])
		require.Equal(t, offered, c.state)
		for i, reply := range rest {
			reply(s.offers[2*i]) // the first, and one more
		}
		return c
	}
	require.True(t, hedged(sentOffer.accept).Fresh)
	require.True(t, hedged(expired).Winner.Expired)
	require.Equal(t, apiv1.Error_unavailable, hedged(func(o sentOffer) { o.replied(nil, true) }, expired).Error.Code)
}

func TestAFirstAttemptIsRefusedWithNoLookUp(t *testing.T) {
	s := newScript(0)
	c := &Create{Spec: &sandbox.Spec{CpuMillis: 1, MemoryMib: 1}, FirstAttempt: true, Done: func() {}}
	s.Place([]*Create{c})
	s.offers[0].refuse()
	require.Equal(t, apiv1.Error_refused, c.Error.Code)
	require.Empty(t, s.lookUps)
}

func TestAWorkerThatWaitsForItsWitnessesIsNotHedged(t *testing.T) {
	s := newScript(1, 1)
	c := s.create()
	s.offers[0].replied(&nodev1.PlaceResponse{Placements: []*nodev1.Placement{{}}}, true)
	s.wait(retry.MaxPatience)
	require.Len(t, s.offers, 1)
	s.offers[0].accept()
	require.True(t, c.Fresh)
}

func TestWhenEveryWorkerIsSilentOnlyTheNewestOfferIsHedged(t *testing.T) {
	s := newScript(slices.Repeat([]uint32{100}, 20)...)
	for range 60 {
		s.create()
		s.wait(10 * time.Millisecond)
	}
	require.Equal(t, 60, len(s.offers))
	s.wait(time.Second)
	for _, hedge := range s.offers[60:] {
		require.Same(t, s.offers[59].Specs[0], hedge.Specs[0])
	}
}

func TestABlockedCreateGoesToNoWorkerButFindsItsSandbox(t *testing.T) {
	s, blocked := newScript(1), sandbox.BadRequest("no")
	for i, held := range []*nodev1.Binding{{}, winner} {
		c := &Create{Spec: &sandbox.Spec{CpuMillis: 1, MemoryMib: 1}, Blocked: blocked, Done: func() {}}
		s.Place([]*Create{c})
		s.lookUps[i].found(0, held)
		require.Equal(t, i == 0, c.Error.GetMessage() == blocked.Message)
		require.Equal(t, i == 1, c.Winner == winner)
	}
	require.Empty(t, s.offers)
}

func TestAnOfferEndsOnceHoweverManyBadResponsesItGets(t *testing.T) {
	s := newScript(1)
	c := s.create()
	for range 3 {
		s.offers[0].replied(&nodev1.PlaceResponse{}, true)
	}
	s.offers[0].replied(nil, true)
	s.GiveUp([]*Create{c})
	for _, later := range s.offers[1:] {
		later.replied(nil, true)
	}
	s.view.Close()
	require.Equal(t, 1, s.dropped, "a connection is closed once it has no offers")
	require.Zero(t, s.lanes[0].out)
}

func TestACreateThatOutlastedAPauseIsNotOfferedAgain(t *testing.T) {
	s := newScript(1, 1)
	c := s.create()
	s.now += time.Hour
	s.offers[0].replied(nil, true)
	require.Len(t, s.offers, 1)
	require.Equal(t, apiv1.Error_unavailable, c.Error.Code)
	require.Zero(t, s.lanes[0].out)
}

func TestAWorkerThatIsCutFromItsWitnessesIsHedgedOnceLaterKeysAreDecided(t *testing.T) {
	s := newScript(100, 100)
	c := s.create()
	s.offers[0].replied(&nodev1.PlaceResponse{Placements: []*nodev1.Placement{{}}}, true)
	s.wait(cutOffAfter + time.Millisecond)
	s.create()
	s.offers[1].accept()
	s.wait(2 * cutOffAfter)
	require.Same(t, c.Spec, s.offers[2].Specs[0])
}

func TestEveryOfferOfABurstLeavesASilentWorkerHoweverFewTokensThereAre(t *testing.T) {
	s := newScript(1000)
	var creates []*Create
	for range 5 * retry.SharedReserve {
		creates = append(creates, s.create())
	}
	frozen := len(s.offers)
	require.Equal(t, len(creates), frozen)
	column := &nodev1.Digest_Column{Unit: 1, Amounts: []uint32{1000, 1000}}
	joined := []*nodev1.WorkerInfo{{Incarnation: 2, Host: "sound", Capacity: plenty}}
	s.view.Update(s.Now(), 0, &nodev1.Digest{Slots: column, CpuMillis: column, MemoryMib: column, Joined: joined}, false)
	for answered := frozen; s.now < 4*retry.MinPatience; s.wait(time.Millisecond) {
		for ; answered < len(s.offers); answered++ {
			s.offers[answered].accept()
		}
	}
	for _, c := range creates {
		require.True(t, c.Fresh)
		require.EqualValues(t, 2, c.Attempts)
	}
}
