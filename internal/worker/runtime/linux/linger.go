package linux

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
)

// outflow is how far what a sandbox has sent on some connections has been passed on.
type outflow struct {
	// unfinished counts the connections whose data has not been read to its end.
	unfinished atomic.Int32
	reads      atomic.Uint64
}

// await is for a sandbox that has ended. It returns once its peers have had their time to take the last bytes, or ctx ends.
func (o *outflow) await(ctx context.Context) {
	for stalled := time.Duration(0); stalled < tunnel.StalledAfter; {
		before := o.reads.Load()
		if !ctxtime.Sleep(ctx, tunnel.Linger) {
			return
		}
		switch unfinished := o.unfinished.Load(); {
		case o.reads.Load() != before:
			stalled = 0
		case unfinished == 0:
			return
		default:
			stalled += tunnel.Linger
		}
	}
}
