package conns

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
	"github.com/swarmbox/swarmbox/internal/worker/egress"
)

// Outflow is how far what a sandbox has sent on some connections has been passed on.
type Outflow struct {
	// Unfinished counts the connections whose data has not been read to its end.
	Unfinished atomic.Int32
	Reads      atomic.Uint64
	// Gateway is nil for a connection inwards.
	Gateway atomic.Pointer[egress.Gateway]
}

// look returns a number that changes with any progress, and whether there is more to pass on. The worker's kernel can hold
// megabytes that have been read, so it also asks what the peers have acknowledged.
func (o *Outflow) look() (progress uint64, pending bool) {
	if gateway := o.Gateway.Load(); gateway != nil {
		progress, pending = gateway.Delivery()
	}
	return progress + o.Reads.Load(), pending || o.Unfinished.Load() > 0
}

// Await is for a sandbox that has ended. It returns once its peers have had their time to take the last bytes, or ctx ends.
func (o *Outflow) Await(ctx context.Context) {
	patience := tunnel.StalledAfter
	if o.Gateway.Load() != nil {
		patience = egress.StalledAfter
	}
	for stalled := time.Duration(0); stalled < patience; {
		before, _ := o.look()
		if !ctxtime.Sleep(ctx, tunnel.Linger) {
			return
		}
		switch progress, pending := o.look(); {
		case progress != before:
			stalled = 0
		case !pending:
			return
		default:
			stalled += tunnel.Linger
		}
	}
}
