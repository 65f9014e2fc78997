package ledger

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/platform/batch"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// Nothing that a client asks may delay a renewal. So reads take turns, one at a time and each for a
// bounded step, and the log is applied between any two. However many there are, they take one core
// and hold up an entry for one step. Only a renewal, and the replica's own chores, need no turn.

const (
	// idsPerTurn takes about 0.2 ms.
	idsPerTurn = 256
	// A barrier is six messages between replicas, so all the reads that are waiting share one.
	barriersPerS = 200
)

func newBarriers(ctx context.Context, barrier func(context.Context) error) *batch.Lane[struct{}] {
	return batch.NewLane(batch.Config[struct{}]{
		Send: func([]struct{}) error { return barrier(ctx) }, PerSecond: barriersPerS, OverlapAfter: overlapAfter,
	})
}

// barrier returns once the state has all that was committed before the call.
func (l *ledger) barrier(ctx context.Context) error { return l.barriers.Do(ctx, struct{}{}) }

// peek looks at the state as this replica has it, which may be behind.
func peek[T any](l *ledger, look func(*state.State) T) T {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return look(l.state)
}

// inTurn is peek for a reader.
func inTurn[T any](ctx context.Context, l *ledger, look func(*state.State) T) (none T, err error) {
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
		return peek(l, look), nil
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// read is for a linearizable answer that takes one turn.
func read[T any](ctx context.Context, l *ledger, look func(*state.State) T) (none T, err error) {
	if err := l.barrier(ctx); err != nil {
		return none, err
	}
	return inTurn(ctx, l, look)
}

// readEach is read for many items, a few in each turn.
func readEach[Item any](ctx context.Context, l *ledger, items []Item, look func(*state.State, []Item)) error {
	if err := l.barrier(ctx); err != nil {
		return err
	}
	for some := range slices.Chunk(items, idsPerTurn) {
		if _, err := inTurn(ctx, l, func(s *state.State) any { look(s, some); return nil }); err != nil {
			return err
		}
	}
	return nil
}

// scan is read for a walk over the records that follow an ID. It yields what each step finds.
func scan[T any](ctx context.Context, l *ledger, after sandbox.ID, step func(*state.State, *state.Walk, time.Time) T) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		walk := &state.Walk{After: after}
		look := func(s *state.State) T { return step(s, walk, time.Now()) }
		found, err := read(ctx, l, look)
		for yield(found, err) && err == nil && !walk.Done {
			found, err = inTurn(ctx, l, look)
		}
	}
}
