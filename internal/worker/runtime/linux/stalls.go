package linux

import (
	"errors"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Time that a sandbox spends waiting for a CPU or a disk that its neighbours have does not count against its timeout, or a command's.
// Helpers keep the deadlines, so that those pass even while the worker is paused. The worker looks at the sandbox now and
// then, and moves them: by the stall so far, and by what is likely to follow before it can look again. Once a program has had
// its time, the worker makes the deadline final. Until then a helper gives it a grace: see GRACE_US in helper/src/program.c.

const (
	// A timeout is extended by at most so many times itself, or by minStallAllowed if that is more.
	maxStallRatio, minStallAllowed = 10, time.Minute

	// Looks are usualLookGap apart at first, so a brief sandbox has none. Later they are a fraction of its age apart, so an
	// hour takes about 70. They come closer again before a deadline.
	usualLookGap, ageFraction, minLookGap = 500 * time.Millisecond, 8, 25 * time.Millisecond
	// lookGapPerThread keeps a sandbox with thousands of threads from keeping its worker busy.
	lookGapPerThread = 100 * time.Microsecond
	// The host's counters move in steps of hostTick. An interval may begin with a reading as old as staleSample, so that starts share one.
	hostTick, staleSample = 10 * time.Millisecond, 250 * time.Millisecond
	// The kernel counts a throttled period when it ends.
	throttleShowsWithin = 3 * cpuPeriod
	// lateLook is how late a worker on a busy host is expected to be.
	lateLook = 250 * time.Millisecond
	// recentDecay is how much of a sandbox's waitRatio and recentRate is left at the next look.
	recentDecay = 0.8
	// A timeout stands if stalls have taken no more of it than this, or than a tenth.
	negligibleStall = 100 * time.Millisecond
	// A program is starved if, over any stretch of its time, it was stalled for this fraction and starvedAfter more.
	starvedFraction, starvedAfter = 3, 500 * time.Millisecond
)

var errStalledTooLong = errors.New("it ran out of time while it waited for a CPU or a disk that others had")

// A stallMeter measures one sandbox's stalls, and extends its timeouts.
type stallMeter struct {
	mu         sync.Mutex
	cgroups    *cgroups // nil if it has none, or has ended
	host       *hostCPUs
	disk       *diskWait
	image      *imageWait
	root       rootWait
	limitCores float64
	timer      *time.Timer
	due        time.Time
	timeouts   []*timeout

	stalled      time.Duration // until lookedAt
	rate         float64       // the fraction of the last interval that was a stall
	doubtfulRate float64       // the part of that rate which its own threads may have caused
	// recentRate is the highest rate of late. One interval can miss a stall, and a late look must not then lose the sandbox.
	recentRate float64
	holds      int  // by evictors, during which all its time is a stall
	paused     bool // so nothing is measured, and no look is due

	lookedAt, throttledAt time.Time
	used                  time.Duration
	throttles             int64
	waitRatio             float64       // the highest of late
	uncounted             time.Duration // of the last interval, which may have ended in a wait that the next will count
	wasAsleep             bool          // at the last look
	threads               map[int]threadTimes
	sample                *cpuSample
	unwatched             unwatched // the latest
	unexplained           unexplainedTime
	check                 waitCheck
	runnable              runnableCounts
	quota                 quotaBalance
}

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

// begin is called before the sandbox has a process.
func (m *stallMeter) begin(b *slot, host *hostCPUs, cpuMillis uint32, used time.Duration, disk *diskWait, image *imageWait) {
	m.host, m.sample = host, host.sample(staleSample)
	b.mu.Lock()
	defer b.mu.Unlock()
	m.cgroups, m.disk, m.image, m.limitCores = b.cgroups, disk, image, float64(cpuMillis)/1000
	m.lookedAt, m.used, m.throttles = time.Now(), used, b.throttles
}

// end is called before the slot can pass to another sandbox.
func (m *stallMeter) end() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.catchUp()
	if m.rate > 0 && m.cgroups != nil { // it may have slept since the last look, and its threads are gone
		used, _ := m.cgroups.cpuUsed()
		projected := m.projected(time.Now(), used)
		m.stalled += projected
		m.doubt(time.Duration(float64(projected)*min(m.doubtfulRate/m.rate, 1)), time.Since(m.lookedAt))
	}
	m.cgroups, m.rate, m.threads = nil, 0, nil
	if m.timer != nil {
		m.timer.Stop()
	}
}

