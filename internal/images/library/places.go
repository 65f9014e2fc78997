package library

import (
	"context"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/swarmbox/swarmbox/internal/images/registry"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// places bounds some work in progress. No registry has all of them, so a slow one does not block the others.
// Only one has a large tree, so that together they take little more memory than one may.
type places struct {
	count int

	mu    sync.Mutex
	taken []*place
	large *place
	left  chan struct{} // closed when a place is next left; nil if nobody waits
}

// A place is one piece of work's.
type place struct {
	registry string
	waiters  atomic.Int32 // for which it is in the way
}

// registryOf counts a registry once for each tenant, so that one tenant's many pulls leave a place for another's.
func registryOf(source *registry.Source) string {
	return sandbox.Scoped(source.Auth().GetTenant(), source.Registry())
}

func (ps *places) take(ctx context.Context, p *place) error {
	return ps.await(ctx, func() (inTheWay []*place) {
		sameRegistry := slices.DeleteFunc(slices.Clone(ps.taken), func(other *place) bool { return other.registry != p.registry })
		switch {
		case len(sameRegistry) >= ps.count-1:
			return sameRegistry
		case len(ps.taken) >= ps.count:
			return ps.taken
		}
		ps.taken = append(ps.taken, p)
		return nil
	})
}

func (ps *places) growLarge(ctx context.Context, p *place) error {
	return ps.await(ctx, func() (inTheWay []*place) {
		if ps.large != nil {
			return []*place{ps.large}
		}
		ps.large = p
		return nil
	})
}

// await calls try, with mu held, until nothing is in its way.
func (ps *places) await(ctx context.Context, try func() (inTheWay []*place)) error {
	for {
		ps.mu.Lock()
		inTheWay := slices.Clone(try())
		if ps.left == nil {
			ps.left = make(chan struct{})
		}
		left := ps.left
		ps.mu.Unlock()
		if len(inTheWay) == 0 {
			return nil
		}
		for _, other := range inTheWay {
			other.waiters.Add(1)
		}
		select {
		case <-left:
		case <-ctx.Done():
		}
		for _, other := range inTheWay {
			other.waiters.Add(-1)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

func (ps *places) leave(p *place) {
	ps.mu.Lock()
	wasLarge := ps.large == p
	ps.mu.Unlock()
	if wasLarge { // or the next would grow on top of its garbage
		debug.FreeOSMemory()
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.taken = slices.DeleteFunc(ps.taken, func(other *place) bool { return other == p })
	if wasLarge {
		ps.large = nil
	}
	if ps.left != nil {
		close(ps.left)
		ps.left = nil
	}
}
