// Package evict keeps memory and disk from running out when sandboxes use more than they request.
package evict

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/scratch"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Requests always fit a worker, but sandboxes may use more than they request. When memory or disk runs short, those that are
// above their requests give way: they take turns to grow, then give up what can be reclaimed, and only then are evicted.
// See journal/eviction.md.

const (
	// maxHold is how long a sandbox is held back in one shortage. After that, the room that it waits for is not coming.
	maxHold = 30 * time.Second
	// reclaimPatience is how long an eviction waits for a reclaim, and how long a reclaim is not tried again.
	reclaimPatience = 5 * time.Second
	// deathPatience is how long an evicted sandbox's room is counted on.
	deathPatience = 2 * time.Second
	// A sandbox is growing if it has taken growthBytes more within staysGrowing.
	growthBytes, staysGrowing = 8 << 20, 500 * time.Millisecond
	// One whose program has ended is shrinking if it has given as much back within staysShrinking.
	staysShrinking = 100 * time.Millisecond

	shortestCheckGap, longestCheckGap = 4 * time.Millisecond, 250 * time.Millisecond
)

// Headroom is how much of a supply is free, and the margin that is kept free so that the worker can act in time.
type Headroom struct{ FreeBytes, MarginBytes int64 }

func (h Headroom) SpareBytes() int64 { return h.FreeBytes - h.MarginBytes }

// A supply is something that sandboxes share beyond their requests.
type supply interface {
	Kind() apiv1.Supply
	// SetShared is called when the first borrower comes, and when the last has gone.
	SetShared(bool)
	Headroom() Headroom
	// BytesPerSecond is the fastest that sandboxes could take it.
	BytesPerSecond() int64
	// UsedBy may overstate a use that is within the request.
	UsedBy(b *Borrower) int64
	// Reclaim frees what it can of a sandbox's use, with no harm to it. It may take long.
	Reclaim(b *Borrower, bytes int64)
}

// An Sandbox is what an evictor needs of a sandbox.
type Sandbox interface {
	HasEnded() bool
	// IsGone is true once its processes' memory has been freed too.
	IsGone() bool
	// IsIdle is true if it has no program of its own.
	IsIdle() bool
	Cgroups() *cgroup.Group
	Disk() *scratch.Disk

	// HoldBack cuts its CPU quota to the least, or ends one such hold.
	HoldBack(held bool)
	// NoteSwapIn says that its program has waited for swap.
	NoteSwapIn()
	KillForMemory(why error)
	Evict(shortOf apiv1.Supply)
	LoseIfHostFailed()
	// WhileUnsettled calls do unless the sandbox has its verdict, and meanwhile keeps its disk from passing to another.
	WhileUnsettled(do func())
}

// A Borrower is a sandbox that has requested less of a supply than its limit.
type Borrower struct {
	Sandbox
	requestBytes, limitBytes int64

	usedBytes, grownFrom int64
	grewAt               time.Time
	held                 bool
	firstHeldAt          time.Time // in this shortage
	reclaimedAt          time.Time // when that last began
	reclaiming           atomic.Bool
	spared               atomic.Bool // it was to be evicted in this shortage, but its program had ended
	keepsTheRest         atomic.Bool // its memory has since stopped coming back
	checkedAt            time.Time
	checking             atomic.Bool
	swappedBytes         int64
}

func (b *Borrower) excessBytes() int64 { return b.usedBytes - b.requestBytes }

func (b *Borrower) noteUse(bytes int64, now time.Time) {
	b.usedBytes, b.grownFrom = bytes, min(b.grownFrom, bytes)
	if bytes-b.grownFrom >= growthBytes {
		b.grownFrom, b.grewAt = bytes, now
	}
}

func (b *Borrower) setHeld(held bool, now time.Time) {
	held = held && !b.spared.Load()
	if held && b.firstHeldAt.IsZero() {
		b.firstHeldAt = now
	}
	if held != b.held {
		b.held = held
		b.HoldBack(held)
	}
}

// release is for a sandbox that has no part in a shortage, or no longer.
func (b *Borrower) release() {
	b.setHeld(false, time.Time{})
	b.firstHeldAt = time.Time{}
	b.spared.Store(false)
}

