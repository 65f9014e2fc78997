// Package meter measures a sandbox's stalls, and extends its timeouts by them. A stall is time spent waiting for a CPU, a disk,
// an image or a lock that its neighbours have. The worker estimates stalls by looking at the sandbox now and then (timeouts.go
// says when), and the kernel counts a lower bound between looks (counted.go). The meter judges nothing: see package verdict.
package meter

import (
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/tracing"
)

const (
	// Looks are UsualLookGap apart at first, so a brief sandbox has none. Later they are a fraction of its age apart, so a busy
	// hour takes about 70. They come closer again before a deadline.
	UsualLookGap, ageFraction, minLookGap = 500 * time.Millisecond, 8, 25 * time.Millisecond
	// lookGapPerThread keeps a sandbox with thousands of threads from keeping its worker busy.
	lookGapPerThread = 100 * time.Microsecond
	// The host's counters move in steps of hostTick. An interval may begin with a reading as old as staleSample, so that starts share one.
	hostTick, staleSample = 10 * time.Millisecond, 250 * time.Millisecond
	// The kernel counts a throttled period when it ends.
	throttleShowsWithin = 3 * cgroup.CPUPeriod
	// recentDecay is how much of a sandbox's waitRatio and recentRate is left at the next look.
	recentDecay = 0.8
)

// A Meter measures one sandbox's stalls, and extends its timeouts. Under mu:
//
//	0 ≤ rate ≤ 1, and its stall at any time is stalled + rate × (time − lookedAt).
//	While holds > 0 the rate is 1, and while it is paused or parked the rate is 0. Nothing is measured in any of those.
//	Its slot is its own for as long as cgroups is not nil.
type Meter struct {
	mu         sync.Mutex
	cgroups    *cgroup.Group // nil if it has none, or has ended
	host       *HostCPUs
	disk       *diskWait
	image      *imageWait
	root       rootWait
	locks      lockWait
	LimitCores float64
	sandbox    Sandbox
	timer      *time.Timer
	due        time.Time
	timeouts   []*Timeout
	Parking    Parking
	kernel     kernelCount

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
	check                 stallChecks
	runnable              runnableCounts
	quota                 quotaBalance
}

// A Config is what a meter reads.
type Config struct {
	Sandbox    Sandbox
	Cgroups    *cgroup.Group // nil if it has none, and then nothing is measured
	LimitCores float64
	// Used and Throttles are what its cgroups had counted before it.
	Used      time.Duration
	Throttles int64

	Host       *HostCPUs
	Disk       *diskWait
	Image      *imageWait
	RootDevice *os.File // the statistics of its root's disk, or nil

	Tracer  *tracing.Tracer
	Account *tracing.Account
	Wakeups *tracing.Wakeups // nil if it is never parked
	Key     tracing.Key
}

// A Sandbox is called with its meter's mutex held.
type Sandbox interface {
	// SharesQuota reports whether it has no quota of its own.
	SharesQuota() bool
	// MayPark reports whether nothing else needs it awake, once its cgroups have counted so much CPU time.
	MayPark(used time.Duration) bool
	NoteParked(bool)
}

// Begin is called before the sandbox has a process.
func (m *Meter) Begin(c Config) {
	m.sandbox, m.cgroups, m.LimitCores, m.Parking.meter = c.Sandbox, c.Cgroups, c.LimitCores, m
	m.lookedAt, m.used, m.throttles = time.Now(), c.Used, c.Throttles
	m.host, m.sample, m.disk, m.image, m.root = c.Host, c.Host.Sample(staleSample), c.Disk, c.Image, newRootWait(c.RootDevice)
	m.kernel.tracer, m.locks.account, m.Parking.wakeups, m.Parking.key = c.Tracer, c.Account, c.Wakeups, c.Key
}

// End is called before the slot can pass to another sandbox.
func (m *Meter) End() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.Parking.unpark()
	m.catchUp()
	var projected time.Duration
	if m.rate > 0 && m.cgroups != nil { // it may have slept since the last look, and its threads are gone
		used, _ := m.cgroups.CPUUsed()
		projected = m.projected(time.Now(), used)
		m.stalled += projected
		m.doubt(time.Duration(float64(projected)*min(m.doubtfulRate/m.rate, 1)), time.Since(m.lookedAt))
	}
	if m.cgroups != nil && m.timer != nil {
		m.stalled += max(m.locks.stall(time.Since(m.lookedAt))-projected, 0)
	}
	m.kernel.end()
	m.disk.end()
	m.cgroups, m.rate, m.threads = nil, 0, nil
	if m.timer != nil {
		m.timer.Stop()
	}
}

// WhileLive calls do unless the sandbox has ended, or has no cgroups. Its slot stays its own meanwhile.
func (m *Meter) WhileLive(do func(*cgroup.Group)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.cgroups != nil {
		do(m.cgroups)
	}
}

// Hold begins or ends a time in which all of the sandbox's time is a stall. apply is told whether any hold is left.
func (m *Meter) Hold(begins bool, apply func(isHeld bool)) {
	m.WhileLive(func(*cgroup.Group) {
		m.noteHoldLocked(begins)
		apply(m.holds > 0)
	})
}

func (m *Meter) noteHoldLocked(begins bool) {
	m.Parking.unpark()
	if begins {
		m.holds++
	} else {
		m.holds = max(m.holds-1, 0)
	}
	now := time.Now()
	m.stalled, m.lookedAt, m.rate, m.uncounted = m.total(now), now, 0, 0
	m.used, _ = m.cgroups.CPUUsed() // if these fail, so will the next look
	if m.holds > 0 {
		m.rate, m.doubtfulRate = 1, 0
	} else {
		m.throttles, _ = m.cgroups.TimesThrottled()
		m.threads, _ = ThreadsSince(m.cgroups, nil)
		m.sample = m.host.Sample(staleSample)
	}
	if m.timer != nil {
		m.timer.Reset(0)
	}
}

