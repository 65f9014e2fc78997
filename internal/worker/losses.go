package worker

import (
	"context"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/lease"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A repair fences a cell's workers, and its new life may never have heard of the sandboxes that this kills. So a worker
// remembers those until it has joined again, and reports them if that is in a new life. They then reach their feeds, and keep their keys.

const (
	lossesPerReport   = 1024
	reportLossesEvery = time.Second
)

// A loss is a sandbox that had won its key, and was fenced.
type loss struct {
	life    uint64
	binding *nodev1.Binding
	labels  map[string]string
	lease   *lease.Lease
}

func (w *worker) noteLoss(inc *incarnation, b *box) {
	binding := w.bindingOf(b)
	w.mu.Lock()
	defer w.mu.Unlock()
	if inc.ctx.Err() != nil || !inc.lease.Accepting(time.Now()) { // or else its host lost it, and a publish will say so
		w.losses = append(w.losses, loss{inc.life, binding, b.labels, inc.lease})
	}
}

// lossOf is the last step of a sandbox that has no result.
func (w *worker) lossOf(b *box) *nodev1.Change {
	change := b.change(apiv1.State_lost)
	w.mu.Lock()
	defer w.mu.Unlock()
	change.Notice = b.notice
	if process, ok := b.process.(runtime.Evictable); ok && process.Eviction() != nil {
		change.Eviction = process.Eviction()
		evictionsMetric.WithLabelValues(change.Eviction.ShortOf.String()).Inc()
	}
	return change
}

// Fenced lets sandboxes read lost on time while their ledger has no quorum.
func (w *worker) Fenced(_ context.Context, req *nodev1.StatusRequest) (*nodev1.StatusResponse, error) {
	lost := map[sandbox.ID]*apiv1.Sandbox{}
	w.mu.Lock()
	for _, l := range w.losses {
		if l.lease.Overdue(time.Now()) {
			lost[sandbox.IDOf(l.binding.Id)] = &apiv1.Sandbox{Run: l.binding.Run, Labels: l.labels}
		}
	}
	resp := &nodev1.StatusResponse{MapVersion: w.removals.mapVersion}
	w.mu.Unlock()
	for _, id := range req.Ids {
		resp.Statuses = append(resp.Statuses, &nodev1.Status{Sandbox: lost[sandbox.IDOf(id)]})
	}
	return resp, nil
}

// unreportedLosses returns some of those that an incarnation's life has yet to be told of. It is called with mu held.
func (w *worker) unreportedLosses(inc *incarnation) (bindings []*nodev1.Binding) {
	for _, l := range w.losses {
		if l.life == inc.life || len(bindings) == lossesPerReport { // they are in order of time
			break
		}
		bindings = append(bindings, l.binding)
	}
	return bindings
}

// reportLosses runs for as long as the incarnation does.
func (w *worker) reportLosses(inc *incarnation) {
	w.mu.Lock()
	w.losses = slices.DeleteFunc(w.losses, func(l loss) bool { return l.life == inc.life }) // that ledger has its own verdict
	w.mu.Unlock()
	for inc.ctx.Err() == nil {
		if !w.reportSomeLosses(inc) {
			ctxtime.Beat(inc.ctx, reportLossesEvery)
		}
	}
}

func (w *worker) reportSomeLosses(inc *incarnation) bool {
	w.mu.Lock()
	bindings := w.unreportedLosses(inc)
	w.mu.Unlock()
	if len(bindings) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(inc.ctx, joinTimeout)
	defer cancel()
	if _, err := ledgerclient.Call(ctx, w.ledger, nodev1.LedgerClient.Adopt, &nodev1.AdoptRequest{Winners: bindings, Fenced: true}); err != nil {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	last := slices.IndexFunc(w.losses, func(l loss) bool { return l.binding == bindings[len(bindings)-1] })
	w.losses = w.losses[last+1:]
	return true
}

// hasEarlierNews reports whether the ledger has yet to get some result or loss of an earlier incarnation. It is called with mu held.
func (w *worker) hasEarlierNews(inc *incarnation) bool {
	return len(w.losses) > 0 && w.losses[0].life != inc.life || w.spool.HasEarlier()
}
