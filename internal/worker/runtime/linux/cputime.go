package linux

import (
	"context"
	"fmt"
	"math"
	goruntime "runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/tracing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// The verdict of cpu_time_s goes by the CPU time that a program has used when it ends, so it does not depend on how soon
// the worker kills it.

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

// judge completes an ending that has its usage.
func (b *cpuBudget) judge(ending *apiv1.Result) {
	if b == nil || ending.Usage == nil {
		return
	}
	killedAt := time.Duration(b.killedAt.Load())
	ending.Usage.CpuS = max(ending.Usage.CpuS, killedAt.Seconds())
	othersDoing := ending.Reason == apiv1.Reason_failed_to_start || ending.Reason == apiv1.Reason_killed && killedAt == 0
	if ending.Usage.CpuS > b.limit.Seconds() && !othersDoing {
		ending.Reason, ending.ExitCode = apiv1.Reason_cpu_limit, runtime.KilledExitCode
	}
}

func (p *process) limitCPUTime() {
	if c := p.slot.cgroups; p.cpuBudget != nil && c != nil {
		go p.cpuBudget.enforce(p.live, p.stalls.limitCores, func() time.Duration {
			used, _ := c.cpuUsed() // the next reading may succeed
			return max(used-p.usageBefore.cpu, 0)
		}, p.Kill)
	}
}

// limitCPUTime goes on until stop is called.
func (c *command) limitCPUTime() (stop func()) {
	p := c.process
	if c.cpuBudget == nil || p.slot.cgroups == nil {
		return func() {}
	}
	ctx, stop := context.WithCancel(p.live)
	reapedAtFirst := time.Duration(math.MaxInt64) // which may all be earlier commands'
	go c.cpuBudget.enforce(ctx, p.stalls.limitCores, func() time.Duration {
		ofEnded, _ := c.cpuOfEnded()
		ifAlone := c.cpuIfAlone() // these first, so that they are from before the command's end
		live, reaped, found := p.slot.cgroups.cpuOfCommand(c.pid)
		if !found {
			return 0
		}
		reapedAtFirst = min(reapedAtFirst, reaped)
		return max(live+reaped-reapedAtFirst, ifAlone, ofEnded)
	}, c.hangUp)
	return stop
}

func (c *command) judgeCPUTime(ending *apiv1.Result) {
	if c.cpuBudget != nil && ending.Usage != nil {
		ifAlone := c.cpuIfAlone()
		ofEnded, sinceLastEnded := c.cpuOfEnded()
		// Its orphans may have run on since its end, and for long if the worker was paused.
		sinceEnd := time.Since(time.UnixMicro(ending.EndedUs))
		mostIn := func(d time.Duration) float64 {
			return max(min(d.Seconds()*float64(goruntime.NumCPU()), (d+2*cpuPeriod).Seconds()*c.process.stalls.limitCores), 0)
		}
		ending.Usage.CpuS = max(ending.Usage.CpuS, ifAlone.Seconds()-mostIn(sinceEnd), ofEnded.Seconds()-mostIn(sinceEnd-sinceLastEnded))
	}
	c.cpuBudget.judge(ending)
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
	c := p.slot.cgroups
	visits := p.visitsEver.Load()
	if c == nil || p.visits.Load() > 1 {
		return func() time.Duration { return 0 }
	}
	others, _ := c.threadsSince(nil)
	before, errBefore := c.cpuUsed()
	return func() time.Duration {
		used, err := c.cpuUsed()
		now, _ := c.threadsSince(others)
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

// cpuOfCommand takes its pid inside the sandbox. Its visitor adopts its orphans, so its processes are that one's descendants.
// reaped is of all that the visitor has ever reaped.
func (c *cgroups) cpuOfCommand(pid uint32) (live, reaped time.Duration, found bool) {
	members, _ := c.members() // the next reading may succeed
	children, visitor := map[int][]int{}, 0
	isMember := map[int]bool{}
	for _, member := range members {
		isMember[member] = true
	}
	for _, member := range members {
		parent, _, _ := processTimes(member)
		children[parent] = append(children[parent], member)
		if !isMember[parent] && innermostPid(member) == fmt.Sprint(pid) {
			visitor = parent
		}
	}
	if visitor == 0 {
		return 0, 0, false
	}
	// Parents are read before their children, so that one which is reaped meanwhile is not counted twice.
	_, _, reaped = processTimes(visitor)
	for next := children[visitor]; len(next) > 0; next = append(next[1:], children[next[0]]...) {
		_, own, ofChildren := processTimes(next[0])
		live += own + ofChildren
	}
	return live, reaped, true
}

// processTimes returns zeros for a process that has gone.
func processTimes(pid int) (parent int, own, reaped time.Duration) {
	const ppid, utime, stime, cutime, cstime = 1, 11, 12, 13, 14 // after the name, in proc_pid_stat(5)
	const tick = 10 * time.Millisecond
	stat, _ := readAll(fmt.Sprint("/proc/", pid, "/stat"))
	fields := strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))
	if len(fields) <= cstime {
		return 0, 0, 0
	}
	field := func(i int) int {
		number, _ := strconv.Atoi(fields[i])
		return number
	}
	return field(ppid), time.Duration(field(utime)+field(stime)) * tick, time.Duration(field(cutime)+field(cstime)) * tick
}

func innermostPid(pid int) string {
	status, _ := readAll(fmt.Sprint("/proc/", pid, "/status"))
	_, rest, _ := strings.Cut(string(status), "\nNSpid:")
	line, _, _ := strings.Cut(rest, "\n")
	return line[strings.LastIndexByte(line, '\t')+1:]
}
