package meter

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pulse"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/tracing"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// A stall does not count against a sandbox's timeout, or a command's.
// Helpers keep the deadlines, so that those pass even while the worker is paused. The worker looks at the sandbox now and
// then, and moves them: by the stall so far, and by what is likely to follow before it can look again. Once a program has had
// its time, the worker makes the deadline final. Until then a helper gives it a grace: see GRACE_US in helper/src/program.c.

const (
	// A timeout is extended by at most so many times itself, or by minStallAllowed if that is more.
	maxStallRatio, minStallAllowed = 10, time.Minute
	// lateLook is how late a worker on a busy host is expected to be.
	lateLook = 250 * time.Millisecond
	// A timeout stands if stalls have taken no more of it than this, or than a tenth.
	negligibleStall = 100 * time.Millisecond
	// A program is starved if, over any stretch of its time, it was stalled for this fraction and starvedAfter more.
	// A third is promised. The difference is a margin, since the stall of a pool of threads can be underestimated.
	starvedFraction, starvedAfter = tracing.StarvedFraction, tracing.StarvedAfter
)

// A Timeout is the worker's copy of one that a helper keeps. Its meter guards it.
type Timeout struct {
	helper        wire.Channel
	length        time.Duration
	began         time.Time
	startTook     time.Duration // from then until its helper began to count
	stalledBefore time.Duration
	countedBefore time.Duration // by the kernel
	counted       time.Duration // likewise, since
	leastStall    time.Duration // by its helper's reading, if its program ended unwatched
	mostStall     time.Duration // likewise
	extended      time.Duration
	forImage      time.Duration
	forIO         time.Duration // that, and its stalls by disks
	doubtful      time.Duration // the part of its stall that its own threads may have caused. That extends it, but starves nothing.
	unproven      time.Duration // the part of that which is no longer in doubt once a look finds its threads taking turns
	// leastExcess is the lowest that its stall, less starvedFraction of its age, has been. The worst stretch begins there.
	leastExcess time.Duration
	starved     bool
	swappedIn   bool      // its program has waited for swap, for a time that is not known
	usedUpAt    time.Time // when a look found that its program has had all of it, or zero
	isFinal     bool      // as its helper was last told
}

// overrun is how far a time is past the deadline as it was before any extension.
func (t *Timeout) overrun(at time.Time) time.Duration {
	return at.Sub(t.began) - t.startTook - t.length
}

func (t *Timeout) usedUpBy(at time.Time) bool { return !t.usedUpAt.IsZero() && t.usedUpAt.Before(at) }

func (t *Timeout) noteStall(stalled time.Duration, now time.Time) {
	excess := stalled - t.doubtful - now.Sub(t.began)/starvedFraction
	t.leastExcess = min(t.leastExcess, excess)
	t.starved = t.starved || excess-t.leastExcess > starvedAfter
}

func (t *Timeout) stallAllowed() time.Duration {
	return max(maxStallRatio*t.length, minStallAllowed) + t.forImage
}

// NoteSwapIn casts doubt on whatever is running.
func (m *Meter) NoteSwapIn() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, t := range m.timeouts {
		t.starved, t.swappedIn = true, true
	}
}

func (m *Meter) WaitedForSwap(t *Timeout) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return t != nil && t.swappedIn
}

// WaitedForIO reports whether disks, its image or swap have stalled its program for long enough to starve it.
func (t *Timeout) WaitedForIO(m *Meter) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.catchUp()
	return t != nil && (t.forIO > starvedAfter || t.swappedIn)
}

// NewTimeout is called just before a helper is asked to start a program.
func (m *Meter) NewTimeout(length time.Duration) *Timeout {
	m.mu.Lock()
	defer m.mu.Unlock()
	t := &Timeout{}
	t.beginLocked(m, length)
	return t
}

