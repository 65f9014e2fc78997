package admission

import (
	"sync/atomic"
	"time"
)

// The workers of a host share its kernel, and so one queue of starts. A host allows as many starts to wait as it finished
// in the last lateAfter, so by Little's law each waits about that long. It also allows startsPerCore, so that an idle host
// can take a burst. A slow host, where over one in slowFraction of the latest starts were late, would take seconds over
// a burst. It allows only startsPerSlowCore and half of those that it finished, so its queue shrinks until starts are prompt.
const (
	lateAfter         = 300 * time.Millisecond
	startsPerCore     = 32
	startsPerSlowCore = 2
	slowFraction      = 10
	idleAfter         = time.Second
	// Candidates wait for their keys before they count as starts, so a wave of them overshoots. They may fill stretch times what
	// the host allows. A brisk host also lets starts wait that much longer for the sake of creates that would otherwise be refused.
	stretch = 4
	// Those that wait for stalled witnesses all win at once when the stall ends. No host could start more than
	// undecidedPerCore of them in time.
	undecidedPerCore = 1024

	// Starts are counted in buckets of one tick. A bucket is forgotten after so many ticks, since the worker that filled
	// it may have died.
	tick, ticks = lateAfter / 3, 30
	// slowTicks is in how many of those a host must have finished late starts, to be remembered as slow.
	slowTicks = ticks / 4
	// A host that was slow in the last waryTicks would be so again if its candidates all won at once. So unless it has since
	// been brisk, it lets no more wait for slow witnesses than it has lately started in waryBacklog ticks.
	waryTicks, waryBacklog = 10 * ticks, ticks / 2
	countBits              = 24
)

// Starts counts a host's starts. It has no pointers or locks, so that processes can share it.
type Starts struct {
	waiting   [ticks]counter // by when they began
	done      [ticks]counter // by when they ended
	late      [ticks]counter // those of done that took over lateAfter
	slowAt    atomic.Int64   // the last tick in which the host was known to be slow
	undecided [ticks]counter // candidates, by when they were admitted
	briskAt   atomic.Int64   // like slowAt
}

// A Host is one worker's handle on its host's starts and promises.
type Host struct {
	Starts *Starts
	Cores  int
	// Boot is a past moment that the host's workers agree on, by this worker's clock.
	Boot time.Time
	// Promises is nil if the worker shares no supplies. Row is its own there.
	Promises *Promises
	Row      int
	// Strangers is nil if the worker cannot hear of them.
	Strangers Strangers
}

func (h Host) tickAt(t time.Time) int64 { return ticks + int64(t.Sub(h.Boot)/tick) }

// Wait adds to the starts that have been waiting since some time, or takes from them.
func (h Host) Wait(since time.Time, delta int64) {
	n := h.tickAt(since)
	h.Starts.waiting[n%ticks].add(n, delta)
}

func (h Host) awaitDecision(since time.Time, delta int64) {
	n := h.tickAt(since)
	h.Starts.undecided[n%ticks].add(n, delta)
}

func (h Host) done(now time.Time, took time.Duration) {
	n := h.tickAt(now)
	h.Starts.done[n%ticks].add(n, 1)
	if took > lateAfter {
		h.Starts.late[n%ticks].add(n, 1)
	}
}

// Allows returns how many more starts may wait. late says that more starts have waited over lateAfter than finished in the
// last lateAfter. overdue is as in a PlaceRequest.
func (h Host) Allows(now time.Time, overdue bool) (more int64, late bool) {
	c := h.count(now)
	window := int64(startsPerCore*h.Cores) + c.done
	if h.isSlow(now, c) {
		window = int64(startsPerSlowCore*h.Cores) + c.done/2
	}
	most := min(stretch*window-c.justAdmitted, int64(undecidedPerCore*h.Cores)-c.undecided)
	if slowAt := h.Starts.slowAt.Load(); c.undecided > c.justAdmitted && slowAt > h.Starts.briskAt.Load() && h.tickAt(now)-slowAt < waryTicks {
		most = min(most, max(int64(stretch*startsPerSlowCore*h.Cores), c.allDone*waryBacklog/ticks)-c.undecided)
	}
	if overdue && h.isBrisk(c) {
		window = max(window, stretch*c.done)
	}
	return min(window, most) - c.waiting, c.overdue > c.done
}

