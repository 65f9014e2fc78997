package worker

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/retry"
	"github.com/swarmbox/swarmbox/internal/process/goruntime"
	"github.com/swarmbox/swarmbox/internal/rpc/wire"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/group"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Place reserves room for each spec, claims its key, and starts it if the claim wins.
func (w *worker) Place(req *nodev1.PlaceRequest, stream nodev1.Worker_PlaceServer) error {
	ctx := stream.Context()
	boxes := make([]*box, len(req.Specs))
	var home uint32
	for i, spec := range req.Specs {
		if err := group.Check(spec); err != nil {
			return err
		}
		boxes[i] = newBox(spec)
		w.templates.YieldTo(spec)
		if len(spec.Command) == 0 && !spec.Idle && spec.Group == nil && !req.Void { // the runtimes count on this much of what schedulers check
			return sandbox.BadRequest("command must name a program")
		}
		home = w.claimant.Home(boxes[i].key, req.Panel)
	}
	if err := ctx.Err(); err != nil {
		return err // it waited too long, perhaps while this process was paused
	}
	if w.fromThePast(req) {
		return sandbox.Unavailable("by the ledger's clock, this offer was made over %v ago", timing.CreateWithin)
	}
	waitForHedges := w.headStart(ctx)
	w.claimant.Learn(req.Panel)

	queued := wire.Queued(ctx)
	inc, admitted, resp := w.admit(ctx, req, home, boxes)
	admitted = w.reserveDisks(inc, boxes, admitted, resp)
	decisions := w.claim(inc, home, boxes, admitted, req.Direct, waitForHedges)
	linger := time.NewTimer(cmp.Or(time.Duration(req.LingerMs)*time.Millisecond, timing.CreateWithin))
	defer linger.Stop()
	for left := len(admitted); left > 0; {
		select {
		case d := <-decisions:
			resp.Placements[d.index] = d.placement
			left--
			linger.Reset(retry.MinPatience / 2) // a key that waits for the ledger must not hold up the rest
		case <-linger.C:
			if err := stream.Send(resp); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	resp.QueuedUs = uint32((queued + w.claimant.Queued(home)).Microseconds())
	w.mu.Lock()
	w.desk.Reply(w.conditions(), resp)
	w.mu.Unlock()
	return stream.Send(resp)
}

// fromThePast reports whether an offer's scheduler has missed some time, as one does whose machine was suspended. Its
// callers have left by now, and their keys may have run and expired.
func (w *worker) fromThePast(req *nodev1.PlaceRequest) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.current != nil && req.SteadyMs > 0 && w.current.steadyMs-req.SteadyMs > timing.CreateWithin.Milliseconds()
}

// admit returns the indexes of the boxes that it admitted.
func (w *worker) admit(ctx context.Context, req *nodev1.PlaceRequest, home uint32, boxes []*box) (inc *incarnation, admitted []int, resp *nodev1.PlaceResponse) {
	stalled := !req.Void && w.hostStalled(ctx, req)
	stuck := w.claimant.Stuck(home)
	w.mu.Lock()
	defer w.mu.Unlock()
	conditions := w.conditions()
	conditions.HostStalled, conditions.OfferWait = stalled, wire.Queued(ctx)
	if deadline, ok := ctx.Deadline(); ok { // an offer is dated, and has timing.CreateWithin
		conditions.OfferAge = max(0, timing.CreateWithin-deadline.Sub(conditions.Now))
	}
	conditions.UseImage = func(i int) error { return w.useImage(boxes[i]) }
	tickets, resp := w.desk.Admit(conditions, req, stuck)
	for i, ticket := range tickets {
		if b := boxes[i]; ticket != nil {
			b.ticket, b.id = ticket, ticket.ID
			w.current.boxes[b.id.Seq], admitted = b, append(admitted, i)
		} else if strings.HasPrefix(resp.Placements[i].Refusal, admission.ImageRefusal) { // whose reasons are too many to be labels
			refusalsMetric.WithLabelValues("it lacks the image").Inc()
		} else {
			refusalsMetric.WithLabelValues(resp.Placements[i].Refusal).Inc()
		}
	}
	return w.current, admitted, resp
}

// hostStalled asks the runtime, unless the host already has too many starts waiting, so that a refusal stays quick.
func (w *worker) hostStalled(ctx context.Context, req *nodev1.PlaceRequest) bool {
	w.mu.Lock()
	inc := w.current
	w.mu.Unlock()
	if more, _ := w.runtime.Host().Allows(time.Now(), req.Overdue); inc == nil || more <= 0 {
		return false
	}
	return !inc.enclosure.Responds(ctx, admission.Patience(req))
}

// conditions is called with mu held.
func (w *worker) conditions() admission.Conditions {
	c := admission.Conditions{Now: time.Now(), Draining: w.draining, RuntimeUnready: !w.runtime.Ready(), DiskFailing: !w.spool.Healthy() || w.spool.Stalled(), SpoolBytes: w.spool.Bytes()}
	c.Supplies, c.ExitWait = w.runtime.Supplies(), w.runtime.ExitWait()
	c.StartsFailing = c.Now.Sub(w.startFailedAt) < restAfterFailedStart
	if inc := w.current; inc != nil {
		c.Lease, c.Incarnation, c.RemovedTenants = inc.lease, inc.number, w.removals.tenants
	}
	return c
}

func (w *worker) bindingOf(b *box) *nodev1.Binding {
	key := b.key // a copy, or the binding would keep the whole box
	binding := &nodev1.Binding{Key: key[:], Id: b.id.Proto(), SpecHash: b.specHash, Run: b.run, Worker: w.cfg.Name}
	return binding.Sealed(w.secret)
}

type decision struct {
	index     int
	placement *nodev1.Placement
}

// claim finds out which candidates won their keys. It outlives the call, because a candidate may have won even if the
// worker has not heard so. It gives up after timing.DecideWithin, or when the incarnation ends. The candidate then reads lost.
func (w *worker) claim(inc *incarnation, home uint32, boxes []*box, admitted []int, direct bool, wait func()) <-chan decision {
	if len(admitted) == 0 {
		return nil
	}
	claims := make([]*nodev1.Binding, len(admitted))
	for j, i := range admitted {
		claims[j] = w.bindingOf(boxes[i])
	}
	decisions := make(chan decision, len(admitted))
	goruntime.Go(func() {
		decided := make([]bool, len(admitted))
		ctx, cancel := context.WithTimeout(inc.ctx, timing.DecideWithin)
		defer cancel()
		wait()
		resolve := w.claimant.Resolve
		if direct {
			resolve = w.claimant.ResolveDirectly
		}
		_ = resolve(ctx, home, claims, func(j int, winner *nodev1.Binding) { // it fails only when ctx ends
			decided[j] = true
			decisions <- decision{admitted[j], w.decide(inc, boxes[admitted[j]], winner)}
		})
		for j, i := range admitted {
			if !decided[j] {
				decisions <- decision{i, w.decide(inc, boxes[i], nil)}
			}
		}
	})
	return decisions
}
