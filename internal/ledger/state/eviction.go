package state

import (
	"math"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A sandbox that is evicted never has a result or an exit code. So its record keeps the eviction in their place, and is no larger for it.

// evictionUnitsPerSecond lets a record hold over a year of CPU time.
const evictionUnitsPerSecond = 100

// keepEviction is for a record that has just been lost.
func (r *record) keepEviction(e *apiv1.Eviction) {
	if e == nil {
		return
	}
	usage := e.GetUsage()
	r.reason, r.exitCode = uint8(apiv1.Reason_evicted), int32(e.ShortOf)
	r.offset, r.length = rounded(usage.GetCpuS()*evictionUnitsPerSecond), rounded(usage.GetStalledS()*evictionUnitsPerSecond)
	r.size = rounded(usage.GetPeakMemoryMib())
}

// rounded is the same on every replica, whatever a worker sends.
func rounded(number float64) uint32 {
	if !(number > 0) { // also true of NaN
		return 0
	}
	return uint32(min(math.Round(number), math.MaxUint32))
}

func (r *record) eviction() *apiv1.Eviction {
	if r.state() != apiv1.State_lost || apiv1.Reason(r.reason) != apiv1.Reason_evicted || r.segment != 0 {
		return nil
	}
	return &apiv1.Eviction{ShortOf: apiv1.Supply(r.exitCode), Usage: &apiv1.Usage{
		CpuS: float64(r.offset) / evictionUnitsPerSecond, StalledS: float64(r.length) / evictionUnitsPerSecond, PeakMemoryMib: float64(r.size),
	}}
}