// A census sums a host's counters.
type census struct {
	waiting, lagging, overdue int64 // all that wait, those that have for over a tick, and those that have for over lateAfter
	justDone, done            int64 // in the last tick, and in the last lateAfter
	allDone, allLate          int64 // in all the ticks that are kept
	lateTicks                 int64 // in which any ended late
	// Of the undecided candidates, those that were just admitted will soon be starts. Older ones wait for slow witnesses, which
	// must not close a sound host.
	undecided, justAdmitted int64
}

func (h Host) count(now time.Time) (c census) {
	for age, last := int64(0), h.tickAt(now); age < ticks; age++ {
		n := last - age
		waiting, late := h.Starts.waiting[n%ticks].of(n), h.Starts.late[n%ticks].of(n)
		c.waiting, c.allDone = c.waiting+waiting, c.allDone+h.Starts.done[n%ticks].of(n)
		c.allLate, c.lateTicks = c.allLate+late, c.lateTicks+min(late, 1)
		c.undecided += h.Starts.undecided[n%ticks].of(n)
		if age <= 1 {
			c.justDone, c.justAdmitted = c.allDone, c.undecided
		} else {
			c.lagging += waiting
		}
		if age <= int64(lateAfter/tick) {
			c.done = c.allDone
		} else {
			c.overdue += waiting
		}
	}
	return c
}

// isBrisk is true of a host that has finished half of a burst in the last lateAfter.
func (h Host) isBrisk(c census) bool { return c.done >= int64(startsPerCore*h.Cores)/2 }

// isSlow is true of a host that finishes starts, but falls behind with them. One that only stalls finishes nothing for a while,
// and then all at once. But one that has been slow for long stays so until it has caught up, whatever it finishes.
func (h Host) isSlow(now time.Time, c census) bool {
	// One that finishes half of a burst in lateAfter can take the next in time, however late the last one made it.
	if max(c.done, c.allDone*int64(lateAfter/tick+1)/ticks) >= int64(startsPerCore*h.Cores)/2 {
		h.Starts.briskAt.Store(h.tickAt(now))
		return false
	}
	// A few late starts may have causes of their own.
	many := func(late, done int64) bool {
		return late > int64(startsPerSlowCore*h.Cores) && late*slowFraction > done
	}
	wasSlow := h.tickAt(now)-h.Starts.slowAt.Load() < ticks
	if c.lateTicks >= slowTicks && many(c.allLate, c.allDone) || wasSlow && (c.overdue+c.allLate)*slowFraction > c.allDone {
		h.Starts.slowAt.Store(h.tickAt(now))
		return true
	}
	// A sound host that is working off a burst has finished more lately than it has left.
	return wasSlow || c.justDone > 0 && many(c.lagging, c.done) && c.lagging > c.done
}

// Lagging reports whether some start has been waiting for over a tick.
func (h Host) Lagging(now time.Time) bool { return h.count(now).lagging > 0 }

// Idle reports whether no start is waiting, and none has ended for idleAfter.
func (h Host) Idle(now time.Time) bool {
	for age, last := int64(0), h.tickAt(now); age < ticks; age++ {
		n := last - age
		if h.Starts.waiting[n%ticks].of(n) > 0 || age <= int64(idleAfter/tick) && h.Starts.done[n%ticks].of(n) > 0 {
			return false
		}
	}
	return true
}

// A counter holds the number of a tick, above countBits of count.
type counter struct{ atomic.Int64 }

func (c *counter) of(tick int64) int64 {
	if n := c.Load(); n>>countBits == tick {
		return n & (1<<countBits - 1)
	}
	return 0
}

func (c *counter) add(tick, delta int64) {
	for {
		old := c.Load()
		next := old + delta
		if old>>countBits != tick {
			next = tick<<countBits + delta
		}
		if next>>countBits != tick || c.CompareAndSwap(old, next) { // or it has been forgotten already
			return
		}
	}
}
