package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swarmbox/swarmbox/internal/async/backoff"
	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/async/retry"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A slow call proves nothing, since its scheduler may be waiting for others. So a scheduler is probed,
// with a trivial call, once it has answered nothing for a while. If the probe goes unanswered while
// other schedulers answer, the scheduler is silent, and its calls fail over. So do those of one that says
// that no worker responds to it, while creates are accepted through others, or a worker responds to another.

// overtakenBy is how much later than a slow call an accepted create must have been sent, to put that call's scheduler in
// doubt. When all the workers stall, no such create is accepted.
const overtakenBy = 250 * time.Millisecond

// A pool is what a client shares with those that are made from it.
type pool struct {
	unreported unreported

	schedulers  []*scheduler  // in the same order in every client
	cells       atomic.Uint32 // zero until a scheduler has said
	silentAfter time.Duration
	network     rpc.Network
	open        context.Context
	close       func()
	changes     changes
	pulls       sync.Map // by tag, its last *apiv1.Pull
	pauses      abandonedPauses
	refused     refusedLines

	mu           sync.Mutex   // guards the schedulers too
	learned      []*scheduler // those that the cluster has named
	learnAt      time.Time
	turn         int
	latency      retry.Latency
	throttle     retry.Throttle
	quickCreates quartile
	cuts         map[cut]time.Time // until when
	lastAccepted time.Time         // when the latest of the creates that were accepted was sent
	lastCreate   time.Time         // when the latest was sent
	comparedAt   time.Time         // when a slow create last led to questions about workers
}

type scheduler struct {
	apiv1.SwarmboxClient
	// bulk is a connection of its own, so that no create or probe waits behind megabytes.
	bulk apiv1.SwarmboxClient
	// output is for commands' output, and has a small window.
	output       apiv1.SwarmboxClient
	conns        []*grpc.ClientConn
	url, address string
	hungUp       atomic.Bool
	pool         *pool
	clock        clock

	pace     pace
	stall    stall
	heardAt  time.Time
	probedAt time.Time // zero unless it is being probed
	askedAt  time.Time // about its workers

	checkingReach sync.Mutex // held during a check, and for a while after
	shunnedUntil  time.Time
	cutUntil      time.Time // the latest of its cuts
	following     following
	// answering ends when the scheduler is found silent, and is replaced when it is back.
	answering context.Context
	silence   func()
}

func (p *pool) dial(url, address string) *scheduler {
	network := p.network
	s := &scheduler{url: url, address: address, pool: p, conns: []*grpc.ClientConn{
		network.DialPublic(address), network.DialPublic(address), network.DialPublic(address, grpc.WithStaticStreamWindowSize(outputWindowBytes)),
	}}
	s.SwarmboxClient, s.bulk, s.output = apiv1.NewSwarmboxClient(s.conns[0]), apiv1.NewSwarmboxClient(s.conns[1]), apiv1.NewSwarmboxClient(s.conns[2])
	s.answering, s.silence = context.WithCancel(context.Background())
	s.stall.begun = make(chan struct{})
	return s
}

func (s *scheduler) hangUp() {
	s.hungUp.Store(true)
	for _, conn := range s.conns {
		_ = conn.Close()
	}
}

// pick chooses a scheduler, round robin: among those that the call prefers, or else their stand-ins, or else those that the client
// prefers, or else all. It skips the last one tried and any that are silent, and a slow one if its like is quick. The context ends
// if the chosen one falls silent, unless there is no better one.
func (c *Client) pick(how manner, last *scheduler) (*scheduler, context.Context) {
	c.mu.Lock()
	defer c.mu.Unlock()
	const tiersIfQuick = 2
	now, inUse := time.Now(), c.inUse()
	tiers := [...][]*scheduler{how.preferred, how.standIns, how.preferred, how.standIns, inUse, c.schedulers, c.learned, {last}}
	if how.preferred == nil {
		tiers[0] = inUse
	}
	for i, choices := range tiers {
		for range choices {
			c.turn++
			switch s := choices[c.turn%len(choices)]; {
			case s == nil || s.answering.Err() != nil || s == last && i < len(tiers)-1 || i < tiersIfQuick && now.Before(s.pace.slowUntil):
			case i < tiersIfQuick && how.standIns != nil && s.stall.lasts():
			case s.isCutFrom(how.sandbox, now):
			case c.config.RetryFor < 0 || len(c.schedulers)+len(c.learned) == 1:
				return s, context.Background()
			default:
				return s, s.answering
			}
		}
	}
	return c.schedulers[rand.N(len(c.schedulers))], context.Background()
}

// watch runs a request that may rightly take as long as wait, and looks out for silence meanwhile.
func (s *scheduler) watch(ctx context.Context, wait, timeout time.Duration, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, wait+timeout)
	defer cancel()
	p, sentAt := s.pool, time.Now()
	p.mu.Lock()
	if wait == 0 && s.probedAt.IsZero() {
		p.latency.Sent(sentAt)
	}
	defer time.AfterFunc(wait+p.patience(), func() { s.suspect(ctx, sentAt.Add(wait)) }).Stop()
	p.mu.Unlock()

	err := request(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	if connectionFailed(err) {
		s.silence()
		s.probe()
	} else if ctx.Err() == nil {
		s.heardAt = time.Now()
		s.learnIfDue()
		if wait == 0 {
			p.latency.Answered(sentAt, s.heardAt)
		}
	}
	return err
}

