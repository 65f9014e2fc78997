package linux

import (
	"context"
	"math"
	goruntime "runtime"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/meter"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/threads"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/tracing"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/verdict"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A cpuBudget is the cpu_time_s of a sandbox or a command. It is nil if there is none.
type cpuBudget struct {
	limit    time.Duration
	killedAt atomic.Int64 // the time that had been used, once it is killed for that
}

func newCPUBudget(seconds float64) *cpuBudget {
	if seconds == 0 {
		return nil
	}
	return &cpuBudget{limit: sandbox.Seconds(seconds)}
}

// enforce sleeps for as long as the budget is sure to last, until it is spent or ctx ends.
func (b *cpuBudget) enforce(ctx context.Context, limitCores float64, used func() time.Duration, kill func()) {
	const shortestGap, longestIdleGap = 10 * time.Millisecond, time.Second
	var spent, before time.Duration
	for gap := shortestGap; spent <= b.limit; {
		if !ctxtime.Sleep(ctx, max(time.Duration(float64(b.limit-spent)/max(limitCores, 1)), gap)) {
			return
		}
		if before, spent = spent, used(); spent == before {
			gap = min(2*gap, longestIdleGap)
		} else {
			gap = shortestGap
		}
	}
	if ctx.Err() == nil { // or else the count may be of its slot's next sandbox
		b.killedAt.Store(int64(spent))
		kill()
	}
}

func (b *cpuBudget) evidence() verdict.CPUBudget {
	if b == nil {
		return verdict.CPUBudget{}
	}
	return verdict.CPUBudget{Limit: b.limit, KilledAt: time.Duration(b.killedAt.Load())}
}

func (s *startup) limitCPUTime() {
	p := s.process
	if c := p.slot.Cgroups; p.cpuBudget != nil && c != nil {
		go p.cpuBudget.enforce(p.live, p.stalls.LimitCores, func() time.Duration {
			used, _ := c.CPUUsed() // the next reading may succeed
			return p.imports.cpuOfProgram(used - p.usageBefore.CPU)
		}, p.Kill)
	}
}

// limitCPUTime goes on until stop is called.
func (c *command) limitCPUTime() (stop func()) {
	p := c.process
	if c.cpuBudget == nil || p.slot.Cgroups == nil {
		return func() {}
	}
	ctx, stop := context.WithCancel(p.live)
	reapedAtFirst := time.Duration(math.MaxInt64) // which may all be earlier commands'
	go c.cpuBudget.enforce(ctx, p.stalls.LimitCores, func() time.Duration {
		ofEnded, _ := c.cpuOfEnded()
		ifAlone := c.cpuIfAlone() // these first, so that they are from before the command's end
		live, reaped, found := threads.CPUOfCommand(p.slot.Cgroups, c.pid)
		if !found {
			return 0
		}
		reapedAtFirst = min(reapedAtFirst, reaped)
		return max(live+reaped-reapedAtFirst, ifAlone, ofEnded)
	}, c.killDescendants)
	return stop
}

// completeCPUTime adds what the ending of a command that has a budget may have missed.
func (c *command) completeCPUTime(ending *apiv1.Result) {
	if c.cpuBudget != nil && ending.Usage != nil {
		ifAlone := c.cpuIfAlone()
		ofEnded, sinceLastEnded := c.cpuOfEnded()
		// Its orphans may have run on since its end, and for long if the worker was paused.
		sinceEnd := time.Since(time.UnixMicro(ending.EndedUs))
		mostIn := func(d time.Duration) float64 {
			return max(min(d.Seconds()*float64(goruntime.NumCPU()), (d+2*cgroup.CPUPeriod).Seconds()*c.process.stalls.LimitCores), 0)
		}
		ending.Usage.CpuS = max(ending.Usage.CpuS, ifAlone.Seconds()-mostIn(sinceEnd), ofEnded.Seconds()-mostIn(sinceEnd-sinceLastEnded))
	}
}

// meterEnded is called just before a command begins. cpuOfEnded is the time of its threads that have ended, by the tracer.
// No rusage has the children that end while their parent ignores SIGCHLD.
func (c *command) meterEnded(p *process) (cpuOfEnded func() (used, sinceLastEnded time.Duration)) {
	read := func() tracing.EndedTimes {
		p.hostFaults.mu.Lock()
		defer p.hostFaults.mu.Unlock()
		return p.hostFaults.traces.account.EndedTimes()
	}
	before := read()
	return func() (_, _ time.Duration) { return read().Since(before, c.visitorPid) }
}

// meterCommand is called then too. The cgroup counts those children also on a host that cannot be traced.
// So cpuIfAlone returns all that the sandbox has used since, or 0 if anything else may have run in it.
func (p *process) meterCommand() (cpuIfAlone func() time.Duration) {
	const helpersTime = 10 * time.Millisecond // which they may spend in the cgroup
	c := p.slot.Cgroups
	visits := p.visitsEver.Load()
	if c == nil || p.visits.Load() > 1 {
		return func() time.Duration { return 0 }
	}
	others, _ := meter.ThreadsSince(c, nil)
	before, errBefore := c.CPUUsed()
	return func() time.Duration {
		used, err := c.CPUUsed()
		now, _ := meter.ThreadsSince(c, others)
		for tid, times := range others {
			if now[tid] != times {
				return 0
			}
		}
		if err != nil || errBefore != nil || p.visitsEver.Load() != visits || p.live.Err() != nil {
			return 0
		}
		return used - before - helpersTime
	}
}
