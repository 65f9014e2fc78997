// Package pauses notices that this process was stopped for a while, or got no CPU.
package pauses

import (
	"context"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

// A Watch notices gaps of over Least.
type Watch struct {
	Least time.Duration
	// CatchUp is how long the process may take, once it has woken, to read what came meanwhile.
	CatchUp time.Duration

	mu               sync.Mutex
	lookedAt, wokeAt time.Time
}

// Run keeps watch until ctx ends.
func (w *Watch) Run(ctx context.Context) {
	every := w.Least / 3
	if w.Least > 2*time.Second {
		every = time.Second // with the rest of the periodic work
	}
	w.look(time.Now(), true)
	for ctxtime.Beat(ctx, every) {
		w.look(time.Now(), true)
	}
}

// JustWoke reports whether the process is still catching up after a pause. It is false until Run has begun.
func (w *Watch) JustWoke() bool { return w.look(time.Now(), false) }

func (w *Watch) look(now time.Time, begin bool) (justWoke bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	begun := !w.lookedAt.IsZero()
	if begun && now.Sub(w.lookedAt) > w.Least {
		w.wokeAt = now
	}
	if (begun || begin) && now.After(w.lookedAt) {
		w.lookedAt = now
	}
	return now.Sub(w.wokeAt) < w.CatchUp
}
