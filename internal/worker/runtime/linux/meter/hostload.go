package meter

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// A thread's own counters do not say who had the CPU that it waited for, and they show time that a hypervisor stole as sleep.
// The host's counters for each CPU settle both.

// HostCPUs reads those counters for all of a worker's sandboxes.
type HostCPUs struct {
	latest atomic.Pointer[cpuSample]
	Shared hostdir.SharedReading[CPUTimes]

	mu          sync.Mutex
	throttles   int64 // of the cgroups above the slots
	throttledAt time.Time
}

func (h *HostCPUs) Sample(maxAge time.Duration) *cpuSample {
	if s := h.latest.Load(); s != nil && time.Since(s.at) < maxAge {
		return s
	}
	s := &cpuSample{}
	s.Cpus, s.at = h.Shared.Get(maxAge, readCPUTimes)
	h.latest.Store(s)
	return s
}

// sharedQuotaRanOut reports whether a quota above a slot's own may have been used up of late. Its threads then wait for
// their neighbours although CPUs are idle.
func (h *HostCPUs) sharedQuotaRanOut(slot *cgroup.Group, now time.Time, within time.Duration) bool {
	var throttles int64
	for _, dir := range cgroup.WithAncestors(slot.CPUDir()) {
		if dir != slot.CPUDir() && slot.QuotaMillis(dir) != math.MaxInt64 {
			times, _ := kernel.ReadNumber(dir+"/cpu.stat", "\nnr_throttled ") // it has this file if it has a quota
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
	fit := func(d time.Duration) time.Duration {
		return min(time.Duration(float64(max(d, 0))*max(float64(length)/float64(window), 1)), length)
	}
	load := make(hostLoad, len(s.Cpus))
	for i, now := range s.Cpus[:min(len(s.Cpus), len(earlier.Cpus))] {
		if then := earlier.Cpus[i]; then.number == now.number { // unless a CPU has come or gone
			load[now.number] = cpuLoad{busy: fit(window - (now.idle - then.idle)), work: fit(now.work - then.work), stolen: fit(now.stolen - then.stolen)}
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
