package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/worker/lease"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A shuffle is one worker's real lease and a ledger, with a network that drops, repeats and reorders all that they say.
// It tries far more orders of publishes than the simulation has time for.
type shuffle struct {
	*testCell
	t           *testing.T
	random      *rand.Rand
	lease       *lease.Lease
	incarnation uint32
	fenced      bool

	bulk    *nodev1.PublishRequest // repeated until it is answered
	sent    []*nodev1.PublishRequest
	answers []*nodev1.PublishResponse
	chores  []*ledgerv1.Command

	undecided, running, recorded, abandoned []uint64
	acknowledged                            map[uint64]bool
	minted, segments                        uint64
	heard                                   map[string]bool // of the cancelled runs
	cancelled                               []string
}

func newShuffle(t *testing.T, seed uint64) *shuffle {
	s := &shuffle{testCell: newCell(), t: t, random: rand.New(rand.NewPCG(seed, 0))}
	s.acknowledged, s.heard = map[uint64]bool{}, map[string]bool{}
	s.apply(New(Config{Retention: 4 * time.Second, ResultRetention: time.Hour}).ReplaceRetentions(s.Retention(), s.ResultRetention()))
	join := &nodev1.JoinRequest{Worker: &nodev1.WorkerInfo{Name: "w"}, Nonce: s.random.Uint64()}
	s.apply(&ledgerv1.Command{Join: join})
	s.incarnation, s.lease = s.Joined(join).Incarnation, lease.New("w", s.Joined(join))
	s.lease.FullBytes, s.lease.SmallBytes = 20+s.random.IntN(200), s.random.IntN(100)
	s.exchange()
	return s
}

// pick returns any item of a list. It stays there too, if stays is true.
func pick[T any](s *shuffle, list *[]T, stays bool) (item T, ok bool) {
	if len(*list) == 0 {
		return item, false
	}
	i := s.random.IntN(len(*list))
	item = (*list)[i]
	if !stays {
		*list = slices.Delete(*list, i, i+1)
	}
	return item, true
}

func (s *shuffle) oneIn(n int) bool { return s.random.IntN(n) == 0 }

func (s *shuffle) id(seq uint64) sandbox.ID { return sandbox.ID{Incarnation: s.incarnation, Seq: seq} }

func (s *shuffle) mint() {
	if s.lease.Accepting(s.now) {
		s.minted = s.lease.Mint()
		s.undecided = append(s.undecided, s.minted)
	}
}

func (s *shuffle) decide() {
	switch seq, ok := pick(s, &s.undecided, false); {
	case !ok:
	case s.oneIn(5):
		s.lease.Void(seq)
	case s.oneIn(5):
		s.lease.Abandon(seq)
		s.abandoned = append(s.abandoned, seq)
	default:
		s.running = append(s.running, seq)
		if !s.oneIn(4) { // or else it ends before its start is noted
			s.lease.Note(change(seq, apiv1.State_running))
		}
	}
}

func (s *shuffle) exit() {
	if seq, ok := pick(s, &s.running, false); ok {
		exit := change(seq, apiv1.State_exited)
		exit.ExitCode = -1 // so that it is larger than the start
		s.recorded = append(s.recorded, seq)
		s.lease.Note(exit)
	}
}

func (s *shuffle) ship() {
	seq, ok := pick(s, &s.recorded, true) // a spool may repeat any
	if !ok {
		return
	}
	s.segments++
	req := &nodev1.CommitRequest{
		Segment: &nodev1.Segment{BornMs: s.ClockMs(s.now), Nonce: s.segments, Folder: s.Folder()},
		Entries: []*nodev1.CommitRequest_Entry{{Incarnation: s.incarnation, Worker: "w", Exit: change(seq, apiv1.State_exited), Length: 10}},
	}
	s.apply(&ledgerv1.Command{Commit: req})
	require.Empty(s.t, s.Committed(req).Refused)
	s.acknowledged[seq] = true
	require.EqualValues(s.t, len(s.acknowledged), s.head.Counts.Stored, "each result that is acknowledged counts once")
}

func (s *shuffle) adopt() {
	if seq, ok := pick(s, &s.abandoned, true); ok {
		winner := &nodev1.Binding{Id: s.id(seq).Proto(), Run: fmt.Sprint("run-", s.random.IntN(2))}
		s.apply(&ledgerv1.Command{Adopt: &nodev1.AdoptRequest{Winners: []*nodev1.Binding{winner}}})
	}
}

func (s *shuffle) cancel() {
	run := fmt.Sprintf("%0700d", len(s.cancelled)) // a renewal's answer has room for three
	began := s.Now(s.now)
	for nonce := range 1 + s.random.Uint64N(5)/4 { // a second is overtaken, so answers leave it out
		s.apply(&ledgerv1.Command{CancelRun: &nodev1.CancelRunRequest{Run: run, Nonce: nonce, Began: began}})
		s.cancelled = append(s.cancelled, run)
	}
}