// Watch extends the timeout that a helper has kept since it sent the frame of a start, until forget is called.
func (m *Meter) Watch(t *Timeout, helper wire.Channel, started wire.Frame) {
	m.mu.Lock()
	defer m.mu.Unlock()
	t.helper, t.startTook = helper, time.Duration(started.NumberAt(2))*time.Millisecond
	t.began = t.began.Add(min(max(time.UnixMicro(started.Value).Sub(t.began), 0), time.Since(t.began))) // the wall clock can be set
	m.timeouts = append(m.timeouts, t)
	if m.cgroups == nil { // so no stall is measured
		_ = helper.Order(wire.OrderFinal, 1) // its program may have ended
	}
	m.lookSoonAfter(t.began)
}

// NoteSlowStart takes the time of a program's exec, from which its helper counts its timeout.
func (m *Meter) NoteSlowStart(t *Timeout, executed time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if t != nil {
		t.startTook = min(max(executed.Sub(t.began), 0), time.Since(t.began)) // the wall clock can be set
	}
}

// Restart is for a timeout that its helper is to count from now.
func (m *Meter) Restart(t *Timeout, length time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	t.beginLocked(m, length)
	m.lookSoonAfter(t.began)
}

// beginLocked counts a timeout's stalls from a measurement. A projection that a later look dropped would cancel as much real stall.
func (t *Timeout) beginLocked(m *Meter, length time.Duration) {
	m.Parking.unpark()
	m.catchUp()
	now := time.Now()
	if m.cgroups != nil && m.timer != nil && !m.paused && now.Sub(m.lookedAt) >= m.leastGap() {
		check := m.check // a sandbox is asleep between its commands, which is no reason to doubt it
		m.measure(now)
		m.check = check
	}
	t.length, t.began, t.stalledBefore, t.extended, t.leastExcess = length, now, m.stalled, 0, 0
	t.usedUpAt, t.startTook, t.doubtful, t.unproven = time.Time{}, 0, 0, 0
	t.countedBefore, t.counted = m.kernel.read().Total, 0
	m.unexplained.slept = false // a program begins awake
	if m.holds > 0 {            // all of which is certain to be a stall
		t.stalledBefore = m.total(now)
	}
}

func (m *Meter) lookSoonAfter(began time.Time) {
	if m.cgroups == nil {
		return
	}
	m.Parking.unpark()
	due := began.Add(m.onBeat(began, m.nextGap(began)))
	if m.timer == nil {
		m.timer, m.due = time.AfterFunc(time.Until(due), m.look), due
	} else if due.Before(m.due) {
		m.timer.Reset(time.Until(due))
		m.due = due
	}
}

func (m *Meter) Forget(t *Timeout) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.timeouts = slices.DeleteFunc(m.timeouts, func(other *Timeout) bool { return other == t })
}

func (t *Timeout) stall(m *Meter, now time.Time) time.Duration {
	return min(max(m.total(now)-t.stalledBefore, t.mostStall, t.counted, 0), now.Sub(t.began))
}

// Since is the stall since a timeout began, or with nil since the sandbox did.
func (m *Meter) Since(t *Timeout) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.catchUp()
	if t == nil {
		return max(m.total(time.Now()), m.kernel.read().Total)
	}
	t.noteCount(m.kernel.read())
	return t.stall(m, time.Now())
}

// Starved reports whether the program that has this timeout has been stalled so much that its own timers may have fired.
func (m *Meter) Starved(t *Timeout) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if t == nil {
		return false
	}
	m.Parking.unparkIfWoken()
	t.noteCount(m.kernel.read())
	if now := time.Now(); !m.paused { // a timeout's age includes a pause until the resume
		t.noteStall(t.stall(m, now)-time.Duration(min(m.doubtfulRate, m.rate)*float64(now.Sub(m.lookedAt))), now)
	}
	return t.starved
}

// CutShort is for a timeout that has passed. It reports whether stalls took part of it: because they went beyond what
// is allowed, or because the worker was too late to extend it.
func (m *Meter) CutShort(t *Timeout, at time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.catchUp()
	if t == nil || t.usedUpBy(at) {
		return false
	}
	// A stall of its start has taken nothing from it.
	return t.extended >= t.stallAllowed() || t.owed(m, at)-t.startTook > max(negligibleStall, t.length/10)
}

// WasOwed is for a program that has ended in its grace. It reports whether that time only made up for stalls.
// If that is in doubt it was not, and CutShort then loses the sandbox.
func (m *Meter) WasOwed(t *Timeout, at time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return t != nil && max(m.total(at)-t.stalledBefore, t.leastStall) > max(t.overrun(at), 0)
}

