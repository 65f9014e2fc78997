package linux

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
	"github.com/swarmbox/swarmbox/internal/worker/egress"
)

// outflow is how far what a sandbox has sent on some connections has been passed on.
type outflow struct {
	// unfinished counts the connections whose data has not been read to its end.
	unfinished atomic.Int32
	reads      atomic.Uint64
	// gateway is nil for a connection inwards.
	gateway atomic.Pointer[egress.Gateway]
}

// look returns a number that changes with any progress, and whether there is more to pass on. The worker's kernel can hold
// megabytes that have been read, so it also asks what the peers have acknowledged.
func (o *outflow) look() (progress uint64, pending bool) {
	if gateway := o.gateway.Load(); gateway != nil {
		progress, pending = gateway.Delivery()
	}
	return progress + o.reads.Load(), pending || o.unfinished.Load() > 0
}

// await is for a sandbox that has ended. It returns once its peers have had their time to take the last bytes, or ctx ends.
func (o *outflow) await(ctx context.Context) {
	patience := tunnel.StalledAfter
	if o.gateway.Load() != nil {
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
