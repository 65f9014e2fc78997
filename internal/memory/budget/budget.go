// Package budget shares something scarce, such as memory or connections, among callers.
//
// Three rules keep a well-behaved caller served whatever the others do. Large and long-lived holds cannot take the last of
// a budget. A named peer cannot take more than its limit. And when the budget runs short, it evicts the holds whose peers
// have stalled.
package budget

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// sweepEvery bounds how often a budget that is short looks through its holds.
	sweepEvery = 50 * time.Millisecond
	// A sweep frees an extra 1/sweepSpare of the budget, to last until the next.
	sweepSpare = 16
	// Callers that wait for room poll for it and do not queue, so that small requests get ahead of large ones.
	firstPoll, lastPoll = time.Millisecond, 100 * time.Millisecond
)

// A Share is how full, in eighths, a request may leave its budget.
type Share int64

// The shares. The room above each is reserved for requests with a larger share.
const (
	All  Share = 8
	Most Share = 7
	Some Share = 6
	Half Share = 4
)

// A Budget is safe for concurrent use, and so are its holds.
type Budget struct {
	capacity, perPeer int64

	mu       sync.Mutex
	used     int64
	usedBy   map[string]int64 // each named peer
	holds    []*Hold
	sweptAt  time.Time
	watching bool // a sweep is scheduled, because used is over capacity
}

// New returns a budget of so many bytes, or of anything else.
func New(capacity int64) *Budget { return NewPerPeer(capacity, capacity) }

// NewPerPeer is New for a budget of which each named peer may hold only so much.
func NewPerPeer(capacity, perPeer int64) *Budget {
	return &Budget{capacity: capacity, perPeer: perPeer, usedBy: map[string]int64{}}
}

// Used is the sum of the holds.
func (b *Budget) Used() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// Open returns a hold on amount, or nil if there is no room. If the hold is evicted, evict is called, and must make the
// owner free what the hold stood for.
func (b *Budget) Open(amount int64, share Share, evict func()) *Hold {
	return b.OpenFor("", amount, share, evict)
}

// OpenFor is Open on behalf of a peer. The empty name stands for all who are trusted, and has no limit of its own.
func (b *Budget) OpenFor(peer string, amount int64, share Share, evict func()) *Hold {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.makeRoom(peer, amount, share) {
		return nil
	}
	h := &Hold{budget: b, peer: peer, evict: evict, index: len(b.holds)}
	b.holds = append(b.holds, h)
	b.set(h, amount)
	return h
}

func poll(ctx context.Context, try func() bool) bool {
	for pause := firstPoll; !try(); pause = min(2*pause, lastPoll) {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(pause):
		}
	}
	return true
}

func (b *Budget) ceiling(share Share) int64 { return b.capacity * int64(share) / int64(All) }

// makeRoom is called with mu held, as are the methods below.
func (b *Budget) makeRoom(peer string, amount int64, share Share) bool {
	if peer != "" && b.perPeer < b.capacity && b.usedBy[peer]+amount > b.perPeer {
		return false
	}
	short := b.used + amount - b.ceiling(share)
	return short <= 0 || b.sweep(short, short)
}

// sweep evicts overdue holds, the largest and then the oldest first, until it has freed what is wanted. If all of them
// together come to less than what is needed, it evicts none.
func (b *Budget) sweep(needed, wanted int64) bool {
	if time.Since(b.sweptAt) < sweepEvery {
		return false
	}
	b.sweptAt = time.Now()
	type debt struct {
		hold *Hold
		due  int64
	}
	var overdue []debt
	now := clock()
	for _, h := range b.holds {
		if due := h.due.Load(); due != 0 && due <= now {
			overdue, needed = append(overdue, debt{h, due}), needed-h.amount
		}
	}
	if needed > 0 {
		return false
	}
	slices.SortFunc(overdue, func(x, y debt) int {
		return cmp.Or(cmp.Compare(y.hold.amount, x.hold.amount), cmp.Compare(x.due, y.due))
	})
	for goal := b.used - wanted - b.capacity/sweepSpare; len(overdue) > 0 && b.used > goal; overdue = overdue[1:] {
		b.remove(overdue[0].hold)
		go overdue[0].hold.evict()
	}
	return true
}

// payBack keeps sweeping while the budget is over capacity, whether or not anybody asks for room.
func (b *Budget) payBack() {
	if b.watching || b.used <= b.capacity {
		return
	}
	b.watching = true
	time.AfterFunc(sweepEvery, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.watching = false
		if b.used > b.capacity {
			b.sweep(0, b.used-b.capacity)
			b.payBack()
		}
	})
}

func (b *Budget) remove(h *Hold) {
	last := len(b.holds) - 1
	b.holds[h.index], b.holds[last].index = b.holds[last], h.index
	b.holds[last], b.holds = nil, b.holds[:last]
	b.set(h, 0)
	h.index = closed
}

func (b *Budget) set(h *Hold, amount int64) {
	b.used += amount - h.amount
	if h.peer != "" {
		b.usedBy[h.peer] += amount - h.amount
		if b.usedBy[h.peer] == 0 {
			delete(b.usedBy, h.peer)
		}
	}
	h.amount = amount
}
