package library

import (
	"context"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

const (
	// A conversion that nobody has asked about for so long is given up if another needs its place.
	giveUpUnwantedAfter = time.Minute
	lookForPlaceEvery   = 100 * time.Millisecond
)

// places bounds the conversions in progress. No registry has all of them, so a slow one does not block the others.
// Only one has a large tree, so that together they take little more memory than one may.
type places struct {
	count int

	mu    sync.Mutex
	taken []*place
	large *place
}

// A place is one conversion's.
type place struct {
	registry    string
	unwantedFor func() time.Duration
	giveUp      func()
}

func (ps *places) take(ctx context.Context, p *place) error {
	return ps.await(ctx, p, func() (inTheWay []*place) {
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
	return ps.await(ctx, p, func() (inTheWay []*place) {
		if ps.large != nil {
			return []*place{ps.large}
		}
		ps.large = p
		return nil
	})
}

// await calls try, with mu held, until nothing is in its way.
func (ps *places) await(ctx context.Context, p *place, try func() (inTheWay []*place)) error {
	for {
		ps.mu.Lock()
		inTheWay := try()
		unwanted := slices.IndexFunc(inTheWay, func(other *place) bool { return other.unwantedFor() > giveUpUnwantedAfter })
		if unwanted >= 0 && p.unwantedFor() <= giveUpUnwantedAfter {
			inTheWay[unwanted].giveUp()
		}
		ps.mu.Unlock()
		if len(inTheWay) == 0 {
			return nil
		}
		if !ctxtime.Sleep(ctx, lookForPlaceEvery) {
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
}
