package meter

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// MeasureStolenEvery is for a whole host, whose workers take turns as they renew their leases.
const MeasureStolenEvery = 900 * time.Millisecond

// HostTicks is the last reading of how all a host's CPUs have spent their time, in a page that its workers share.
type HostTicks struct {
	readAtNs           atomic.Int64 // on CLOCK_MONOTONIC
	work, idle, stolen atomic.Int64
}

// TakeTurn reports whether a reading is due, and is the caller's to take.
func (t *HostTicks) TakeTurn() bool {
	last, now := t.readAtNs.Load(), kernel.ClockNs(unix.CLOCK_MONOTONIC)
	return time.Duration(now-last).Abs() >= MeasureStolenEvery && t.readAtNs.CompareAndSwap(last, now)
}

// MeasureStolen tells admission what share of the CPU that the host wanted its hypervisor has kept. Nothing is stolen from an idle
// CPU, and a nearly idle one counts each wake-up's delay. So the host is taken to have wanted at least half.
func (t *HostTicks) MeasureStolen(cpus []CPUTimes, host admission.Host) {
	var all CPUTimes
	for _, cpu := range cpus {
		all.work, all.idle, all.stolen = all.work+cpu.work, all.idle+cpu.idle, all.stolen+cpu.stolen
	}
	since := func(last *atomic.Int64, now time.Duration) float64 {
		return float64(max(int64(now)-last.Swap(int64(now)), 0))
	}
	worked, rested, lost := since(&t.work, all.work), since(&t.idle, all.idle), since(&t.stolen, all.stolen)
	host.NoteStolen(time.Now(), lost/max(worked+lost, (worked+lost+rested)/2, 1))
}
