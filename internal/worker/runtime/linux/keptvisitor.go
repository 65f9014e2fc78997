package linux

import (
	"context"
	"sync/atomic"
	"time"
)

// A visitor whose command has left nothing running stays for the sandbox's next, which saves a fork, a thread and
// a seal. This is the worker's side of serve_commands, in helper/src/visitor.c. See journal/kept-inits.md.

// visitorIdleFor outlasts a model's usual turn.
const visitorIdleFor = 15 * time.Second

// A sandbox keeps at most one visitor.
type keptVisitor struct {
	exists atomic.Bool
	offers chan channel
}

// take returns no channel unless a visitor is waiting.
func (k *keptVisitor) take() channel {
	select {
	case visitor := <-k.offers:
		return visitor
	default:
		return channel{}
	}
}

// keepVisitor is called once a command's ending has been read. Without root, a sandbox could stop an idle visitor.
func (v *visit) keepVisitor() {
	p, e := v.process, v.process.enclosure
	if e.rootless || !e.keptVisitors.TryAcquire(1) {
		return
	}
	if p.visitor.exists.Swap(true) {
		e.keptVisitors.Release(1)
		return
	}
	visitor := v.duplicate()
	go func() {
		defer e.keptVisitors.Release(1)
		defer p.visitor.exists.Store(false)
		if visitor.File != nil && !p.offerVisitor(visitor) {
			visitor.Close()
		}
	}()
}

// offerVisitor reports whether a command has taken it.
func (p *process) offerVisitor(visitor channel) bool {
	ctx, cancel := context.WithTimeout(p.live, visitorIdleFor)
	defer cancel()
	goOnListening := context.AfterFunc(ctx, visitor.stopListening)
	if f, _ := visitor.receive(); !goOnListening() || f.kind != frameStays {
		f.file.Close()
		return false
	}
	select {
	case p.visitor.offers <- visitor:
		return true
	case <-ctx.Done():
		return false
	}
}
