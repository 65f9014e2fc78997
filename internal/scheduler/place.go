package scheduler

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/swarmbox/swarmbox/internal/platform/metrics"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/placement"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// maxBusy bounds a create's attempts at workers that were too busy. If several are, so may the rest
// be, and any more attempts are paid for like hedges.
const maxBusy = 3

// A create is one request on its way to a worker.
type create struct {
	index  int // in its batch
	spec   *sandbox.Spec
	key    sandbox.Key
	answer *apiv1.Answer
	blind  bool // it came before the scheduler had the whole fleet in view

	winner *nodev1.Binding
	fresh  bool // the winner was minted for this call

	outstanding    int  // offers with no reply yet
	unknown        bool // some worker may have taken it without saying so
	refusal        string
	witnessesStuck bool // a worker refused because of them, and not for want of room
	busy           int  // workers that refused for being behind
	lookingUp      bool
	unbound        bool // a look-up found no sandbox
}

func (c *create) done() bool { return c.winner != nil || c.unbound && c.outstanding == 0 }

// An attempt is one offer to one worker.
type attempt struct {
	offer   *placement.Offer
	creates []*create
	hedgeAt time.Time
	// Set by the goroutine that makes the call.
	resp *nodev1.PlaceResponse
	sent bool
}

// A placing places creates whose keys share a home cell. Only its own goroutine touches them.
type placing struct {
	*Scheduler
	ctx     context.Context
	home    uint32
	made    func(*create)
	search  *placement.Search
	awaited []*attempt // not yet answered or hedged, oldest first
	// Both have room for all that can ever be sent, so that no sender outlives the call.
	replies chan *attempt
	lookups chan lookup
}

type lookup struct {
	create *create
	winner *nodev1.Binding
}

// place offers each create to workers until one decides its key, or there is nobody left to ask.
// A slow worker is hedged around, which is safe since only one candidate can win a key.
// It calls made as soon as a create has a new sandbox, and returns the rest.
func (s *Scheduler) place(ctx context.Context, home uint32, creates []*create, made func(*create)) (rest []*create) {
	p := &placing{
		Scheduler: s, ctx: ctx, home: home, made: made, search: s.view.Search(home),
		replies: make(chan *attempt, placement.MaxAttempts*len(creates)), lookups: make(chan lookup, len(creates)),
	}
	if !s.backlogs.tooLong(home) {
		p.run(creates)
	}
	return slices.DeleteFunc(slices.Clone(creates), func(c *create) bool { return c.fresh })
}

func (p *placing) run(creates []*create) {
	overdue, overdueAt := 0, time.After(overdueAfter)
	defer func() { p.backlogs.add(p.home, len(creates)-overdue, -overdue) }()

	p.offer(creates)
	hedge := time.NewTimer(time.Hour)
	defer hedge.Stop()
	var ping <-chan singleflight.Result
	for slices.ContainsFunc(creates, func(c *create) bool { return !c.done() }) {
		if hedge.Stop(); len(p.awaited) > 0 && ping == nil {
			hedge.Reset(time.Until(p.awaited[0].hedgeAt))
		}
		select {
		case a := <-p.replies:
			p.takeReply(a)
		case <-hedge.C:
			p.awaited[0].offer.Slow()
			ping = p.pingLedger(p.home)
		case pong := <-ping:
			ping = nil
			p.hedgeSlow(pong.Err == nil)
		case l := <-p.lookups:
			if l.create.unbound = l.winner.Id == nil; !l.create.unbound && l.create.winner == nil {
				l.create.winner = l.winner
			}
		case <-overdueAt:
			overdue = len(slices.DeleteFunc(slices.Clone(creates), (*create).done))
			p.backlogs.add(p.home, 0, overdue)
		case <-p.ctx.Done():
			return
		}
	}
}

