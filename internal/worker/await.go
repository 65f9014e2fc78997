package worker

import (
	"context"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// ampleRoom is how many more sandboxes a worker must have room for, to let one that has ended hold its own while it waits to
// share a sync.
const ampleRoom = 16

// syncIfWanted is called once a box's result is in the spool.
func (w *worker) syncIfWanted(b *box) {
	w.mu.Lock()
	wanted := b.awaited != nil || !w.desk.HasRoomFor(ampleRoom, b.ticket)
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
