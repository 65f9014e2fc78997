package linux

import (
	"math"
	goruntime "runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// A slot's first start in an image takes several times as long as a later one. So a worker that has had such starts lately
// prepares for more, as the kernel reads ahead in a file. One that has not spends nothing. See journal/kept-containers.md.

const (
	// It prepares for aheadPerStart times its recent starts, which count for less and less, with a mean life of startsFade.
	aheadPerStart, startsFade = 4, 10 * time.Second
	// A host's workers share this many slots for each core, in use or prepared, by their shares of its recent starts.
	// It is about as many as a host can fill with sandboxes that live for half a second.
	aheadPerCore = 80
	// What was prepared is dropped when there has been no such start for aheadLasts.
	aheadLasts, forecastEvery = 20 * time.Second, 200 * time.Millisecond
)

// A forecast follows one worker's starts in images.
type forecast struct {
	hostStarts *atomic.Int64 // shared by the host's workers
	began      chan struct{}

	mu         sync.Mutex
	own, host  float64 // recent starts, as of at
	at         time.Time
	hostSeen   int64
	lastStart  time.Time
	lastDemand demand
}

// A demand is what a start wanted.
type demand struct {
	diskMiB uint32
	root    *root // nil unless its init could stay
}

func (f *forecast) noteStart(now time.Time, d demand) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now.Sub(f.lastStart) > aheadLasts {
		f.own, f.host, f.at, f.hostSeen = 0, 0, now, f.hostStarts.Load()
	}
	f.hostStarts.Add(1)
	f.own, f.lastStart, f.lastDemand = f.own+1, now, d
	env.Wake(f.began)
}

// wanted returns how many slots to have ready, beside those in use.
func (f *forecast) wanted(now time.Time, inUse int) (ready int, _ demand, isOver bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now.Sub(f.lastStart) > aheadLasts {
		return 0, demand{diskMiB: sandbox.DefaultDiskMiB}, true
	}
	left, seen := math.Exp(-float64(now.Sub(f.at))/float64(startsFade)), f.hostStarts.Load()
	f.own, f.host, f.at, f.hostSeen = left*f.own, left*(f.host+float64(seen-f.hostSeen)), now, seen
	share := float64(aheadPerCore*goruntime.NumCPU()) * f.own / max(f.host, 1)
	return max(min(int(aheadPerStart*f.own), int(share)-inUse), 0), f.lastDemand, false
}

// followForecast runs until the spawner dies.
func (e *enclosure) followForecast() {
	c := &e.containers
	for {
		select {
		case <-c.forecast.began:
		case <-e.broken.Done():
			return
		}
		for next := time.Now(); e.prepareSlots(next.Add(forecastEvery)); next = time.Now() {
			if !ctxtime.Sleep(e.broken, time.Until(next.Add(forecastEvery))) {
				return
			}
		}
		c.scratch.trim()
		e.dropContainerInits()
	}
}

// prepareSlots reports whether any more starts are expected.
func (e *enclosure) prepareSlots(until time.Time) bool {
	c := &e.containers
	inUse := c.scratch.countInUse()
	ready, demand, isOver := c.forecast.wanted(time.Now(), inUse)
	ready = min(ready, c.scratch.maxLive-inUse)
	c.scratch.keepReady(ready, demand.diskMiB)
	if demand.root != nil {
		e.addContainerInits(demand.root, ready, until)
	}
	return !isOver
}
