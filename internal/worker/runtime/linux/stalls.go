package linux

import (
	"sync"
	"time"
)

// A stall is time that a sandbox spends waiting for a CPU or a disk that its neighbours have. The worker measures it by looking at
// the sandbox now and then. timeouts.go says when, and makes up for what is found.

const (
	// Looks are usualLookGap apart at first, so a brief sandbox has none. Later they are a fraction of its age apart, so an
	// hour takes about 70. They come closer again before a deadline.
	usualLookGap, ageFraction, minLookGap = 500 * time.Millisecond, 8, 25 * time.Millisecond
	// lookGapPerThread keeps a sandbox with thousands of threads from keeping its worker busy.
	lookGapPerThread = 100 * time.Microsecond
	// The host's counters move in steps of hostTick. An interval may begin with a reading as old as staleSample, so that starts share one.
	hostTick, staleSample = 10 * time.Millisecond, 250 * time.Millisecond
	// The kernel counts a throttled period when it ends.
	throttleShowsWithin = 3 * cpuPeriod
	// recentDecay is how much of a sandbox's waitRatio and recentRate is left at the next look.
	recentDecay = 0.8
)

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

// projected is the stall since the last look, if the sandbox has had to wait for its CPU time as it did before.
func (m *stallMeter) projected(now time.Time, used time.Duration) time.Duration {
	since := float64(now.Sub(m.lookedAt))
	unhindered := float64(used-m.used) / m.limitCores
	return time.Duration(max(0, min(m.rate*since, since-unhindered)))
}

// total is the sandbox's stall so far.
func (m *stallMeter) total(now time.Time) time.Duration {
	return m.stalled + time.Duration(m.rate*float64(now.Sub(m.lookedAt)))
}

func (m *stallMeter) leastGap() time.Duration {
	return max(minLookGap, time.Duration(len(m.threads))*lookGapPerThread)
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
