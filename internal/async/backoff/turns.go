package backoff

import (
	"context"
	"time"
)

// Turns bounds the tries that many loops have in flight to one peer. A turn whose try has failed rests before it is given
// again, so the rate of failures has a bound too, however many loops there are and however quickly the peer fails them.
type Turns struct{ free chan *Backoff }

// NewTurns returns n turns, each of which rests for its own copy of some pauses.
func NewTurns(n int, rests Backoff) *Turns {
	t := &Turns{make(chan *Backoff, n)}
	for range n {
		t.free <- new(rests)
	}
	return t
}

// A Turn must be ended once.
type Turn struct {
	of    *Turns
	rests *Backoff
}

// Take waits for a turn. The first to ask gets the first.
func (t *Turns) Take(ctx context.Context) (Turn, error) {
	select {
	case rests := <-t.free:
		return Turn{t, rests}, nil
	case <-ctx.Done():
		return Turn{}, ctx.Err()
	}
}

// TryTake is for a server, which refuses if no turn is free.
func (t *Turns) TryTake() (Turn, bool) {
	select {
	case rests := <-t.free:
		return Turn{t, rests}, true
	default:
		return Turn{}, false
	}
}

// End takes the try's error, and does not wait. It does nothing to the zero Turn.
func (t Turn) End(err error) {
	switch {
	case t.of == nil:
	case err == nil:
		t.rests.Reset()
		t.of.free <- t.rests
	default:
		time.AfterFunc(t.rests.Next(), func() { t.of.free <- t.rests })
	}
}