// An Evictor keeps one supply from running out. It does nothing while it has no borrowers.
type Evictor struct {
	supply
	IsShort atomic.Bool // so the worker admits nothing
	arrived chan struct{}

	mu        sync.Mutex
	borrowers map[*Borrower]bool

	dying     *Borrower // the last that was evicted, until its room is back
	evictedAt time.Time
}

func New(s supply) *Evictor {
	return &Evictor{supply: s, arrived: make(chan struct{}, 1), borrowers: map[*Borrower]bool{}}
}

// Add watches a sandbox until it has ended, if it has requested less than its limit.
func (v *Evictor) Add(s Sandbox, requestMiB, limitMiB uint32) {
	if requestMiB >= limitMiB {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.borrowers[&Borrower{Sandbox: s, requestBytes: int64(requestMiB) << 20, limitBytes: int64(limitMiB) << 20}] = true
	select {
	case v.arrived <- struct{}{}:
	default:
	}
}

func (v *Evictor) live() []*Borrower {
	v.mu.Lock()
	defer v.mu.Unlock()
	for b := range v.borrowers {
		if b.HasEnded() {
			b.setHeld(false, time.Time{}) // before Linux 6.18 its processes need their quota to die
			delete(v.borrowers, b)
		}
	}
	return slices.Collect(maps.Keys(v.borrowers))
}

func (v *Evictor) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-v.arrived:
		}
		v.SetShared(true)
		for all := v.live(); len(all) > 0; all = v.live() {
			began := time.Now()
			if gap := v.Check(all, began); !ctxtime.Sleep(ctx, max(gap, min(time.Since(began), 4*shortestCheckGap))) {
				break
			}
		}
		v.SetShared(false)
		v.IsShort.Store(false)
	}
}

// Check returns how long the next one can wait.
func (v *Evictor) Check(all []*Borrower, now time.Time) time.Duration {
	room := v.Headroom()
	// Turns begin while one sandbox could still reach its limit, if that is no great part of the supply.
	const maxTurnMargins = 3
	largest := slices.MaxFunc(all, func(a, b *Borrower) int { return cmp.Compare(a.limitBytes, b.limitBytes) })
	turnBytes := max(room.MarginBytes, min(largest.limitBytes, maxTurnMargins*room.MarginBytes))
	if plenty := room.SpareBytes() - turnBytes; plenty > 0 {
		v.IsShort.Store(false)
		for _, b := range all {
			b.release()
			if b.swappedBytes > 0 {
				v.UsedBy(b)
			}
		}
		return v.timeToTake(plenty + room.MarginBytes/2)
	}
	var above []*Borrower
	for _, b := range all {
		if b.noteUse(v.UsedBy(b), now); b.excessBytes() > 0 {
			above = append(above, b)
		} else {
			b.release()
		}
	}
	if disk, ok := v.supply.(DiskSupply); ok {
		room = disk.relieve(v, all, turnBytes+1, now)
	}
	slices.SortFunc(above, func(a, b *Borrower) int { return cmp.Compare(b.excessBytes(), a.excessBytes()) })
	v.IsShort.Store(len(above) > 0 && room.SpareBytes() < room.MarginBytes)
	if len(above) > 0 && room.SpareBytes() < 0 {
		v.makeRoom(all, above, room, now)
	} else {
		takeTurns(above, room, now)
	}
	return v.timeToTake(room.SpareBytes() - room.MarginBytes/2)
}

func (v *Evictor) timeToTake(bytes int64) time.Duration {
	seconds := min(float64(bytes)/float64(v.BytesPerSecond()), longestCheckGap.Seconds())
	return max(time.Duration(seconds*float64(time.Second)), shortestCheckGap)
}

