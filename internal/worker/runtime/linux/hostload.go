package linux

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// A thread's own counters do not say who had the CPU that it waited for, and they show time that a hypervisor stole as sleep.
// The host's counters for each CPU settle both.

// hostCPUs reads those counters for all of a worker's sandboxes.
type hostCPUs struct {
	latest atomic.Pointer[cpuSample]

	mu          sync.Mutex
	throttles   int64 // of the cgroups above the slots
	throttledAt time.Time
}

// A cpuSample is one reading of /proc/stat.
type cpuSample struct {
	at   time.Time
	cpus map[int64]procfs.CPUStat
}

func (h *hostCPUs) sample(maxAge time.Duration) *cpuSample {
	if s := h.latest.Load(); s != nil && time.Since(s.at) < maxAge {
		return s
	}
	var stat procfs.Stat
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ = proc.Stat() // without it every wait is believed
	}
	s := &cpuSample{time.Now(), stat.CPU}
	h.latest.Store(s)
	return s
}

// sharedQuotaRanOut reports whether a quota above a slot's own may have been used up of late. Its threads then wait for
// their neighbours although CPUs are idle.
func (h *hostCPUs) sharedQuotaRanOut(slot *cgroups, now time.Time, within time.Duration) bool {
	var throttles int64
	for _, dir := range withAncestors(slot.cpuDir()) {
		if dir != slot.cpuDir() && slot.quotaMillis(dir) != math.MaxInt64 {
			times, _ := readNumber(dir+"/cpu.stat", "\nnr_throttled ") // it has this file if it has a quota
			throttles += times
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if throttles != h.throttles {
		h.throttles, h.throttledAt = throttles, now
	}
	return now.Sub(h.throttledAt) < max(within, throttleShowsWithin)
}

// A cpuLoad is how one CPU spent an interval. work is sampled at ticks. busy is exact, and includes what was stolen from that work.
type cpuLoad struct{ busy, work, stolen time.Duration }

// A hostLoad has each CPU's load by its number. A CPU that is missing is taken to have been busy.
type hostLoad map[int]cpuLoad

// loadSince is for an interval that the two samples cover only roughly. It errs towards a busy host.
func (s *cpuSample) loadSince(earlier *cpuSample, length time.Duration) hostLoad {
	window := s.at.Sub(earlier.at)
	if window <= 0 {
		return nil
	}
	fit := func(seconds float64) time.Duration {
		return min(sandbox.Seconds(max(seconds, 0)*max(float64(length)/float64(window), 1)), length)
	}
	work := func(c procfs.CPUStat) float64 { return c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ }
	load := make(hostLoad, len(s.cpus))
	for cpu, now := range s.cpus {
		if then, found := earlier.cpus[cpu]; found {
			idle := now.Idle + now.Iowait - then.Idle - then.Iowait
			load[int(cpu)] = cpuLoad{busy: fit(window.Seconds() - idle), work: fit(work(now) - work(then)), stolen: fit(now.Steal - then.Steal)}
		}
	}
	return load
}

// idle is the sum over some CPUs.
func (l hostLoad) idle(cpus unix.CPUSet, length time.Duration) (idle time.Duration) {
	for cpu, load := range l {
		if cpus.IsSet(cpu) {
			idle += length - load.busy
		}
	}
	return idle
}

// stealRatio is how much was stolen for each second that a sandbox ran on some of these CPUs, or on any if the set is empty.
// Which ones it ran on is not known, so the worst counts. Each is taken to have done leastWork or more.
func (l hostLoad) stealRatio(cpus unix.CPUSet, leastWork time.Duration) (ratio float64) {
	anyCPU := cpus.Count() == 0
	var work, stolen time.Duration
	for cpu, load := range l {
		if anyCPU || cpus.IsSet(cpu) {
			work, stolen = work+load.work, stolen+load.stolen
			ratio = max(ratio, float64(load.stolen)/float64(max(load.work, leastWork)))
		}
	}
	return max(ratio, float64(stolen)/float64(max(work, leastWork)))
}
