package linux

import (
	"context"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

// An occupancy counts an enclosure's sandboxes, so that what only watches them can rest while there are none.
// Waking up is three quarters of what an idle worker costs.
type occupancy struct {
	mu        sync.Mutex
	sandboxes int
	first     chan struct{} // closed when one comes; nil unless somebody waits
}

func (o *occupancy) add(sandboxes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.sandboxes += sandboxes
	if o.first != nil {
		close(o.first)
		o.first = nil
	}
}

// sleep waits until there is a sandbox, and then for so long. It reports false if ctx has ended.
func (o *occupancy) sleep(ctx context.Context, d time.Duration) bool {
	o.mu.Lock()
	if o.sandboxes == 0 && o.first == nil {
		o.first = make(chan struct{})
	}
	first := o.first
	o.mu.Unlock()
	if first != nil {
		select {
		case <-first:
		case <-ctx.Done():
		}
	}
	return ctxtime.Sleep(ctx, d)
}
