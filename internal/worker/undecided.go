package worker

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// maxUndecidedWait bounds how long an offer of last resort waits to learn whether there is room.
const maxUndecidedWait = 500 * time.Millisecond

// undecided is the room of candidates whose keys have no winner yet. A create that was hedged or
// raced has candidates on several workers, and is answered before the losers have let go. On a
// nearly full fleet their room may be all that there is for the next create.
type undecided struct {
	room    sandbox.Resources
	shrinks chan struct{} // made by a call that waits, and closed at the next decision
}

func (u *undecided) add(b *box) { b.undecided, u.room = true, u.room.Plus(b.shape) }

func (u *undecided) remove(b *box) {
	if !b.undecided {
		return
	}
	b.undecided, u.room = false, u.room.Minus(b.shape)
	if u.shrinks != nil {
		close(u.shrinks)
		u.shrinks = nil
	}
}

// freeSoon is the room that the worker would offer if all its undecided candidates lost. It publishes
// this, since a digest is believed for far longer than a decision takes.
func (w *worker) freeSoon(inc *incarnation) sandbox.Resources {
	if w.closedBecause(inc, time.Now()) != "" {
		return sandbox.Resources{}
	}
	return w.cfg.Capacity.Minus(w.used).Plus(w.undecided.room)
}

// awaitUndecided returns once it is known whether a shape fits. It never waits for a sandbox to end.
func (w *worker) awaitUndecided(ctx context.Context, shape sandbox.Resources) {
	ctx, cancel := context.WithTimeout(ctx, maxUndecidedWait)
	defer cancel()
	for {
		w.mu.Lock()
		if w.free(w.current).Fits(shape) || !w.freeSoon(w.current).Fits(shape) {
			w.mu.Unlock()
			return
		}
		if w.undecided.shrinks == nil {
			w.undecided.shrinks = make(chan struct{})
		}
		shrinks := w.undecided.shrinks
		w.mu.Unlock()
		select {
		case <-shrinks:
		case <-ctx.Done():
			return
		}
	}
}
