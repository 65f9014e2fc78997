package linux

import (
	"errors"
	"slices"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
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
	starvedFraction, starvedAfter = 3, 500 * time.Millisecond
)

var errStalledTooLong = errors.New("it ran out of time while it waited for a CPU or a disk that others had")

// A timeout is the worker's copy of one that a helper keeps. Its meter guards it.
type timeout struct {
	helper        channel
	length        time.Duration
	began         time.Time
	startTook     time.Duration // from then until its helper began to count
	stalledBefore time.Duration
	leastStall    time.Duration // by its helper's reading, if its program ended unwatched
	mostStall     time.Duration // likewise
	extended      time.Duration
	forImage      time.Duration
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
func (t *timeout) overrun(at time.Time) time.Duration {
	return at.Sub(t.began) - t.startTook - t.length
}

func (t *timeout) usedUpBy(at time.Time) bool { return !t.usedUpAt.IsZero() && t.usedUpAt.Before(at) }

func (t *timeout) noteStall(stalled time.Duration, now time.Time) {
	excess := stalled - t.doubtful - now.Sub(t.began)/starvedFraction
	t.leastExcess = min(t.leastExcess, excess)
	t.starved = t.starved || excess-t.leastExcess > starvedAfter
}

func (t *timeout) stallAllowed() time.Duration {
	return max(maxStallRatio*t.length, minStallAllowed) + t.forImage
}

// noteSwapIn casts doubt on whatever is running.
func (m *stallMeter) noteSwapIn() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, t := range m.timeouts {
		t.starved, t.swappedIn = true, true
	}
}

func (m *stallMeter) waitedForSwap(t *timeout) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return t != nil && t.swappedIn
}

// newTimeout is called just before a helper is asked to start a program.
func (m *stallMeter) newTimeout(length time.Duration) *timeout {
	m.mu.Lock()
	defer m.mu.Unlock()
	t := &timeout{}
	m.beginLocked(t, length)
	return t
}

// watch extends the timeout that a helper has kept since it sent the frame of a start, until forget is called.
func (m *stallMeter) watch(t *timeout, helper channel, started frame) {
	m.mu.Lock()
	defer m.mu.Unlock()
	t.helper, t.startTook = helper, time.Duration(started.numberAt(2))*time.Millisecond
	t.began = t.began.Add(min(max(time.UnixMicro(started.value).Sub(t.began), 0), time.Since(t.began))) // the wall clock can be set
	m.timeouts = append(m.timeouts, t)
	if m.cgroups == nil { // so no stall is measured
		_ = helper.order(orderFinal, 1) // its program may have ended
	}
	m.lookSoonAfter(t.began)
}

// noteSlowStart takes the time of a program's exec, from which its helper counts its timeout.
func (m *stallMeter) noteSlowStart(t *timeout, executed time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if t != nil {
		t.startTook = min(max(executed.Sub(t.began), 0), time.Since(t.began)) // the wall clock can be set
	}
}

// restart is for a timeout that its helper is to count from now.
func (m *stallMeter) restart(t *timeout, length time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.beginLocked(t, length)
	m.lookSoonAfter(t.began)
}

// beginLocked counts a timeout's stalls from a measurement. A projection that a later look dropped would cancel as much real stall.
func (m *stallMeter) beginLocked(t *timeout, length time.Duration) {
	m.catchUp()
	now := time.Now()
	if m.cgroups != nil && m.timer != nil && !m.paused && now.Sub(m.lookedAt) >= m.leastGap() {
		check := m.check // a sandbox is asleep between its commands, which is no reason to doubt it
		m.measure(now)
		m.check = check
	}
	t.length, t.began, t.stalledBefore, t.extended, t.leastExcess = length, now, m.stalled, 0, 0
	t.usedUpAt, t.startTook, t.doubtful, t.unproven = time.Time{}, 0, 0, 0
	m.unexplained.slept = false // a program begins awake
	if m.holds > 0 {            // all of which is certain to be a stall
		t.stalledBefore = m.total(now)
	}
}

func (m *stallMeter) lookSoonAfter(began time.Time) {
	if m.cgroups == nil {
		return
	}
	due := began.Add(m.nextGap(began))
	if m.timer == nil {
		m.timer, m.due = time.AfterFunc(time.Until(due), m.look), due
	} else if due.Before(m.due) {
		m.timer.Reset(time.Until(due))
		m.due = due
	}
}

func (m *stallMeter) forget(t *timeout) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.timeouts = slices.DeleteFunc(m.timeouts, func(other *timeout) bool { return other == t })
}

func (m *stallMeter) during(t *timeout, now time.Time) time.Duration {
	return min(max(m.total(now)-t.stalledBefore, t.mostStall, 0), now.Sub(t.began))
}

// since is the stall since a timeout began, or with nil since the sandbox did.
func (m *stallMeter) since(t *timeout) time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.catchUp()
	if t == nil {
		return m.total(time.Now())
	}
	return m.during(t, time.Now())
}