func (m *stallMeter) noteHoldLocked(begins bool) {
	if begins {
		m.holds++
	} else {
		m.holds = max(m.holds-1, 0)
	}
	now := time.Now()
	m.stalled, m.lookedAt, m.rate, m.uncounted = m.total(now), now, 0, 0
	m.used, _ = m.cgroups.cpuUsed() // if these fail, so will the next look
	if m.holds > 0 {
		m.rate, m.doubtfulRate = 1, 0
	} else {
		m.throttles, _ = m.cgroups.timesThrottled()
		m.threads, _ = m.cgroups.threadsSince(nil)
		m.sample = m.host.sample(staleSample)
	}
	if m.timer != nil {
		m.timer.Reset(0)
	}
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

// projected is the stall since the last look, if the sandbox has had to wait for its CPU time as it did before.
func (m *stallMeter) projected(now time.Time, used time.Duration) time.Duration {
	since := float64(now.Sub(m.lookedAt))
	unhindered := float64(used-m.used) / m.limitCores
	return time.Duration(max(0, min(m.rate*since, since-unhindered)))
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

// total is the sandbox's stall so far.
func (m *stallMeter) total(now time.Time) time.Duration {
	return m.stalled + time.Duration(m.rate*float64(now.Sub(m.lookedAt)))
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

func (m *stallMeter) leastGap() time.Duration {
	return max(minLookGap, time.Duration(len(m.threads))*lookGapPerThread)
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

// measure costs a sandbox that is asleep one read, and two more if it has a scratch disk.
func (m *stallMeter) measure(now time.Time) {
	used, err := m.cgroups.cpuUsed()
	if err != nil || m.holds > 0 {
		return
	}
	m.noteIfLate(now, used)
	diskStall := m.disk.stall() + m.root.stall(m.cgroups) + m.imageStall(used != m.used)
	if used == m.used && diskStall == 0 && m.rate == 0 && m.uncounted == 0 && m.unexplained.slept && m.nextGap(now) >= usualLookGap {
		m.lookedAt, m.sample, m.wasAsleep = now, m.host.sample(staleSample), true
		return
	}
	if times, err := m.cgroups.timesThrottled(); err == nil && times != m.throttles {
		m.throttles, m.throttledAt = times, now
	}
	throttled := now.Sub(m.throttledAt) < throttleShowsWithin
	isRunnable := sync.OnceValue(m.cgroups.hasRunnableThread)
	if used == m.used && diskStall == 0 && isRunnable() { // it has had no CPU at all, and the interval goes on until it does
		if !throttled {
			m.rate, m.doubtfulRate = 1, 0
		}
		m.wasAsleep = false
		return
	}
	length := now.Sub(m.lookedAt)
	m.doubtfulRate = 0
	interval := cpuInterval{length: length + m.uncounted, carried: m.uncounted, used: used - m.used, limitCores: m.limitCores, throttled: throttled, earlierWait: m.waitRatio, wasRunnable: !m.wasAsleep, isRunnable: isRunnable}
	m.threads, interval.threads = m.cgroups.threadsSince(m.threads)
	sample := m.host.sample(min(max(length/ageFraction, hostTick), staleSample))
	interval.host, m.sample = sample.loadSince(m.sample, interval.length), sample
	idle := interval.length - time.Duration(float64(interval.used)/m.limitCores) // a program that computes meanwhile loses nothing to its disk
	stall, rest := interval.stall()
	estimate := stall
	if most := interval.takenByOthers(); stall > most && !m.host.sharedQuotaRanOut(m.cgroups, now, length) {
		stall = most
	}
	if throttled {
		stall = m.quota.settle(stall)
	}
	if stall < 0 || !m.check.believes(float64(stall)/float64(length), isRunnable) {
		stall = 0
	}
	if stall > 0 {
		m.weigh(interval, stall, length, m.cgroups.countRunnableThreads)
	}
	stall = max(stall, min(stall+diskStall, idle, length))
	m.stalled, m.rate = m.stalled+stall, min(float64(stall)/float64(length), 1)
	m.waitRatio, m.uncounted = max(interval.waitRatio(), m.waitRatio*recentDecay), 0
	if throttled { // which is no neighbour's doing
		m.waitRatio = 0
	}
	rest = min(rest, idle-stall)
	if m.wasAsleep = rest > 0 && !isRunnable(); rest > 0 && !m.wasAsleep {
		m.uncounted = min(rest, length)
	}
	if !throttled {
		// The host's load says nothing of the part that was carried over, though it may have cut the estimate of that.
		lost := rest - m.uncounted + min(max(estimate-stall, 0), interval.carried) - m.disk.lastBusy()
		stolen, _ := interval.host.stolen()
		excused := m.unexplained.excuse(lost, m.uncounted, stolen, func() bool { return isRunnable() || m.cgroups.hasThreadIn("RD") })
		m.addExcused(excused, length)
	}
	m.lookedAt, m.used = now, used
}

// weigh doubts the part of an interval's stall that the sandbox's own threads may have caused. The first look that finds any
// of them runnable also speaks for the intervals before it.
func (m *stallMeter) weigh(interval cpuInterval, stall, length time.Duration, countRunnable func() int) {
	hadProof := m.runnable.looks > 0
	part := max(stall-interval.surestStall(&m.runnable, countRunnable), 0)
	m.doubt(part, length)
	for _, t := range m.timeouts {
		switch hasProof := m.runnable.looks > 0; {
		case !hasProof && interval.mayHaveTakenTurns():
			t.unproven += part
		case hasProof && !hadProof && part == 0:
			t.doubtful, t.leastExcess = t.doubtful-t.unproven, min(t.leastExcess+t.unproven, 0)
		}
	}
}

// doubt takes a part of an interval's stall.
func (m *stallMeter) doubt(part, length time.Duration) {
	if part <= 0 {
		return
	}
	m.doubtfulRate = float64(part) / float64(length)
	for _, t := range m.timeouts {
		t.doubtful += part
	}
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