// connectionFailed tells gRPC's own error from one that a scheduler sent.
func connectionFailed(err error) bool {
	s := status.Convert(err)
	return s.Code() == codes.Unavailable && len(s.Proto().GetDetails()) == 0
}

// suspect watches a slow call until it ends. At growing intervals it probes the scheduler, and checks whether the probe
// has gone unanswered.
func (s *scheduler) suspect(call context.Context, dueSince time.Time) {
	for p := s.pool; ; {
		p.mu.Lock()
		now, patience := time.Now(), p.patience()
		switch {
		case now.Sub(s.heardAt) < patience:
		case s.probedAt.IsZero() && p.throttle.Allow(now):
			s.probe()
		case !s.probedAt.IsZero() && now.Sub(s.probedAt) >= patience && p.latency.Overtaken(s.probedAt):
			s.silence()
		}
		if p.lastAccepted.Sub(dueSince) > overtakenBy && now.Sub(s.askedAt) > overtakenBy && s.answering.Err() == nil && p.throttle.Allow(now) {
			s.askedAt = now
			go s.leaveIfCutOff(call)
		}
		p.mu.Unlock()
		if !ctxtime.Sleep(call, max(patience, now.Sub(dueSince)/4)) {
			return
		}
	}
}

func (s *scheduler) workersSilent(ctx context.Context) bool {
	reply, _ := s.ping(ctx, DefaultAttemptTimeout)
	return reply.GetWorkersSilent()
}

func (s *scheduler) leaveIfCutOff(ctx context.Context) {
	if s.workersSilent(ctx) {
		s.pool.mu.Lock()
		defer s.pool.mu.Unlock()
		s.silence()
		s.probe()
	}
}

// watchCreate is for a create that is being sent. If it is slow, and no later one can overtake it, a worker's response
// to another scheduler stands in for that. The context must end with the call.
func (s *scheduler) watchCreate(call context.Context, sentAt time.Time) (stop func() bool) {
	p := s.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastCreate = sentAt
	return time.AfterFunc(2*overtakenBy, func() {
		other := s.otherToCompare(sentAt)
		if other == nil || !s.workersSilent(call) {
			return
		}
		if reply, _ := other.GetBatch(call, &apiv1.GetBatchRequest{AskWorker: true}); reply.GetWorkerResponded() {
			s.leaveIfCutOff(call) // which asks again, since a stall may just have ended
		}
	}).Stop
}

// otherToCompare returns nil if there is no other scheduler, no need for one, or no token.
func (s *scheduler) otherToCompare(sentAt time.Time) *scheduler {
	p := s.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	others := s.othersAnswering()
	if len(others) == 0 || p.lastCreate.Sub(sentAt) > overtakenBy || time.Since(p.comparedAt) < overtakenBy || !p.throttle.AllowSpare(time.Now()) {
		return nil
	}
	p.comparedAt = time.Now()
	return slices.MaxFunc(others, func(a, b *scheduler) int { return a.heardAt.Compare(b.heardAt) })
}

// othersAnswering is called with mu held.
func (s *scheduler) othersAnswering() []*scheduler {
	return slices.DeleteFunc(slices.Concat(s.pool.schedulers, s.pool.learned), func(other *scheduler) bool { return other == s || other.answering.Err() != nil })
}

func (p *pool) accepted(sentAt time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if sentAt.After(p.lastAccepted) {
		p.lastAccepted = sentAt
	}
}

func (p *pool) patience() time.Duration { return max(p.silentAfter, p.latency.Patience()) }

// probe pings the scheduler until it answers promptly, unless that is under way. It is called with mu held.
func (s *scheduler) probe() {
	if !s.probedAt.IsZero() {
		return
	}
	s.probedAt = time.Now()
	s.pool.latency.Sent(s.probedAt)
	go func() {
		pauses := backoff.Backoff{First: timing.RedialEvery, Urgent: timing.RedialEvery, Longest: time.Second}
		for !s.hungUp.Load() && !s.answers() && pauses.Wait(s.pool.open) {
		}
	}()
}

// answers pings the scheduler once, and reports whether the probing can end. A silent scheduler counts as back only once
// it answers promptly, and does not say that its workers are silent.
func (s *scheduler) answers() bool {
	p, sentAt := s.pool, time.Now()
	reply, err := s.ping(p.open, DefaultAttemptTimeout)
	if apiv1.ErrorOf(err).GetCode() == apiv1.Error_unavailable {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	s.heardAt = time.Now()
	p.latency.Answered(sentAt, s.heardAt)
	if s.answering.Err() != nil {
		if s.heardAt.Sub(sentAt) > p.patience() || reply.GetWorkersSilent() || s.heardAt.Before(s.shunnedUntil) {
			return false
		}
		s.answering, s.silence = context.WithCancel(context.Background())
	}
	s.probedAt = time.Time{}
	return true
}

func (s *scheduler) ping(ctx context.Context, timeout time.Duration) (*apiv1.Answers, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := s.GetBatch(ctx, &apiv1.GetBatchRequest{}) // costs nothing, whatever the fleet's size
	s.pool.learn(reply)
	if err == nil { // no other reply has the list
		s.pool.learnSchedulers(reply.Schedulers.GetAddresses())
	}
	return reply, err
}

func (p *pool) learn(reply *apiv1.Answers) {
	if reply.GetCells() > 0 {
		p.cells.Store(reply.Cells)
	}
}