// takeTurns lets as many sandboxes grow as could all reach their limits, the largest first. If all grew together, none might
// get far enough to finish and give its room back. So one may always grow, unless the margin is near and others are at their peaks.
func takeTurns(above []*Borrower, room Headroom, now time.Time) {
	const negligibleFraction = 16 // of the margin
	var growing []*Borrower
	var atPeakBytes int64
	for _, b := range above {
		switch {
		case b.excessBytes() < room.MarginBytes/negligibleFraction:
			b.setHeld(false, now)
		case b.held || now.Sub(b.grewAt) <= staysGrowing:
			growing = append(growing, b)
		default:
			atPeakBytes += b.excessBytes()
		}
	}
	spareBytes, marginIsNear := room.SpareBytes(), room.SpareBytes() < room.MarginBytes/2
	for turn, b := range growing {
		spareBytes -= b.limitBytes - b.usedBytes
		hasWaitedEnough := !b.firstHeldAt.IsZero() && now.Sub(b.firstHeldAt) > maxHold
		hold := spareBytes < 0 && !hasWaitedEnough && (turn > 0 || marginIsNear && atPeakBytes >= room.MarginBytes)
		if b.held && !hold {
			b.grewAt = now // it has the turn, though it has yet to use it
		}
		b.setHeld(hold, now)
	}
}

// makeRoom acts on the sandbox that is furthest above its request, while all the others that are above theirs wait.
func (v *Evictor) makeRoom(all, above []*Borrower, room Headroom, now time.Time) {
	victim := above[0]
	for _, b := range above {
		if b == victim || now.Sub(b.grewAt) <= staysGrowing {
			b.setHeld(true, now)
		}
	}
	isReclaiming := func(b *Borrower) bool { return b.reclaiming.Load() && now.Sub(b.reclaimedAt) < reclaimPatience }
	urgent := room.FreeBytes < room.MarginBytes/4
	switch {
	case v.dying != nil && !v.dying.IsGone() && now.Sub(v.evictedAt) < deathPatience && !(urgent && v.dying.keepsTheRest.Load()):
	case v.dying != nil:
		v.dying = nil // and the room is measured again
	case !urgent && slices.ContainsFunc(all, isReclaiming):
	case !urgent && victim.mayReclaim(now):
		v.beginReclaim(victim, now)
	case v.Headroom().SpareBytes() < 0: // a reclaim may have ended since it was measured
		victim.keepsTheRest.Store(false)
		go victim.GiveWay(v.Kind()) // which can wait for its disk
		v.dying, v.evictedAt = victim, now
	}
}

func (b *Borrower) mayReclaim(now time.Time) bool {
	return !b.reclaiming.Load() && now.Sub(b.reclaimedAt) > reclaimPatience
}

func (v *Evictor) beginReclaim(b *Borrower, now time.Time) {
	b.reclaimedAt = now
	b.reclaiming.Store(true)
	go func(bytes int64) {
		v.Reclaim(b, bytes)
		b.reclaiming.Store(false)
	}(b.excessBytes())
}

// GiveWay evicts a sandbox, but spares one whose program has ended, once in a shortage. Its memory is on its way back, and it has a result.
func (b *Borrower) GiveWay(shortOf apiv1.Supply) {
	if shortOf != apiv1.Supply_memory || b.IsIdle() || b.spared.Load() || mayRunOn(b.Cgroups(), "/proc") {
		b.Evict(shortOf)
		return
	}
	b.spared.Store(true)
	for last := int64(math.MaxInt64); !b.HasEnded(); time.Sleep(staysShrinking) {
		used, err := b.Cgroups().Memory().UsedBytes()
		if err != nil || used > last-growthBytes {
			break
		}
		last = used
	}
	b.keepsTheRest.Store(true)
}

// mayRunOn is false only if each thread is shown to be exiting, gone or the init's. No other is pid 1, since a sandbox can make no namespace.
func mayRunOn(c *cgroup.Group, proc string) bool {
	const exiting = 0x4 // the kernel's PF_EXITING
	tids, listErr := c.ListThreads()
	fs, err := procfs.NewFS(proc)
	return listErr != nil || err != nil || slices.ContainsFunc(tids, func(tid int) bool {
		var stat procfs.ProcStat
		thread, err := fs.Proc(tid)
		if err == nil {
			stat, err = thread.Stat()
		}
		if err != nil {
			return !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ESRCH)
		}
		return stat.Flags&exiting == 0 && kernel.InnermostPid(tid) != "1"
	})
}
