package linux

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// The kernel closes the pipes and sockets of a killed program just as the program would have. It can kill a sandbox before the
// socket of its dying init has closed, and a fence can begin a little before the worker's clock says so. Only the init can rule those out.

// A probe asks an init whether it lives. There is one question at a time, so the init never waits for room to answer.
type probe struct {
	process *process

	asking sync.Mutex
	answer chan struct{} // has room for one
	// hostFrozenMs is the longest freeze of the host in the sandbox's life, by the last answer.
	hostFrozenMs atomic.Int32
}

// awaitInit returns true if the init has outlived all that we have seen so far, and its fence has not begun.
// Otherwise it returns once p.live has ended.
func (r *probe) awaitInit() bool {
	p := r.process
	r.asking.Lock()
	defer r.asking.Unlock()
	if p.live.Err() != nil {
		return false
	}
	_ = p.init.Order(wire.OrderPing, 0) // this fails only in a sandbox that is ending
	select {
	case <-r.answer:
		return true
	case <-p.live.Done():
		return false
	}
}

// awaitInitUntil fails only if ctx ends first.
func (r *probe) awaitInitUntil(ctx context.Context) error {
	answered := make(chan bool, 1)
	go func() { answered <- r.awaitInit() }()
	select {
	case <-answered:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (p *probe) noteAnswer(hostFrozenMs int32) {
	p.hostFrozenMs.Store(hostFrozenMs)
	select {
	case p.answer <- struct{}{}:
	default:
	}
}
