package linux

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/guard"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/scratch"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// watchedProcess is a sandbox as the guard and the evictors see it.
type watchedProcess struct{ p *process }

func (w watchedProcess) HasEnded() bool             { return w.p.live.Err() != nil }
func (w watchedProcess) IsGone() bool               { return w.p.life.hasReached(stageGone) }
func (w watchedProcess) IsParked() bool             { return w.p.stalls.Parking.IsParked() }
func (w watchedProcess) IsIdle() bool               { return w.p.idle }
func (w watchedProcess) Cgroups() *cgroup.Group     { return w.p.slot.Cgroups }
func (w watchedProcess) Disk() *scratch.Disk        { return w.p.container.Disk }
func (w watchedProcess) HoldBack(held bool)         { w.p.holdBack(held) }
func (w watchedProcess) NoteSwapIn()                { w.p.stalls.NoteSwapIn() }
func (w watchedProcess) KillForMemory(why error)    { w.p.hostFaults.killForMemory(why) }
func (w watchedProcess) Evict(shortOf apiv1.Supply) { w.p.hostFaults.evict(shortOf) }
func (w watchedProcess) LoseIfHostFailed()          { _, _ = w.p.vouch() }

func (w watchedProcess) WhileUnsettled(do func()) {
	w.p.hostFaults.mu.Lock()
	defer w.p.hostFaults.mu.Unlock()
	if !w.p.hostFaults.isSettled() {
		do()
	}
}

// addToGuard is called once a sandbox has started.
func (e *enclosure) addToGuard(p *process) {
	if p.slot.Cgroups != nil {
		e.guard.Add(&guard.Watch{
			Sandbox: watchedProcess{p}, Cgroups: p.slot.Cgroups, KernelMemory: p.hostFaults.traces.account, MemoryBytes: p.memoryBytes,
			CpuBefore: p.usageBefore.CPU, BuffersBefore: p.earlierBuffers, LookedAtCPU: &p.guardedCPU,
		})
	}
}

// isSettledAt reports whether the guard has nothing more to count of a sandbox whose cgroup has used so much CPU.
func (p *process) isSettledAt(used time.Duration) bool {
	return used-max(time.Duration(p.guardedCPU.Load()), p.usageBefore.CPU) < guard.CountAfter
}
