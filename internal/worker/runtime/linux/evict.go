package linux

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// This is what an evictor can do to a sandbox. shortage.go says when.

func (r *linuxRuntime) startEvictors(dock *cgroups, capacityMiB int64) {
	r.memory.dock, r.memory.capacityBytes = dock, capacityMiB<<20
	r.memory.findLimits()
	if dock != nil {
		r.memory.setShared(false) // which a worker that was killed has not done
	}
	r.memoryEvictor, r.diskEvictor = newEvictor(&r.memory), newEvictor(diskSupply{&r.containers.scratch})
	evicting, stopEvicting := context.WithCancel(context.Background())
	r.undo = append(r.undo, func() error { stopEvicting(); return nil })
	go r.memoryEvictor.run(evicting)
	go r.diskEvictor.run(evicting)
}

// lend lets a sandbox that has just started use more than its requests.
func (e *enclosure) lend(p *process, spec *sandbox.Spec) {
	if p.slot.cgroups == nil {
		return
	}
	e.memoryEvictor.add(p, sandbox.MemoryRequestMiB(spec), spec.MemoryMib)
	p.raiseOOMScore()
	if spec.Image != "" {
		e.diskEvictor.add(p, sandbox.DiskRequestMiB(spec), sandbox.DiskMiB(spec))
	}
}

// holdBack cuts a sandbox's CPU quota to the least, or ends one such hold. Unlike a freezer, that never keeps a fence from killing it.
func (p *process) holdBack(held bool) {
	m, b := &p.stalls, p.slot
	m.mu.Lock() // which keeps the slot its own, and unlike that of hostFaults is never held while a disk is waited for
	defer m.mu.Unlock()
	if m.cgroups == nil {
		return
	}
	m.noteHoldLocked(held)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.limits == (limits{}) {
		return
	}
	b.limits.quotaMillis = b.limits.cpuMillis
	if m.holds > 0 {
		b.limits.quotaMillis = sandbox.MinCPUMillis
	}
	if b.cgroups.setQuota(b.limits.quotaMillis) != nil { // v1 refuses a quota above an ancestor's
		_ = b.cgroups.setQuota(noQuota)
	}
}

// giveWay evicts a sandbox, but spares one whose program has ended, once in a shortage. Its memory is on its way back, and it has a result.
func (b *borrower) giveWay(shortOf apiv1.Supply) {
	if shortOf != apiv1.Supply_memory || b.idle || b.spared.Load() || b.slot.cgroups.mayRunOn("/proc") {
		b.evict(shortOf)
		return
	}
	b.spared.Store(true)
	for last := int64(math.MaxInt64); b.live.Err() == nil; time.Sleep(staysShrinking) {
		used, err := b.slot.cgroups.memoryUsedBytes()
		if err != nil || used > last-growthBytes {
			break
		}
		last = used
	}
	b.keepsTheRest.Store(true)
}

// mayRunOn is false only if each thread is shown to be exiting, gone or the init's. No other is pid 1, since a sandbox can make no namespace.
func (c *cgroups) mayRunOn(proc string) bool {
	const exiting = 0x4 // the kernel's PF_EXITING
	tids, listErr := c.listThreads()
	fs, err := procfs.NewFS(proc)
	return listErr != nil || err != nil || slices.ContainsFunc(tids, func(tid int) bool {
		var stat procfs.ProcStat
		thread, err := fs.Proc(tid)
		if err == nil {
			stat, err = thread.Stat()
		}
		if err != nil {
			return !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ESRCH)
		}
		return stat.Flags&exiting == 0 && innermostPid(tid) != "1"
	})
}

func (p *process) evict(shortOf apiv1.Supply) {
	p.hostFaults.mu.Lock()
	defer p.hostFaults.mu.Unlock()
	if p.hostFaults.settled {
		return
	}
	why := p.noteEvictionLocked(shortOf)
	p.logLoss(why)
	p.loseLocked(why)
	if shortOf == apiv1.Supply_disk {
		p.container.disk.abandon()
	}
}

// noteEvictionLocked returns why the sandbox is to be lost.
func (p *process) noteEvictionLocked(shortOf apiv1.Supply) error {
	eviction := &apiv1.Eviction{ShortOf: shortOf, Usage: &apiv1.Usage{}}
	p.holdBack(false) // or it could be slow to die
	p.completeUsage(eviction.Usage)
	p.eviction.Store(eviction)
	return sandbox.Evicted(shortOf)
}

// Eviction implements runtime.Evictable.
func (p *process) Eviction() *apiv1.Eviction { return p.eviction.Load() }

// blameExcessLocked takes why a sandbox is lost. That is an eviction if its host ran out, before the worker could act,
// of something that it had used beyond its request.
func (p *process) blameExcessLocked(why error) error {
	switch {
	case why == errHostOutOfMemory && p.memoryRequestBytes < p.memoryBytes:
		if peak, _ := p.slot.peakBytes(); peak > p.memoryRequestBytes {
			return p.noteEvictionLocked(apiv1.Supply_memory)
		}
	case p.container != nil && p.container.hasOutgrownAFullDisk():
		return p.noteEvictionLocked(apiv1.Supply_disk)
	}
	return why
}
