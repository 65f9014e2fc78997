package pool

import (
	"math"
	goruntime "runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/rootfs"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/scratch"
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

// A Forecast follows one worker's starts in images.
type Forecast struct {
	// Least is how many slots are to be ready or in use from the first such start on, however long ago that was.
	Least int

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
	root    *rootfs.Root // nil unless its init could stay
}

// NewForecast takes the count of all starts in images, which the host's workers share.
func NewForecast(hostStarts *atomic.Int64) *Forecast {
	return &Forecast{hostStarts: hostStarts, began: make(chan struct{}, 1)}
}

// NoteStart takes the size of its disk, and its root if its init could stay.
func (f *Forecast) NoteStart(now time.Time, diskMiB uint32, root *rootfs.Root) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now.Sub(f.lastStart) > aheadLasts {
		f.own, f.host, f.at, f.hostSeen = 0, 0, now, f.hostStarts.Load()
	}
	f.hostStarts.Add(1)
	f.own, f.lastStart, f.lastDemand = f.own+1, now, demand{diskMiB, root}
	env.Wake(f.began)
}

// wanted returns how many slots to have ready, beside those in use.
func (f *Forecast) wanted(now time.Time, inUse int) (ready int, _ demand, isOver bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now.Sub(f.lastStart) > aheadLasts {
		if f.Least > 0 {
			return 0, f.lastDemand, false
		}
		return 0, demand{diskMiB: sandbox.DefaultDiskMiB}, true
	}
	left, seen := math.Exp(-float64(now.Sub(f.at))/float64(startsFade)), f.hostStarts.Load()
	f.own, f.host, f.at, f.hostSeen = left*f.own, left*(f.host+float64(seen-f.hostSeen)), now, seen
	share := float64(aheadPerCore*goruntime.NumCPU()) * f.own / max(f.host, 1)
	return max(min(int(aheadPerStart*f.own), int(share)-inUse), 0), f.lastDemand, false
}

// FollowForecast prepares scratch disks and inits for starts in images, until the fence has begun.
func (s *Stocker) FollowForecast(f *Forecast, disks *scratch.Pool) {
	for {
		select {
		case <-f.began:
		case <-s.Fence.Broken.Done():
			return
		}
		for next := time.Now(); s.prepareSlots(f, disks, next.Add(forecastEvery)); next = time.Now() {
			if !ctxtime.Sleep(s.Fence.Broken, time.Until(next.Add(forecastEvery))) {
				return
			}
		}
		disks.Trim()
		s.dropContainerInits()
	}
}

// prepareSlots reports whether any more starts are expected.
func (s *Stocker) prepareSlots(f *Forecast, disks *scratch.Pool, until time.Time) bool {
	inUse := disks.CountInUse()
	ready, demand, isOver := f.wanted(time.Now(), inUse)
	// If spare disks filled the pool, each that came back would push one out, and each start would have another made.
	readyDisks := max(min(ready, disks.MaxFree/2), f.Least-inUse)
	ready = min(max(ready, f.Least-inUse), disks.MaxLive-inUse)
	if !s.hasSpareTime() {
		ready = 0
	}
	disks.KeepReady(min(ready, readyDisks), demand.diskMiB)
	if demand.root != nil {
		s.addContainerInits(disks.SparesGate, demand.root, ready, until)
	}
	return !isOver
}

// hasSpareTime is false while starts are late. They need the locks that spares take, and a start that lacks a spare makes only what it needs.
func (s *Stocker) hasSpareTime() bool {
	return !s.Host.Lagging(time.Now()) && !s.HostLacksMemory.Load()
}

// addContainerInits makes spare inits until so many are idle, or until it is time for the next forecast.
func (s *Stocker) addContainerInits(gate *hostdir.Gate, root *rootfs.Root, enough int, until time.Time) {
	for added := true; added && s.Pool.FreeCount()-s.Pool.WithoutInit() < enough && time.Now().Before(until) && s.hasSpareTime() && !s.Fence.Fenced(); {
		pass := gate.EnterAmong(hostdir.SparePasses, hostdir.ImagePassTime)
		if s.Pool.WithoutInit() == 0 {
			s.Pool.addSpare()
		}
		added = s.Pool.equip(enough, func(b *Slot, _ int) { b.Kept = s.Maker.MakeInit(b, InitKey{Root: root, ForImages: true}) })
		gate.Leave(pass)
	}
}

// dropContainerInits dismisses the spare ones, and closes the network namespaces that an idle worker would not have.
func (s *Stocker) dropContainerInits() {
	for _, kept := range s.Pool.TakeInits(func(b *Slot) bool { return b.Kept.Key.ForImages }) {
		s.Pool.Dismiss(kept)
	}
	s.Pool.Networks.Trim(s.Wanted.Networks)
}
