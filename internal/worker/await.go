package worker

import (
	"context"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A sandbox holds its room until its result is synced. Results stop waiting to share a sync once the worker has room for under
// ampleRoom more, and one in heldShare of its sandboxes is waiting. So a large worker that is full still shares its syncs.
const ampleRoom, heldShare = 16, 16

// syncIfWanted is called once a box's result is in the spool.
func (w *worker) syncIfWanted(b *box) {
	waiting := int64(w.spool.Unsynced())
	w.mu.Lock()
	wanted := b.awaited != nil || !w.desk.HasRoomFor(ampleRoom, b.ticket) && waiting*heldShare >= w.desk.Used().Slots
	w.mu.Unlock()
	if wanted {
		w.spool.SyncSoon()
	}
}

func (w *worker) AwaitResult(ctx context.Context, req *apiv1.SandboxRequest) (*apiv1.Empty, error) {
	id, err := sandbox.ParseID(req.Id)
	if err != nil {
		return nil, err
	}
	w.mu.Lock()
	b, _ := w.find(req.Id) // if it has ended, its result is in the spool or has left it
	if b != nil && b.awaited == nil {
		b.awaited = make(chan struct{})
	}
	if b != nil && b.stage == recording {
		w.spool.SyncSoon()
	}
	w.mu.Unlock()
	if b != nil {
		if _, err := env.Receive(ctx, env.Env{}, b.awaited); err != nil {
			return nil, err
		}
	}
	return &apiv1.Empty{}, w.spool.Flush(ctx, id.Incarnation, id.Seq)
}