// owed is the stall that has not been made up for. An extension that reached the helper too late has made up for nothing.
func (t *Timeout) owed(m *Meter, at time.Time) time.Duration {
	return t.stall(m, at) - max(t.overrun(at), 0)
}

func (m *Meter) nextGap(now time.Time) time.Duration {
	gap := m.image.longestGap()
	for _, t := range m.timeouts {
		age := min(now.Sub(t.began), now.Sub(m.Parking.awakeSince))
		left := t.extended - t.overrun(now)
		if left <= 0 { // its clock has stood still, as in a pause
			left = 2 * UsualLookGap
		}
		own := t.stall(m, now) - t.overrun(now)
		if own > 0 {
			left = min(left, 2*own)
		}
		gap = min(gap, max(UsualLookGap, age/ageFraction), left/2)
	}
	return max(gap, m.leastGap())
}

// onBeat moves a look that is not urgent to a time at which the worker wakes anyway.
func (m *Meter) onBeat(from time.Time, gap time.Duration) time.Duration {
	if gap < UsualLookGap || m.recentRate >= negligibleRate { // an extension lasts only until the look
		return gap
	}
	return ctxtime.NearestBeat(from.Add(gap), pulse.Beat).Sub(from)
}

func (m *Meter) look() {
	type order struct {
		helper wire.Channel
		kind   wire.OrderKind
		value  int64
	}
	var orders []order
	m.mu.Lock()
	if m.cgroups != nil && !m.paused {
		m.Parking.unpark()
		now := time.Now()
		m.measure(now)
		m.recentRate = max(m.rate, m.recentRate*recentDecay)
		gap, counted := m.nextGap(now), m.kernel.read()
		if m.lookedAt.Equal(now) {
			m.kernel.atLook = counted.Total
		}
		for _, t := range m.timeouts {
			t.noteCount(counted)
			t.noteStall(t.stall(m, now), now)
			if by := t.extension(m, now, gap) - t.extended; by.Abs() >= time.Millisecond {
				t.extended += by
				orders = append(orders, order{t.helper, wire.OrderExtend, by.Microseconds()})
			}
			switch wasFinal := t.isFinal; {
			case t.settleDeadline(m, now) == wasFinal:
			case wasFinal:
				orders = append(orders, order{t.helper, wire.OrderFinal, 0})
			default:
				orders = append(orders, order{t.helper, wire.OrderFinal, 1})
			}
		}
		gap = m.onBeat(now, min(gap, m.nextGap(now)))
		if due := m.Parking.park(now); !due.IsZero() {
			gap = time.Until(due)
		} else {
			m.beginCount()
		}
		m.timer.Reset(gap)
		m.due = time.Now().Add(gap) // a sandbox that is slow to measure must not make its worker seem late
	}
	m.mu.Unlock()
	for _, o := range orders {
		_ = o.helper.Order(o.kind, o.value) // its program may have ended
	}
}

// settleDeadline is called after a measurement. It reports whether a timeout is to have no more extensions.
func (t *Timeout) settleDeadline(m *Meter, now time.Time) (isFinal bool) {
	if t.hasTimeLeft(m, now) {
		t.usedUpAt = time.Time{}
	} else if t.usedUpAt.IsZero() {
		t.usedUpAt = time.Now() // not before the threads were read, or they may have been gone by then
	}
	t.isFinal = !t.usedUpAt.IsZero() || t.extended >= t.stallAllowed()
	return t.isFinal
}

func (t *Timeout) hasTimeLeft(m *Meter, now time.Time) bool {
	return t.overrun(now) < t.stall(m, now)+m.uncounted
}

// extension is what a timeout should have been extended by in all, if the next look is to come after gap.
func (t *Timeout) extension(m *Meter, now time.Time, gap time.Duration) time.Duration {
	stalled := t.stall(m, now) + m.uncounted
	if t.hasTimeLeft(m, now) {
		stalled += time.Duration(m.recentRate * float64(gap+lateLook))
	}
	return min(stalled, t.stallAllowed())
}
