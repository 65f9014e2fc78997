package linux

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// A visitor whose command has left nothing running stays for the sandbox's next, which saves a fork, a thread and
// a seal. This is the worker's side of serve_commands, in helper/src/visitor.c. See journal/kept-inits.md.

// visitorIdleFor outlasts a model's usual turn.
const visitorIdleFor = 15 * time.Second

// A sandbox keeps at most one visitor.
type keptVisitor struct {
	exists atomic.Bool
	offers chan wire.Channel
}

// take returns no channel unless a visitor is waiting.
func (k *keptVisitor) take() wire.Channel {
	select {
	case visitor := <-k.offers:
		return visitor
	default:
		return wire.Channel{}
	}
}

// keepVisitor is called once a command's ending has been read. Without root, a sandbox could stop an idle visitor.
func (v *visit) keepVisitor() {
	p, e := v.process, v.process.enclosure
	if e.rootless || !e.keptVisitors.TryAcquire(1) {
		return
	}
	if p.visitors.kept.exists.Swap(true) {
		e.keptVisitors.Release(1)
		return
	}
	visitor := v.Duplicate()
	go func() {
		defer e.keptVisitors.Release(1)
		defer p.visitors.kept.exists.Store(false)
		if visitor.File != nil && !p.visitors.offerVisitor(visitor) {
			visitor.Close()
		}
	}()
}

// offerVisitor reports whether a command has taken it.
func (vs *visitors) offerVisitor(visitor wire.Channel) bool {
	ctx, cancel := context.WithTimeout(vs.process.live, visitorIdleFor)
	defer cancel()
	goOnListening := context.AfterFunc(ctx, visitor.StopListening)
	if f, _ := visitor.Receive(); !goOnListening() || f.Kind != wire.FrameStays {
		f.File.Close()
		return false
	}
	select {
	case vs.kept.offers <- visitor:
		return true
	case <-ctx.Done():
		return false
	}
}
