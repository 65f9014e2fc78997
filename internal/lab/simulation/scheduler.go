package simulation

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/claim"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/dispatch"
	"github.com/swarmbox/swarmbox/internal/scheduler/placement"
	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const createTimeout = timing.CreateWithin

// A scheduler is a placer's World. All of them run in the client's process.
type scheduler struct {
	*process
	claimant *claim.Claimant
	placer   *dispatch.Placer
}

type workerAddress string

func (workerAddress) Drop() {}

// addScheduler gives it a view that is up to so stale, when all is well.
func (p *process) addScheduler(staleness time.Duration) *scheduler {
	s := &scheduler{process: p, claimant: p.newClaimant()}
	view := placement.NewView(p.ledgers.FirstCells(), p.random, func(_ uint32, _ uint64, _, address string) placement.Conn { return workerAddress(address) })
	s.placer = dispatch.New(s, view, p.ledgers.FirstCells())
	for _, c := range p.cells {
		p.Go(func() {
			for ; ; p.sleep(p.between(0, staleness)) {
				if digest := query(p, c.number, firstDigest, &nodev1.WatchRequest{}); digest != nil {
					must(p.ledgers.Hear(digest.Map))
					view.Grow(len(digest.Map.GetCells()))
					s.placer.Follow(digest.Map)
					if int(c.number) >= len(digest.Map.GetCells()) && int(c.number) >= p.ledgers.FirstCells() {
						continue // it was rebuilt, and a scheduler that had no map would not be watching it
					}
					s.claimant.LearnFromLedger(digest.Panel)
					view.Update(p.clock(), c.number, digest, true)
				}
			}
		})
	}
	return s
}

// firstDigest returns the one that a watch begins with, which is complete.
func firstDigest(replica nodev1.LedgerClient, ctx context.Context, req *nodev1.WatchRequest, _ ...grpc.CallOption) (*nodev1.Digest, error) {
	stream, err := replica.Watch(ctx, req)
	if err != nil {
		return nil, err
	}
	return stream.Recv()
}

func (p *process) newClaimant() *claim.Claimant {
	return claim.NewClaimant(p.ledgers, rpc.NewPeers(p.node))
}

func (s *scheduler) After(d time.Duration, then func()) (stop func()) {
	stopTimer := s.process.After(d, then)
	return func() { stopTimer() }
}

func (s *scheduler) create(spec *sandbox.Spec, done func(*dispatch.Create)) {
	c := &dispatch.Create{Spec: spec, Key: sandbox.KeyOf(spec)}
	c.Done = func() { done(c) }
	s.placer.Place([]*dispatch.Create{c})
	s.after(createTimeout, func() { s.placer.GiveUp([]*dispatch.Create{c}) })
}

func (s *scheduler) Offer(home uint32, offer *placement.Offer, replied func(*nodev1.PlaceResponse, bool)) (cancel func()) {
	req := offer.Request(s.claimant.Panel(home))
	to := s.network.addresses[string(offer.Conn().(workerAddress))].process
	taken, over, sentAt := false, false, s.now
	reply := func(resp *nodev1.PlaceResponse) {
		if !over {
			over = true
			replied(resp, true)
		}
	}
	serve := func() {
		var resp *nodev1.PlaceResponse
		age := s.now - sentAt
		if w, ok := to.serves.(*worker); ok && !taken && age < createTimeout { // unlike other calls, an offer is never sent again: a refusal would then prove nothing
			taken = true
			resp = w.place(home, req, age)
		}
		to.send(s.process, func() { reply(resp) })
	}
	s.send(to, func() { to.Go(serve) })
	s.after(createTimeout, func() { reply(nil) })
	return func() {}
}

func (s *scheduler) LookUp(_ uint32, keys []*nodev1.Binding, found func(int, *nodev1.Binding)) {
	for i, key := range keys {
		s.Go(func() {
			ctx, cancel := s.env.WithTimeout(forever, createTimeout)
			defer cancel()
			if winner := s.resolve(ctx, s.claimant, key); winner != nil {
				found(i, winner)
			}
		})
	}
}
