package admission

import (
	"sync/atomic"
	"time"
)

// The workers of a host share its kernel, and so one queue of starts. A host allows as many starts to wait as it finished
// in the last lateAfter, so by Little's law each waits about that long. It also allows startsPerCore for the CPU
// that it really gets, so that an idle host can take a burst.
// A slow host, where over one in slowFraction of the latest starts were late, would take seconds over a burst.
// It allows only startsPerSlowCore and half of those that it finished, so its queue shrinks until starts are prompt.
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
	// A queue stands if most starts were late, and some in standingTicks of the ticks. However many the host finishes, it then has
	// no CPU to spare for a burst, and allows little more than it has just finished.
	standingTicks = ticks / 2
	// A host that was slow in the last waryTicks would be so again if its candidates all won at once. So unless it has since
	// been brisk, it lets no more wait for slow witnesses than it has lately started in waryBacklog ticks.
	waryTicks, waryBacklog = 10 * ticks, ticks / 2
	// A host is starved if over one in starvedFraction of its offers waited on it for queuedAfter, in the last starvedTicks and in
	// several of them. Its workers then queue for a CPU at each step of a create, and the unlucky ones for seconds. So however many
	// starts it finishes, it allows only what a slow host does, and counts its candidates among those.
	queuedAfter                                = 100 * time.Millisecond
	starvedFraction, starvedTicks, queuedTicks = 4, 15, 4
	// A measure of stolen time holds for as long as a bucket, and the next is no less than stolenKept of it.
	stolenKept = 0.75
	countBits  = 24
)

// Starts counts a host's starts. It has no pointers or locks, so that processes can share it.
type Starts struct {
	waiting   [ticks]counter // by when they began
	done      [ticks]counter // by when they ended
	late      [ticks]counter // those of done that took over lateAfter
	slowAt    atomic.Int64   // the last tick in which the host was known to be slow
	undecided [ticks]counter // candidates, by when they were admitted
	briskAt   atomic.Int64   // like slowAt
	stolen    counter        // thousandths of the host's CPU, at the last tick in which that was measured
	killTurns killTurns
	offers    [ticks]counter // by when they were admitted or refused
	queued    [ticks]counter // those of offers that had waited on the host for over queuedAfter
	promptAt  atomic.Int64   // the last tick in which a start ended that had taken under a tick
}

// A Host is one worker's handle on its host's starts and promises.
type Host struct {
	Starts *Starts
	// Cores is the CPU that the worker may use, by its affinity and its quotas.
	Cores float64
	// Boot is a past moment that the host's workers agree on, by this worker's clock.
	Boot time.Time
	// InLine, if set, counts the starts that wait for a turn in its kernel. Those include the services of groups, which count as
	// started long before the last of them has.
	InLine func() int64
	// Promises is nil if the worker shares no supplies. Row is its own there.
	Promises *Promises
	Row      int
	// Strangers is nil if the worker cannot hear of them.
	Strangers Strangers
}

func (h Host) tickAt(t time.Time) int64 { return ticks + int64(t.Sub(h.Boot)/tick) }

// NoteStolen records what share of its CPU the host has just lost to its hypervisor.
func (h Host) NoteStolen(now time.Time, share float64) {
	h.Starts.stolen.Store(h.tickAt(now)<<countBits + int64(1000*max(share, stolenKept*h.stolen(now))))
}

func (h Host) stolen(now time.Time) float64 {
	last := h.Starts.stolen.Load()
	if h.tickAt(now)-last>>countBits >= ticks {
		return 0
	}
	return float64(last&(1<<countBits-1)) / 1000
}

// Wait adds to the starts that have been waiting since some time, or takes from them.
func (h Host) Wait(since time.Time, delta int64) {
	n := h.tickAt(since)
	h.Starts.waiting[n%ticks].add(n, delta)
}

func (h Host) awaitDecision(since time.Time, delta int64) {
	n := h.tickAt(since)
	h.Starts.undecided[n%ticks].add(n, delta)
}

func (h Host) noteOffer(now time.Time, waited time.Duration) {
	n := h.tickAt(now)
	h.Starts.offers[n%ticks].add(n, 1)
	if waited > queuedAfter {
		h.Starts.queued[n%ticks].add(n, 1)
	}
}

