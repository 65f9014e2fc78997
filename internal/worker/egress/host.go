package egress

import (
	"context"
	"runtime"
	"sync"
	"time"
)

const (
	// A connection, a look-up and a pipe each take a pair of descriptors. A sandbox always has ownPairs, and borrows more.
	ownPairs = 2
	// OwnDescriptors is how many a worker must set aside for each gateway. The others are its sockets, and a connection that waits.
	OwnDescriptors = 2*ownPairs + 5
	holdNotedEvery = 100 * time.Millisecond
)

// A Host is what a worker's gateways share.
type Host struct {
	// turns bounds the CPU that traffic can take, and the goroutines that can be ahead of a renewal of the lease.
	turns    chan struct{}
	allPairs int

	mu        sync.Mutex
	freePairs int
	returned  chan struct{} // closed when a pair comes back; nil if nobody waits
}

// NewHost is given the descriptors that gateways may borrow.
func NewHost(descriptors int64) *Host {
	return &Host{turns: make(chan struct{}, max(1, runtime.NumCPU()/2)), allPairs: int(descriptors / 2), freePairs: int(descriptors / 2)}
}

// LendOwn covers the OwnDescriptors of a gateway whose sandbox has ended, so that they keep no new sandbox from its slot.
// It returns nil if that would leave less than half for the live ones.
func (h *Host) LendOwn() (giveBack func()) {
	const pairs = (OwnDescriptors + 1) / 2
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.freePairs-pairs < h.allPairs/2 {
		return nil
	}
	h.freePairs -= pairs
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.freePairs += pairs
	}
}

// An account is one gateway's share of its host's descriptors.
type account struct {
	*Host
	pairs int // guarded by the host's mu
}

// tryTake lends a sandbox no more than it leaves free, so that a few cannot take them all. If it refuses, it returns what to wait for.
func (a *account) tryTake(mayBeOwn bool) (returned <-chan struct{}) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch borrowed := a.pairs - ownPairs; {
	case borrowed < 0 && (mayBeOwn || a.freePairs > ownPairs):
	case borrowed >= 0 && borrowed < a.freePairs:
		a.freePairs--
	default:
		if a.returned == nil {
			a.returned = make(chan struct{})
		}
		return a.returned
	}
	a.pairs++
	return nil
}

// take waits for a pair, and reports whether it got one before ctx ended.
func (a *account) take(ctx context.Context, heldUp func(time.Duration)) bool {
	for began := time.Now(); ; heldUp(time.Since(began)) {
		returned := a.tryTake(true)
		if returned == nil {
			return true
		}
		select {
		case <-returned:
		case <-time.After(holdNotedEvery):
		case <-ctx.Done():
			return false
		}
	}
}

func (a *account) give() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.pairs--; a.pairs >= ownPairs {
		a.freePairs++
	}
	if a.returned != nil {
		close(a.returned)
		a.returned = nil
	}
}
