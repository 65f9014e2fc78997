package linux

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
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

// headroom is how much of a supply is free, and the margin that is kept free so that the worker can act in time.
type headroom struct{ freeBytes, marginBytes int64 }

func (h headroom) spareBytes() int64 { return h.freeBytes - h.marginBytes }

// A supply is something that sandboxes share beyond their requests.
type supply interface {
	kind() apiv1.Supply
	// setShared is called when the first borrower comes, and when the last has gone.
	setShared(bool)
	headroom() headroom
	// bytesPerSecond is the fastest that sandboxes could take it.
	bytesPerSecond() int64
	// usedBy may overstate a use that is within the request.
	usedBy(b *borrower) int64
	// reclaim frees what it can of a sandbox's use, with no harm to it. It may take long.
	reclaim(p *process, bytes int64)
}

// A borrower is a sandbox that has requested less of a supply than its limit.
type borrower struct {
	*process
	requestBytes, limitBytes int64

	usedBytes, grownFrom int64
	grewAt               time.Time
	held                 bool
	firstHeldAt          time.Time // in this shortage
	reclaimedAt          time.Time // when that last began
	reclaiming           atomic.Bool
	spared               atomic.Bool // it was to be evicted in this shortage, but its program had ended
	keepsTheRest         atomic.Bool // its memory has since stopped coming back
	vouchedAt            time.Time
	vouching             atomic.Bool
	swappedBytes         int64
}

func (b *borrower) excessBytes() int64 { return b.usedBytes - b.requestBytes }

func (b *borrower) noteUse(bytes int64, now time.Time) {
	b.usedBytes, b.grownFrom = bytes, min(b.grownFrom, bytes)
	if bytes-b.grownFrom >= growthBytes {
		b.grownFrom, b.grewAt = bytes, now
	}
}

func (b *borrower) setHeld(held bool, now time.Time) {
	held = held && !b.spared.Load()
	if held && b.firstHeldAt.IsZero() {
		b.firstHeldAt = now
	}
	if held != b.held {
		b.held = held
		b.holdBack(held)
	}
}

// release is for a sandbox that has no part in a shortage, or no longer.
func (b *borrower) release() {
	b.setHeld(false, time.Time{})
	b.firstHeldAt = time.Time{}
	b.spared.Store(false)
}

// An evictor keeps one supply from running out. It does nothing while it has no borrowers.
type evictor struct {
	supply
	isShort atomic.Bool // so the worker admits nothing
	arrived chan struct{}

	mu        sync.Mutex
	borrowers map[*borrower]bool

	dying     *borrower // the last that was evicted, until its room is back
	evictedAt time.Time
}

func newEvictor(s supply) *evictor {
	return &evictor{supply: s, arrived: make(chan struct{}, 1), borrowers: map[*borrower]bool{}}
}

func (v *evictor) add(p *process, requestMiB, limitMiB uint32) {
	if requestMiB >= limitMiB {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.borrowers[&borrower{process: p, requestBytes: int64(requestMiB) << 20, limitBytes: int64(limitMiB) << 20}] = true
	select {
	case v.arrived <- struct{}{}:
	default:
	}
}

func (v *evictor) live() []*borrower {
	v.mu.Lock()
	defer v.mu.Unlock()
	for b := range v.borrowers {
		if b.live.Err() != nil {
			b.setHeld(false, time.Time{}) // before Linux 6.18 its processes need their quota to die
			delete(v.borrowers, b)
		}
	}
	return slices.Collect(maps.Keys(v.borrowers))
}

func (v *evictor) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-v.arrived:
		}
		v.setShared(true)
		for all := v.live(); len(all) > 0; all = v.live() {
			began := time.Now()
			if gap := v.check(all, began); !ctxtime.Sleep(ctx, max(gap, min(time.Since(began), 4*shortestCheckGap))) {
				break
			}
		}
		v.setShared(false)
		v.isShort.Store(false)
	}
}

