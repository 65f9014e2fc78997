package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/platform/ctxtime"
	"github.com/swarmbox/swarmbox/internal/platform/rpc"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// A call that has taken probeAfter makes the client ask its scheduler something trivial. If
	// nothing at all comes back in probeTimeout, the scheduler is silent and its calls fail over.
	// Failing over on slowness alone would double the load on a cluster that is merely busy.
	probeAfter   = 30 * time.Millisecond
	probeTimeout = 60 * time.Millisecond
	// secondChance is for when it was this process that stalled, with the answer waiting unread.
	secondChance = 10 * time.Millisecond
	reprobeEvery = 200 * time.Millisecond

	callTimeout    = 10 * time.Second
	connectTimeout = 30 * time.Second
)

// schedulers hands out the schedulers in turn, passing over those that are silent.
type schedulers struct {
	all    []*scheduler
	turn   atomic.Uint64
	closed context.Context
	stop   func()
}

type scheduler struct {
	name string
	// Results have a connection of their own, so that no create waits behind megabytes of them.
	api, feed apiv1.SwarmboxClient
	conns     []*grpc.ClientConn
	closed    context.Context

	answers atomic.Uint64
	probing atomic.Bool
	// silent is closed when the scheduler is found silent, and replaced when it answers again.
	silent atomic.Pointer[chan struct{}]
}

// dialSchedulers needs one of them to answer. The rest may be down.
func dialSchedulers(ctx context.Context, network rpc.Network, list []Scheduler) (*schedulers, error) {
	p := &schedulers{}
	p.closed, p.stop = context.WithCancel(context.Background())
	errs := make([]error, len(list))
	var dialing sync.WaitGroup
	for i, at := range list {
		s := &scheduler{name: at.Name, closed: p.closed, conns: []*grpc.ClientConn{network.Dial(at.Address), network.Dial(at.Address)}}
		s.api, s.feed = apiv1.NewSwarmboxClient(s.conns[0]), apiv1.NewSwarmboxClient(s.conns[1])
		s.silent.Store(new(make(chan struct{})))
		p.all = append(p.all, s)
		dialing.Go(func() { errs[i] = s.ping(ctx, connectTimeout) })
	}
	dialing.Wait()
	// Neighbours in the list may share a machine, and other shards have the same list.
	rand.Shuffle(len(p.all), func(i, j int) { p.all[i], p.all[j] = p.all[j], p.all[i] })
	last := errors.New("none was given")
	for _, last = range errs {
		if last == nil {
			return p, nil
		}
	}
	p.close()
	return nil, fmt.Errorf("no scheduler answers: %w", last)
}

func (p *schedulers) close() {
	p.stop()
	for _, s := range p.all {
		for _, conn := range s.conns {
			_ = conn.Close()
		}
	}
}

// pick returns a scheduler, other than avoid if it can, and a channel that is closed if it falls
// silent. When there is nowhere better to go the channel is nil.
func (p *schedulers) pick(avoid *scheduler) (*scheduler, <-chan struct{}) {
	for range p.all {
		s := p.all[p.turn.Add(1)%uint64(len(p.all))]
		silent := *s.silent.Load()
		select {
		case <-silent:
		default:
			if s != avoid {
				return s, silent
			}
		}
	}
	if avoid != nil && !avoid.probing.Load() {
		return avoid, *avoid.silent.Load()
	}
	return p.all[rand.IntN(len(p.all))], nil
}

// call runs one request, which may rightly take as long as wait, and watches for silence meanwhile.
func (s *scheduler) call(ctx context.Context, wait time.Duration, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, wait+callTimeout)
	defer cancel()
	defer time.AfterFunc(wait+probeAfter, s.probe).Stop()
	err := request(ctx)
	if err == nil {
		s.answers.Add(1)
	} else {
		go s.probe()
	}
	return err
}

// probe finds out whether the scheduler is silent and, if so, returns when it no longer is.
func (s *scheduler) probe() {
	if s.probing.Swap(true) {
		return
	}
	defer s.probing.Store(false)
	answers := s.answers.Load()
	if s.ping(s.closed, probeTimeout) == nil || s.answers.Load() > answers || s.ping(s.closed, secondChance) == nil {
		return
	}
	close(*s.silent.Load())
	for s.ping(s.closed, reprobeEvery) != nil && ctxtime.Sleep(s.closed, reprobeEvery) {
	}
	s.silent.Store(new(make(chan struct{})))
}

func (s *scheduler) ping(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := s.api.GetBatch(ctx, &apiv1.GetBatchRequest{}) // costs nothing, whatever the fleet's size
	return err
}

// insist repeats a request, through one scheduler after another, while its outcome is unknown.
func (p *schedulers) insist(ctx context.Context, request func(context.Context, apiv1.SwarmboxClient) error) error {
	var s *scheduler
	for try := 0; ; try++ {
		s, _ = p.pick(s)
		err := s.call(ctx, 0, func(ctx context.Context) error { return request(ctx, s.api) })
		if codeOf(err) != apiv1.Error_unavailable || !ctxtime.Sleep(ctx, backoff(try)) {
			return err
		}
	}
}

// backoff is the pause after a try that failed. The first failover is at once.
func backoff(try int) time.Duration {
	const first, longest = 10 * time.Millisecond, time.Second
	if try == 0 {
		return 0
	}
	limit := min(first<<min(try, 10), longest)
	return limit/2 + rand.N(limit/2)
}

func codeOf(err error) apiv1.Error_Code { return apiv1.ErrorOf(err).GetCode() }

// Fleet returns the cluster as some scheduler sees it.
func (g *Generator) Fleet(ctx context.Context) (fleet *apiv1.Fleet, err error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	err = g.schedulers.insist(ctx, func(ctx context.Context, api apiv1.SwarmboxClient) (err error) {
		fleet, err = api.GetFleet(ctx, &apiv1.GetFleetRequest{})
		return err
	})
	return fleet, err
}