func (s *shuffle) send() {
	req := s.lease.NextOrBare(s.now)
	if req.Bulk {
		s.bulk = req
	}
	s.sent = append(s.sent, req)
}

func (s *shuffle) arrive(req *nodev1.PublishRequest, deferred bool) {
	command := s.Publish(req.CloneVT(), s.now)
	if deferred {
		DeferChanges(command.Publish)
	}
	s.apply(command)
	s.answers = append(s.answers, s.Published(req))
}

func (s *shuffle) deliver() {
	req, ok := pick(s, &s.sent, s.oneIn(4))
	if s.bulk != nil && s.oneIn(6) {
		req, ok = s.bulk, true
	}
	if ok && !s.oneIn(4) {
		s.arrive(req, s.oneIn(4))
	}
}

func (s *shuffle) hear(resp *nodev1.PublishResponse) {
	s.fenced = s.fenced || !s.lease.Acknowledged(resp, s.now)
	if s.fenced {
		return
	}
	for _, run := range resp.CancelledRuns {
		require.False(s.t, s.heard[run], "a run is cancelled twice")
		s.heard[run] = true
	}
}

func (s *shuffle) answer() {
	if resp, ok := pick(s, &s.answers, false); ok && !s.oneIn(4) {
		s.hear(resp)
	}
}

// exchange is one publish on a sound network.
func (s *shuffle) exchange() {
	if !s.lease.BulkOnItsWay() {
		s.send()
		s.bulk = s.sent[len(s.sent)-1]
	}
	s.arrive(s.bulk, false)
	s.hear(s.answers[len(s.answers)-1])
}

// tick lets time pass. The chores that fall due may be applied much later.
func (s *shuffle) tick() {
	s.now = s.now.Add(time.Duration(s.random.IntN(600)) * time.Millisecond)
	s.chores = append(s.chores, s.Chores(s.now, true, 0)...)
	if !s.oneIn(3) {
		s.apply(s.chores...)
		s.chores = s.chores[:s.random.IntN(min(len(s.chores), 2)+1)]
	}
}

func (s *shuffle) restart() {
	restored, err := Restore(testConfig, s.Checkpoint(), s.now)
	require.NoError(s.t, err)
	restored.CaughtUp(s.now)
	s.State = restored
}

func (s *shuffle) check() {
	if s.incarnations[s.incarnation].Ended {
		deadBy := s.lease.Deadline().Add(timing.FenceWithin - timing.Lease)
		require.True(s.t, s.now.After(deadBy), "the verdict came before the fence")
		return
	}
	progress := s.KillProgress()
	for i, run := range s.cancelled {
		if !s.heard[run] && progress.CarriedOut(run, uint64(i+1)) {
			require.Fail(s.t, "KillRun returns before the worker has heard of it")
		}
	}
	for _, seq := range slices.Concat(s.undecided, s.running) {
		if fate, _, _ := s.find(s.id(seq)); fate != nodev1.AuditResponse_PENDING && fate != nodev1.AuditResponse_KEPT {
			require.Fail(s.t, "a live sandbox is given up", "%d is %s", seq, fate)
		}
	}
}

func TestInAnyOrderOfPublishesEachResultCountsOnceAndTheMarkGoesOn(t *testing.T) {
	const seeds, steps = 100, 900
	survived := 0
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newShuffle(t, seed)
			var acts []func()
			for _, act := range []func(){s.mint, s.decide, s.exit, s.ship, s.send, s.deliver, s.deliver, s.answer, s.answer, s.tick} {
				acts = append(acts, slices.Repeat([]func(){act}, 2+s.random.IntN(8))...)
			}
			acts = append(acts, s.adopt, s.cancel, s.restart)
			for range steps {
				acts[s.random.IntN(len(acts))]()
				s.check()
			}
			for len(s.undecided)+len(s.running) > 0 {
				s.decide()
				s.exit()
			}
			for range steps {
				if !s.fenced && (!s.lease.AllTaken() || s.lease.Waiting() || s.lease.BulkOnItsWay()) {
					s.exchange()
				}
			}
			for s.exchange(); len(s.acknowledged) < len(s.recorded); {
				s.ship()
			}
			if !s.fenced {
				survived++
				require.True(t, s.lease.AllTaken())
				require.Greater(t, s.incarnations[s.incarnation].Last.Settled, s.minted, "the mark has stopped")
			}
		})
	}
	require.Greater(t, survived, seeds/4)
	require.Less(t, survived, seeds, "no run reached a verdict")
}