// isStarved is not true after a pause, whose offers are all admitted within a tick or two.
// Nor is it in a flood that makes no start late, which schedulers' windows hold better.
func (h Host) isStarved(now time.Time, c census) bool {
	if c.allLate+c.overdue <= c.forCores(startsPerSlowCore) {
		return false
	}
	var offers, queued, inTicks int64
	for n, last := h.tickAt(now)-starvedTicks+1, h.tickAt(now); n <= last; n++ {
		late := h.Starts.queued[n%ticks].of(n)
		offers, queued, inTicks = offers+h.Starts.offers[n%ticks].of(n), queued+late, inTicks+min(late, 1)
	}
	return inTicks >= queuedTicks && queued*starvedFraction > offers
}

func (h Host) done(now time.Time, took time.Duration) {
	n := h.tickAt(now)
	h.Starts.done[n%ticks].add(n, 1)
	if took > lateAfter {
		h.Starts.late[n%ticks].add(n, 1)
	}
}

// notePrompt is for a start that has just found no queue. Starts go oldest first, so any that are overdue now are waiting for
// something other than the host, such as a worker that has been stopped.
func (h Host) notePrompt(now time.Time) { h.Starts.promptAt.Store(h.tickAt(now)) }

// Allows returns how many more starts may wait. late says that more starts have waited over lateAfter than finished in the
// last lateAfter. overdue is as in a PlaceRequest.
func (h Host) Allows(now time.Time, overdue bool) (more int64, late bool) {
	c := h.count(now)
	window, slowWindow := c.forCores(startsPerCore)+c.done, c.forCores(startsPerSlowCore)+c.done/2
	if h.isSlow(now, c) {
		window = slowWindow
	}
	if h.isStarved(now, c) {
		return slowWindow - c.waiting - c.undecided, c.overdue > c.done
	}
	if c.lateTicks >= standingTicks && 2*c.allLate > c.allDone {
		window = min(window, c.forCores(startsPerSlowCore)+c.done)
	}
	most := min(stretch*window-c.justAdmitted, c.forCores(undecidedPerCore)-c.undecided)
	if slowAt := h.Starts.slowAt.Load(); c.undecided > c.justAdmitted && slowAt > h.Starts.briskAt.Load() && h.tickAt(now)-slowAt < waryTicks {
		most = min(most, max(c.forCores(stretch*startsPerSlowCore), c.allDone*waryBacklog/ticks)-c.undecided)
	}
	if overdue && h.isBrisk(c) {
		window = max(window, stretch*c.done)
	}
	return min(window, most) - c.waiting, c.overdue > c.done
}

// A census sums a host's counters.
type census struct {
	cores float64 // that it really gets

	waiting, lagging, overdue int64 // all that wait, those that have for over a tick, and those that have for over lateAfter
	justDone, done            int64 // in the last tick, and in the last lateAfter
	allDone, allLate          int64 // in all the ticks that are kept
	lateTicks                 int64 // in which any ended late
	// Of the undecided candidates, those that were just admitted will soon be starts. Older ones wait for slow witnesses, which
	// must not close a sound host.
	undecided, justAdmitted int64
}

// forCores is at least 1, so that no host is closed for good.
func (c census) forCores(perCore float64) int64 { return max(int64(perCore*c.cores), 1) }

func (h Host) count(now time.Time) (c census) {
	c.cores = h.Cores * (1 - h.stolen(now))
	passedBefore := h.Starts.promptAt.Load() - int64(lateAfter/tick)
	for age, last := int64(0), h.tickAt(now); age < ticks; age++ {
		n := last - age
		waiting, late := h.Starts.waiting[n%ticks].of(n), h.Starts.late[n%ticks].of(n)
		if n < passedBefore {
			waiting = 0
		}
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
	if h.InLine != nil {
		c.waiting = max(c.waiting, h.InLine())
	}
	return c
}

// isBrisk is true of a host that has finished half of a burst in the last lateAfter.
func (h Host) isBrisk(c census) bool { return c.done >= c.forCores(startsPerCore/2) }

// isSlow is true of a host that finishes starts, but falls behind with them. One that only stalls finishes nothing for a while,
// and then all at once. But one that has been slow for long stays so until it has caught up, whatever it finishes.
func (h Host) isSlow(now time.Time, c census) bool {
	// One that finishes half of a burst in lateAfter can take the next in time, however late the last one made it.
	if max(c.done, c.allDone*int64(lateAfter/tick+1)/ticks) >= c.forCores(startsPerCore/2) {
		h.Starts.briskAt.Store(h.tickAt(now))
		return false
	}
	// A few late starts may have causes of their own.
	many := func(late, done int64) bool {
		return late > c.forCores(startsPerSlowCore) && late*slowFraction > done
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