// offer finds a worker for each create. For those that have none, it asks whether the key is bound:
// a retry must find its sandbox even when the fleet is full.
func (p *placing) offer(creates []*create) {
	var specs []*sandbox.Spec
	var wanting, unplaced []*create
	for _, c := range creates {
		switch {
		case c.winner != nil:
		case c.answer.Attempts < placement.MaxAttempts && (c.busy < maxBusy || p.hedges.spend()):
			wanting, specs = append(wanting, c), append(specs, c.spec)
		default:
			unplaced = append(unplaced, c)
		}
	}
	for i, offer := range p.search.Offers(specs) {
		if offer == nil {
			unplaced = append(unplaced, wanting[i])
			continue
		}
		p.send(&attempt{offer: offer, creates: wanting[i : i+len(offer.Specs)], hedgeAt: time.Now().Add(p.hedge.get())})
	}
	if unplaced = slices.DeleteFunc(unplaced, func(c *create) bool { return c.lookingUp }); len(unplaced) > 0 {
		p.lookUp(unplaced)
	}
}

func (p *placing) send(a *attempt) {
	for _, c := range a.creates {
		c.outstanding++
		c.answer.Attempts++
		metrics.Attempts.Inc()
	}
	p.awaited = append(p.awaited, a)
	req := &nodev1.PlaceRequest{Specs: a.offer.Specs, Panel: p.claimant.Panel(p.home), LastResort: a.offer.LastResort}
	go func() {
		began := time.Now()
		var reached peer.Peer
		a.resp, _ = nodev1.NewWorkerClient(a.offer.Conn()).Place(p.ctx, req, grpc.Peer(&reached)) // any error is no reply
		if len(a.resp.GetPlacements()) == len(req.Specs) {
			p.hedge.observe(time.Since(began))
			p.hedges.earn()
		} else {
			a.resp = nil
		}
		a.sent = reached.Addr != nil
		a.offer.Answered(a.resp)
		p.replies <- a
	}()
}

func (p *placing) takeReply(a *attempt) {
	for i, c := range a.creates {
		c.outstanding--
		if a.resp == nil {
			c.unknown = c.unknown || a.sent
			continue
		}
		switch placed := a.resp.Placements[i]; {
		case c.fresh: // it has been answered
		case placed.Winner != nil:
			if c.winner, c.fresh = placed.Winner, placed.Fresh; c.fresh {
				p.made(c)
			}
		case placed.Refusal != "":
			c.refusal, c.witnessesStuck = placed.Refusal, c.witnessesStuck || a.resp.Behind == nodev1.PlaceResponse_CLAIMS
			if a.resp.Behind != nodev1.PlaceResponse_NOTHING {
				c.busy++
			}
		default:
			c.unknown = true
		}
	}
	if slices.Contains(p.awaited, a) {
		p.moveOn(a)
	} else if a.resp != nil {
		// It was hedged around, perhaps in vain. Its refusal may say that it will soon have room.
		p.offer(slices.DeleteFunc(slices.Clone(a.creates), func(c *create) bool { return c.outstanding > 0 }))
	}
}

// moveOn stops waiting for an attempt, and offers elsewhere what it has not decided.
func (p *placing) moveOn(a *attempt) {
	p.awaited = slices.DeleteFunc(p.awaited, func(other *attempt) bool { return other == a })
	if slices.ContainsFunc(a.creates, func(c *create) bool { return c.winner == nil }) {
		p.search.Avoid(a.offer)
		p.offer(a.creates)
	}
}

func (p *placing) lookUp(creates []*create) {
	keys := make([]*nodev1.Binding, len(creates))
	for i, c := range creates {
		c.lookingUp, keys[i] = true, &nodev1.Binding{Key: c.key[:]}
	}
	go func() {
		_ = p.claimant.Resolve(p.ctx, p.home, keys, func(i int, winner *nodev1.Binding) { // it fails only with the call
			p.lookups <- lookup{creates[i], winner}
		})
	}()
}
