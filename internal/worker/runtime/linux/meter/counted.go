package meter

import (
	"runtime"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/tracing"
)

// Looks see only averages, and nothing of the threads that end between them. So once a look has found a sandbox awake, the kernel
// counts its waits for a CPU too. That count is a lower bound on each stall, and the estimate adds what it leaves out.
// Where the count leaves nothing out, what the estimate finds beyond it extends timeouts but starves nothing.
// See journal/stall-count.md.

// A kernelCount is guarded by its meter.
type kernelCount struct {
	tracer *tracing.Tracer
	count  *tracing.StallCount // nil until it begins, and once it has ended
	last   tracing.Stalls
	began  time.Time
	atLook time.Duration // its total, when the meter's interval began or before
}

func (m *Meter) beginCount() {
	if c := &m.kernel; c.count == nil {
		c.count, _ = c.tracer.CountStalls(m.cgroups.CPUDir(), m.LimitCores) // the next look tries again
		c.began = time.Now()
	}
}

// countedOf returns the kernel's figure for the interval that ends now, if it could see every wait of that.
func (m *Meter) countedOf(i cpuInterval, now time.Time) (stall time.Duration, sawAll bool) {
	c, isPinned := &m.kernel, func(t busyThread) bool { return t.cpus.Count() < runtime.NumCPU() }
	if c.count == nil || !c.count.SeesSteal || c.began.Sub(m.lookedAt) > negligibleStall || slices.ContainsFunc(i.threads, isPinned) ||
		m.host.sharedQuotaRanOut(m.cgroups, now, now.Sub(m.lookedAt)) {
		return 0, false
	}
	if stall = c.read().Total - c.atLook; c.began.After(m.lookedAt) { // a wait may have begun before the count
		stall += i.carried + c.began.Sub(m.lookedAt)
	}
	return max(stall, 0), true
}

func (c *kernelCount) read() tracing.Stalls {
	if c.count != nil {
		c.last = c.count.Read()
	}
	return c.last
}

func (c *kernelCount) end() {
	c.read()
	c.count.End()
	c.count = nil
}

// noteCount takes a stretch for this program's own only if the program has had as much stall as starves one.
func (t *Timeout) noteCount(s tracing.Stalls) {
	t.counted = s.Total - t.countedBefore
	t.starved = t.starved || t.counted > starvedAfter && s.StarvedAt.After(t.began.Add(starvedAfter))
}
