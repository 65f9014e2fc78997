// Package progress times a transfer by how long it has stood still, so that no size and no rate makes it fail.
//
// Whoever waits calls Watch. Whatever moves the bytes, such as a connection or a store, calls Note with the same context.
package progress

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/env"
)

// ErrStalled is the context.Cause of a transfer that stood still for too long.
var ErrStalled = errors.New("nothing has moved for too long")

type listenerKey struct{}

// Listen returns a context whose notes call moved, and then any listeners of ctx. moved must not wait.
func Listen(ctx context.Context, moved func()) context.Context {
	return context.WithValue(ctx, listenerKey{}, func() {
		moved()
		Note(ctx)
	})
}

// Note says that the work of a context has just moved.
func Note(ctx context.Context) {
	if moved, ok := ctx.Value(listenerKey{}).(func()); ok {
		moved()
	}
}

type watchKey struct{}

type watch struct {
	env      env.Env
	patience time.Duration
	cancel   context.CancelCauseFunc

	mu        sync.Mutex
	movedAt   time.Time // zero until the first note
	stopTimer func() bool
}

// Watch returns a context that ends once it has gone so long without a note.
func Watch(ctx context.Context, e env.Env, patience time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	w := &watch{env: e, patience: patience, cancel: cancel}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stopTimer = e.AfterFunc(patience, w.check)
	return Listen(context.WithValue(ctx, watchKey{}, w), w.moved), w.stop
}

func (w *watch) moved() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.movedAt = w.env.Now()
}

func (w *watch) check() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if still := w.env.Since(w.movedAt); still < w.patience {
		w.stopTimer = w.env.AfterFunc(w.patience-still, w.check)
	} else {
		w.cancel(ErrStalled)
	}
}

func (w *watch) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stopTimer()
	w.cancel(nil)
}

// MovedWithin reports whether a watched context has had a note lately.
func MovedWithin(ctx context.Context, d time.Duration) bool {
	w, ok := ctx.Value(watchKey{}).(*watch)
	if !ok {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.env.Since(w.movedAt) < d
}

// Explain returns ErrStalled in place of an error that a watch has caused, which would only say that it was cancelled.
func Explain(ctx context.Context, err error) error {
	if err != nil && context.Cause(ctx) == ErrStalled {
		return ErrStalled
	}
	return err
}

// Reader notes each read that gives any bytes.
func Reader(ctx context.Context, from io.Reader) io.Reader { return reader{ctx, from} }

type reader struct {
	ctx  context.Context
	from io.Reader
}

func (r reader) Read(p []byte) (int, error) {
	n, err := r.from.Read(p)
	if n > 0 {
		Note(r.ctx)
	}
	return n, err
}