// starved reports whether the program that has this timeout has been stalled so much that its own timers may have fired.
func (m *stallMeter) starved(t *timeout) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if t == nil {
		return false
	}
	if now := time.Now(); !m.paused { // a timeout's age includes a pause until the resume
		t.noteStall(m.during(t, now)-time.Duration(min(m.doubtfulRate, m.rate)*float64(now.Sub(m.lookedAt))), now)
	}
	return t.starved
}

// cutShort is for a timeout that has passed. It reports whether stalls took part of it: because they went beyond what
// is allowed, or because the worker was too late to extend it.
func (m *stallMeter) cutShort(t *timeout, at time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.catchUp()
	if t == nil || t.usedUpBy(at) {
		return false
	}
	// A stall of its start has taken nothing from it.
	return t.extended >= t.stallAllowed() || m.owed(t, at)-t.startTook > max(negligibleStall, t.length/10)
}

// wasOwed is for a program that has ended in its grace. It reports whether that time only made up for stalls.
// If that is in doubt it was not, and cutShort then loses the sandbox.
func (m *stallMeter) wasOwed(t *timeout, at time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return t != nil && max(m.total(at)-t.stalledBefore, t.leastStall) > max(t.overrun(at), 0)
}

// owed is the stall that has not been made up for. An extension that reached the helper too late has made up for nothing.
func (m *stallMeter) owed(t *timeout, at time.Time) time.Duration {
	return m.during(t, at) - max(t.overrun(at), 0)
}

func (m *stallMeter) nextGap(now time.Time) time.Duration {
	gap := m.image.longestGap()
	for _, t := range m.timeouts {
		age := now.Sub(t.began)
		left := t.extended - t.overrun(now)
		if left <= 0 { // its clock has stood still, as in a pause
			left = 2 * usualLookGap
		}
		own := m.during(t, now) - t.overrun(now)
		if own > 0 {
			left = min(left, 2*own)
		}
		gap = min(gap, max(usualLookGap, age/ageFraction), left/2)
	}
	return max(gap, m.leastGap())
}

func (m *stallMeter) look() {
	type order struct {
		helper channel
		kind   orderKind
		value  int64
	}
	var orders []order
	m.mu.Lock()
	if m.cgroups != nil && !m.paused {
		now := time.Now()
		m.measure(now)
		m.recentRate = max(m.rate, m.recentRate*recentDecay)
		gap := m.nextGap(now)
		for _, t := range m.timeouts {
			t.noteStall(m.during(t, now), now)
			if by := m.extension(t, now, gap) - t.extended; by.Abs() >= time.Millisecond {
				t.extended += by
				orders = append(orders, order{t.helper, orderExtend, by.Microseconds()})
			}
			switch wasFinal := t.isFinal; {
			case m.settleDeadline(t, now) == wasFinal:
			case wasFinal:
				orders = append(orders, order{t.helper, orderFinal, 0})
			default:
				orders = append(orders, order{t.helper, orderFinal, 1})
			}
		}
		gap = min(gap, m.nextGap(now))
		m.timer.Reset(gap)
		m.due = time.Now().Add(gap) // a sandbox that is slow to measure must not make its worker seem late
	}
	m.mu.Unlock()
	for _, o := range orders {
		_ = o.helper.order(o.kind, o.value) // its program may have ended
	}
}

// settleDeadline is called after a measurement. It reports whether a timeout is to have no more extensions.
func (m *stallMeter) settleDeadline(t *timeout, now time.Time) (isFinal bool) {
	if m.hasTimeLeft(t, now) {
		t.usedUpAt = time.Time{}
	} else if t.usedUpAt.IsZero() {
		t.usedUpAt = time.Now() // not before the threads were read, or they may have been gone by then
	}
	t.isFinal = !t.usedUpAt.IsZero() || t.extended >= t.stallAllowed()
	return t.isFinal
}

func (m *stallMeter) hasTimeLeft(t *timeout, now time.Time) bool {
	return t.overrun(now) < m.during(t, now)+m.uncounted
}

// extension is what a timeout should have been extended by in all, if the next look is to come after gap.
func (m *stallMeter) extension(t *timeout, now time.Time, gap time.Duration) time.Duration {
	stalled := m.during(t, now) + m.uncounted
	if m.hasTimeLeft(t, now) {
		stalled += time.Duration(m.recentRate * float64(gap+lateLook))
	}
	return min(stalled, t.stallAllowed())
}

// loseIfCutShort is called with the ending of a sandbox or a command, and the timeout that it had.
func (p *process) loseIfCutShort(t *timeout, ending *apiv1.Result) {
	if ending.Reason == apiv1.Reason_timeout && !(p.idle && t == p.timeout) && p.stalls.waitedForSwap(t) {
		p.evict(apiv1.Supply_memory)
	}
	if ending.Reason == apiv1.Reason_timeout && p.stalls.cutShort(t, time.UnixMicro(ending.EndedUs)) {
		p.logLoss(errStalledTooLong)
		p.lose(errStalledTooLong)
	}
}