// check returns how long the next one can wait.
func (v *evictor) check(all []*borrower, now time.Time) time.Duration {
	room := v.headroom()
	// Turns begin while one sandbox could still reach its limit, if that is no great part of the supply.
	const maxTurnMargins = 3
	largest := slices.MaxFunc(all, func(a, b *borrower) int { return cmp.Compare(a.limitBytes, b.limitBytes) })
	turnBytes := max(room.marginBytes, min(largest.limitBytes, maxTurnMargins*room.marginBytes))
	if plenty := room.spareBytes() - turnBytes; plenty > 0 {
		v.isShort.Store(false)
		for _, b := range all {
			b.release()
			if b.swappedBytes > 0 {
				v.usedBy(b)
			}
		}
		return v.timeToTake(plenty + room.marginBytes/2)
	}
	var above []*borrower
	for _, b := range all {
		if b.noteUse(v.usedBy(b), now); b.excessBytes() > 0 {
			above = append(above, b)
		} else {
			b.release()
		}
	}
	if disk, ok := v.supply.(diskSupply); ok {
		room = disk.relieve(v, all, turnBytes+1, now)
	}
	slices.SortFunc(above, func(a, b *borrower) int { return cmp.Compare(b.excessBytes(), a.excessBytes()) })
	v.isShort.Store(len(above) > 0 && room.spareBytes() < room.marginBytes)
	if len(above) > 0 && room.spareBytes() < 0 {
		v.makeRoom(all, above, room, now)
	} else {
		takeTurns(above, room, now)
	}
	return v.timeToTake(room.spareBytes() - room.marginBytes/2)
}

func (v *evictor) timeToTake(bytes int64) time.Duration {
	seconds := min(float64(bytes)/float64(v.bytesPerSecond()), longestCheckGap.Seconds())
	return max(time.Duration(seconds*float64(time.Second)), shortestCheckGap)
}

// takeTurns lets as many sandboxes grow as could all reach their limits, the largest first. If all grew together, none might
// get far enough to finish and give its room back. So one may always grow, unless the margin is near and others are at their peaks.
func takeTurns(above []*borrower, room headroom, now time.Time) {
	const negligibleFraction = 16 // of the margin
	var growing []*borrower
	var atPeakBytes int64
	for _, b := range above {
		switch {
		case b.excessBytes() < room.marginBytes/negligibleFraction:
			b.setHeld(false, now)
		case b.held || now.Sub(b.grewAt) <= staysGrowing:
			growing = append(growing, b)
		default:
			atPeakBytes += b.excessBytes()
		}
	}
	spareBytes, marginIsNear := room.spareBytes(), room.spareBytes() < room.marginBytes/2
	for turn, b := range growing {
		spareBytes -= b.limitBytes - b.usedBytes
		hasWaitedEnough := !b.firstHeldAt.IsZero() && now.Sub(b.firstHeldAt) > maxHold
		hold := spareBytes < 0 && !hasWaitedEnough && (turn > 0 || marginIsNear && atPeakBytes >= room.marginBytes)
		if b.held && !hold {
			b.grewAt = now // it has the turn, though it has yet to use it
		}
		b.setHeld(hold, now)
	}
}

// makeRoom acts on the sandbox that is furthest above its request, while all the others that are above theirs wait.
func (v *evictor) makeRoom(all, above []*borrower, room headroom, now time.Time) {
	victim := above[0]
	for _, b := range above {
		if b == victim || now.Sub(b.grewAt) <= staysGrowing {
			b.setHeld(true, now)
		}
	}
	isReclaiming := func(b *borrower) bool { return b.reclaiming.Load() && now.Sub(b.reclaimedAt) < reclaimPatience }
	urgent := room.freeBytes < room.marginBytes/4
	switch {
	case v.dying != nil && !v.dying.isGone.Load() && now.Sub(v.evictedAt) < deathPatience && !(urgent && v.dying.keepsTheRest.Load()):
	case v.dying != nil:
		v.dying = nil // and the room is measured again
	case !urgent && slices.ContainsFunc(all, isReclaiming):
	case !urgent && victim.mayReclaim(now):
		v.beginReclaim(victim, now)
	case v.headroom().spareBytes() < 0: // a reclaim may have ended since it was measured
		victim.keepsTheRest.Store(false)
		go victim.giveWay(v.kind()) // which can wait for its disk
		v.dying, v.evictedAt = victim, now
	}
}

func (b *borrower) mayReclaim(now time.Time) bool {
	return !b.reclaiming.Load() && now.Sub(b.reclaimedAt) > reclaimPatience
}

func (v *evictor) beginReclaim(b *borrower, now time.Time) {
	b.reclaimedAt = now
	b.reclaiming.Store(true)
	go func(bytes int64) {
		v.reclaim(b.process, bytes)
		b.reclaiming.Store(false)
	}(b.excessBytes())
}
