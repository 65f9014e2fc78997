package ledger

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/trial"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// maxWaitingUpdates is how far a watcher may fall behind before it misses some.
const maxWaitingUpdates = 4096

// decideEach makes one etcd write for each candidate, side by side.
func (l *ledger) decideEach(ctx context.Context, req *nodev1.DecideRequest) (*nodev1.DecideResponse, error) {
	var writes errgroup.Group
	for i := range req.Candidates {
		one := &nodev1.DecideRequest{Epoch: req.Epoch, Candidates: req.Candidates[i : i+1]}
		writes.Go(func() error { return l.append(ctx, []*ledgerv1.Command{{Decide: one}}) })
	}
	if err := writes.Wait(); err != nil {
		return nil, err
	}
	return peek(l, func(s *state.State) *nodev1.DecideResponse { return s.Decided(req) }), nil
}

func (d *digests) watchUpdates() (<-chan *nodev1.Digest, func()) {
	if !trial.EveryUpdate {
		return nil, func() {}
	}
	updates := make(chan *nodev1.Digest, maxWaitingUpdates)
	d.relays.Store(updates, nil)
	return updates, func() { d.relays.Delete(updates) }
}

// relay sends each publish's capacity to every watcher, as a digest that holds only an update.
func (d *digests) relay(batch *ledgerv1.Batch) {
	for _, command := range batch.Commands {
		req := command.Publish.GetRequest()
		if req == nil {
			continue
		}
		update := &nodev1.Digest{UpdateOf: req.Incarnation, UpdateFree: req.Free}
		for updates := range d.relays.Range {
			select {
			case updates.(chan *nodev1.Digest) <- update:
			default:
			}
		}
	}
}
