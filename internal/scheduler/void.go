package scheduler

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/backoff"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/wire"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/dispatch"
	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A void create takes no room, so it needs neither placement nor the control of overload. Any worker of its home cell will do.

const (
	// One offer has so many creates, and more than one only up to so many bytes.
	voidsPerOffer, voidOfferBytes = 256, 1 << 20
	// A worker that is waiting for its witnesses says so after voidLinger. One that says nothing is left after voidSilence.
	voidLinger     = 250 * time.Millisecond
	voidSilence    = timing.SlowRoundTrip + 2*voidLinger
	voidRetryPause = 50 * time.Millisecond
)

// void answers each create within timing.CreateWithin.
func (s *Scheduler) void(ctx context.Context, creates []*dispatch.Create) {
	ctx, cancel := context.WithTimeout(ctx, timing.CreateWithin)
	defer cancel()
	homes := make([]int, len(creates))
	for i, c := range creates {
		sandbox.ForgetCredentials(c.Spec)
		homes[i] = int(c.Key.Home(s.directory.Homes()))
	}
	s.byCell(homes, func(home uint32, indexes []int) {
		var left []*dispatch.Create
		for _, i := range indexes {
			left = append(left, creates[i])
		}
		for pauses := (backoff.Backoff{First: voidRetryPause, Longest: 10 * voidRetryPause}); len(left) > 0 && ctx.Err() == nil; {
			before := len(left)
			s.offerVoids(ctx, home, left)
			left = slices.DeleteFunc(left, func(c *dispatch.Create) bool { return c.Winner != nil })
			if len(left) == before {
				pauses.Wait(ctx)
			}
		}
		for _, c := range left {
			c.Error = sandbox.Unavailable("the workers or the key's witnesses did not answer in time, so the key may still be free")
			c.Done()
		}
	})
}

// offerVoids offers the first of the creates to a worker that it draws at random, and answers those whose keys are decided.
func (s *Scheduler) offerVoids(ctx context.Context, home uint32, creates []*dispatch.Create) {
	_, workers := s.view.Describe(time.Now(), home, true, nil)
	if len(workers) == 0 {
		return
	}
	req, bytes := &nodev1.PlaceRequest{Panel: s.claimant.Panel(home), Void: true, LingerMs: uint32(voidLinger.Milliseconds()), SteadyMs: s.clocks.read(time.Now(), home)}, 0
	for _, c := range creates[:min(len(creates), voidsPerOffer)] {
		bytes += c.Spec.SizeVT()
		if len(req.Specs) > 0 && bytes > voidOfferBytes {
			break
		}
		req.Specs = append(req.Specs, c.Spec)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(voidSilence, cancel)
	defer silence.Stop()
	chosen := workers[rand.N(len(workers))]
	worker := rpc.Target{Address: chosen.Address, Cell: home, Worker: chosen.Name}
	stream, err := nodev1.NewWorkerClient(s.peers.Conn(worker)).Place(ctx, req, wire.Dated{})
	for err == nil {
		var resp *nodev1.PlaceResponse
		resp, err = stream.Recv()
		silence.Stop()
		if len(resp.GetPlacements()) != len(req.Specs) {
			return
		}
		for i, placed := range resp.Placements {
			if c := creates[i]; c.Winner == nil && placed.GetWinner().GetId() != nil {
				c.Winner, c.Fresh = placed.Winner, placed.Fresh
				c.Done()
			}
		}
	}
}
