package worker

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// stragglerWait is how long the answers to a batch are held for one undecided key.
const stragglerWait = 100 * time.Millisecond

// Place reserves room for each spec, claims its key, and starts it if the claim wins.
func (w *worker) Place(ctx context.Context, req *nodev1.PlaceRequest) (*nodev1.PlaceResponse, error) {
	boxes := make([]*box, len(req.Specs))
	var home uint32
	for i, spec := range req.Specs {
		if len(spec.Command) == 0 { // the runtimes count on this much of what schedulers check
			return nil, sandbox.BadRequest("command must name a program")
		}
		boxes[i] = newBox(spec)
		cell := boxes[i].key.Home(len(w.cfg.Ledgers))
		if i > 0 && cell != home || req.Panel != nil && req.Panel.Cell != cell {
			return nil, sandbox.BadRequest("the keys do not share a home cell: do all nodes have the same list of ledgers?")
		}
		home = cell
	}
	if req.LastResort && len(boxes) > 0 {
		w.awaitUndecided(ctx, boxes[0].shape)
	}
	if err := ctx.Err(); err != nil {
		return nil, err // it waited too long, perhaps while this process was paused
	}
	w.claimant.Learn(req.Panel)

	resp := &nodev1.PlaceResponse{Placements: make([]*nodev1.Placement, len(boxes))}
	inc, admitted := w.admit(home, boxes, resp)
	if len(admitted) > 0 {
		await(ctx, w.claim(inc, home, boxes, admitted), len(admitted), resp.Placements)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	free := w.free(w.current)
	resp.Free, resp.Undecided = free.Proto(), w.freeSoon(w.current).Minus(free).Proto()
	return resp, nil
}

// admit checks and reserves in one step, and returns the indexes of the boxes that it admitted.
func (w *worker) admit(home uint32, boxes []*box, resp *nodev1.PlaceResponse) (inc *incarnation, admitted []int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	inc, now := w.current, time.Now()
	closed := w.closedBecause(inc, now)
	switch {
	case closed != "":
	case w.claimant.Stuck(home):
		closed, resp.Behind = "its claims are stuck", nodev1.PlaceResponse_CLAIMS // more would only tie up more room
	case w.startsAreLate(now):
		closed, resp.Behind = "its starts are late", nodev1.PlaceResponse_STARTS
	}

	for i, b := range boxes {
		w.wanted.note(b.shape, w.cfg.Capacity, now)
		refusal := cmp.Or(closed, w.noRoomBecause(b))
		if refusal == "" {
			refusal = w.reserveStart(b, len(admitted), resp)
		}
		if resp.Placements[i] = (&nodev1.Placement{Refusal: refusal}); refusal == "" {
			w.reserve(inc, b, now)
			admitted = append(admitted, i)
		} else {
			refusalsMetric.WithLabelValues(refusal).Inc()
		}
	}
	return inc, admitted
}

// closedBecause says why the worker accepts nothing at all, if it does not.
func (w *worker) closedBecause(inc *incarnation, now time.Time) string {
	switch {
	case inc == nil || inc.enclosure == nil || !inc.lease.Accepting(now):
		return "it has no lease"
	case w.draining:
		return "it is draining"
	case !w.spool.Healthy() || w.spool.Stalled():
		return "its disk is full or failing"
	case w.spool.Bytes()+w.reservedBytes >= w.cfg.SpoolBytes:
		return "its spool is full"
	}
	return ""
}

func (w *worker) noRoomBecause(b *box) string {
	switch {
	case !w.cfg.Capacity.Minus(w.used).Fits(b.shape):
		return "it is full"
	case w.spool.Bytes()+w.reservedBytes+b.resultBytes > w.cfg.SpoolBytes:
		return "its spool is full"
	case b.spec.Root != "" && !slices.Contains(w.info.Roots, b.spec.Root):
		return "it does not have that root"
	}
	return ""
}

// free is the room that the worker offers.
func (w *worker) free(inc *incarnation) sandbox.Resources {
	if w.closedBecause(inc, time.Now()) != "" {
		return sandbox.Resources{}
	}
	return w.cfg.Capacity.Minus(w.used)
}

type decision struct {
	index     int
	placement *nodev1.Placement
}

// claim finds out which candidates won their keys. It outlives the call: a candidate may have won
// without the worker hearing so, and is given up only with the incarnation, when it reads as lost.
func (w *worker) claim(inc *incarnation, home uint32, boxes []*box, admitted []int) <-chan decision {
	claims := make([]*nodev1.Binding, len(admitted))
	for j, i := range admitted {
		b := boxes[i]
		claims[j] = &nodev1.Binding{Key: b.key[:], Id: b.id.Proto(), SpecHash: b.specHash, Run: b.run, Worker: w.cfg.Name}
	}
	decisions := make(chan decision, len(admitted))
	go func() {
		defer close(decisions)
		decided := make([]bool, len(admitted))
		_ = w.claimant.Resolve(inc.ctx, home, claims, func(j int, winner *nodev1.Binding) { // it fails only with the incarnation
			decided[j] = true
			decisions <- decision{admitted[j], w.decide(inc, boxes[admitted[j]], winner)}
		})
		for j, i := range admitted {
			if !decided[j] {
				w.release(inc, boxes[i], nil)
			}
		}
	}()
	return decisions
}

// await fills in placements as they are decided. Those that it does not wait for stay unknown.
func await(ctx context.Context, decisions <-chan decision, n int, placements []*nodev1.Placement) {
	var stragglers <-chan time.Time
	for ; n > 0; n-- {
		if stragglers == nil && len(decisions) == 0 && n < cap(decisions) {
			stragglers = time.After(stragglerWait)
		}
		select {
		case d, ok := <-decisions:
			if !ok {
				return
			}
			placements[d.index] = d.placement
		case <-stragglers:
			return
		case <-ctx.Done():
			return
		}
	}
}