// projected is the stall since the last look, if the sandbox has had to wait for its CPU time as it did before.
func (m *Meter) projected(now time.Time, used time.Duration) time.Duration {
	since := float64(now.Sub(m.lookedAt))
	unhindered := float64(used-m.used) / m.LimitCores
	return time.Duration(max(0, min(m.rate*since, since-unhindered)))
}

// total is the sandbox's stall so far.
func (m *Meter) total(now time.Time) time.Duration {
	return m.stalled + time.Duration(m.rate*float64(now.Sub(m.lookedAt)))
}

// Projection is total for a caller that cannot wait for a measurement.
func (m *Meter) Projection() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.total(time.Now())
}

func (m *Meter) leastGap() time.Duration {
	return max(minLookGap, time.Duration(len(m.threads))*lookGapPerThread)
}

// measure costs a sandbox that is asleep one read, and two more if it has a scratch disk.
func (m *Meter) measure(now time.Time) {
	used, err := m.cgroups.CPUUsed()
	if err != nil || m.holds > 0 {
		return
	}
	m.noteIfLate(now, used)
	diskStall := m.disk.stall() + m.root.stall(m.cgroups) + m.imageStall(used != m.used)
	for _, t := range m.timeouts {
		t.forIO += diskStall
	}
	m.Parking.isRestless = m.Parking.isRestless && used != m.used
	if used == m.used && diskStall == 0 && m.rate == 0 && m.uncounted == 0 && m.unexplained.slept && m.nextGap(now) >= UsualLookGap {
		m.lookedAt, m.sample, m.wasAsleep = now, m.host.Sample(staleSample), true
		return
	}
	if m.sandbox == nil || !m.sandbox.SharesQuota() {
		if times, err := m.cgroups.TimesThrottled(); err == nil && times != m.throttles {
			m.throttles, m.throttledAt = times, now
		}
	}
	throttled := now.Sub(m.throttledAt) < throttleShowsWithin
	var onlyThread int // once its threads have been listed
	states := sync.OnceValue(func() string {
		if onlyThread != 0 {
			return string(kernel.StateOf(onlyThread))
		}
		return threadStates(m.cgroups)
	})
	isRunnable := func() bool { return strings.Contains(states(), "R") }
	if used == m.used && diskStall == 0 && isRunnable() { // it has had no CPU at all, and the interval goes on until it does
		if !throttled {
			m.rate, m.doubtfulRate = 1, 0
		} else if m.kernel.count != nil { // an earlier rate must not be projected over a wait for its own quota
			m.rate, m.doubtfulRate = 0, 0
		}
		m.wasAsleep = false
		return
	}
	length := now.Sub(m.lookedAt)
	m.doubtfulRate = 0
	interval := cpuInterval{length: length + m.uncounted, carried: m.uncounted, used: used - m.used, limitCores: m.LimitCores, throttled: throttled, earlierWait: m.waitRatio, wasRunnable: !m.wasAsleep, isRunnable: isRunnable}
	m.threads, interval.threads = ThreadsSince(m.cgroups, m.threads)
	if len(m.threads) == 1 {
		onlyThread = slices.Collect(maps.Keys(m.threads))[0]
	}
	sample := m.host.Sample(min(max(length/ageFraction, hostTick), staleSample))
	interval.host, m.sample = sample.loadSince(m.sample, interval.length), sample
	idle := interval.length - time.Duration(float64(interval.used)/m.LimitCores) // a program that computes meanwhile loses nothing to its disk
	stall, rest := interval.stall()
	estimate := stall
	if most := interval.takenByOthers(); stall > most && !m.host.sharedQuotaRanOut(m.cgroups, now, length) {
		stall = most
	}
	if throttled {
		stall = m.quota.settle(stall)
	}
	if stall = m.check.believed(interval, stall, length, m.runnable); stall > 0 {
		m.doubtEstimate(interval, stall, now)
	}
	stall = max(stall, min(stall+diskStall, idle, length))
	stall += m.locks.stall(length - stall)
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
		excused := m.unexplained.excuse(lost, m.uncounted, stolen, func() bool { return strings.ContainsAny(states(), "RD") })
		excused += m.image.excuse(lost-excused, func() bool { return strings.Contains(states(), "D") })
		m.addExcused(excused, length)
	}
	m.lookedAt, m.used = now, used
}

// doubtEstimate doubts the part of an interval's wait for CPUs that may not have been a stall.
func (m *Meter) doubtEstimate(interval cpuInterval, stall time.Duration, now time.Time) {
	length := now.Sub(m.lookedAt)
	if interval.throttled && m.kernel.count != nil {
		m.doubt(stall, length) // it may be repaying what a long system call took beyond its quota, which the count leaves out
	} else if counted, sawAll := m.countedOf(interval, now); sawAll {
		m.doubt(stall-counted, length)
	} else {
		m.weigh(interval, stall, length, func() int { return countRunnableThreads(m.cgroups) })
	}
}

// weigh doubts the part of an interval's stall that the sandbox's own threads may have caused. The first look that finds any
// of them runnable also speaks for the intervals before it.
func (m *Meter) weigh(interval cpuInterval, stall, length time.Duration, countRunnable func() int) {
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
func (m *Meter) doubt(part, length time.Duration) {
	if part <= 0 {
		return
	}
	m.doubtfulRate = float64(part) / float64(length)
	for _, t := range m.timeouts {
		t.doubtful += part
	}
}
