package linux

import (
	"context"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/evict"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// This is what an evictor can do to a sandbox. Package evict says when.

func (r *linuxRuntime) startEvictors(dock *cgroup.Group, capacityMiB int64) {
	r.Memory.Begin(dock, capacityMiB<<20)
	r.MemoryEvictor, r.DiskEvictor = evict.New(&r.Memory), evict.New(evict.DiskSupply{Pool: &r.Containers.Scratch})
	evicting, stopEvicting := context.WithCancel(context.Background())
	r.undo = append(r.undo, func() error { stopEvicting(); return nil })
	go r.MemoryEvictor.Run(evicting)
	go r.DiskEvictor.Run(evicting)
}

// lend lets a sandbox that has just started use more than its requests.
func (e *enclosure) lend(p *process, spec *sandbox.Spec) {
	if p.slot.Cgroups == nil {
		return
	}
	e.MemoryEvictor.Add(watchedProcess{p}, sandbox.MemoryRequestMiB(spec), spec.MemoryMib)
	p.raiseOOMScore()
	if spec.Image != "" {
		e.DiskEvictor.Add(watchedProcess{p}, sandbox.DiskRequestMiB(spec), sandbox.DiskMiB(spec))
	}
}

// holdBack cuts a sandbox's CPU quota to the least, or ends one such hold. Unlike a freezer, that never keeps a fence from killing it.
// It takes the meter's mutex, which unlike that of hostFaults is never held while a disk is waited for.
func (p *process) holdBack(held bool) { p.stalls.Hold(held, p.slot.SetHeldBack) }

func (s *hostFaults) evict(shortOf apiv1.Supply) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isSettled() {
		return
	}
	why := s.noteEvictionLocked(shortOf)
	s.process.logLoss(why)
	s.loseLocked(why)
	if shortOf == apiv1.Supply_disk {
		s.process.container.Disk.Abandon()
	}
}

// noteEvictionLocked returns why the sandbox is to be lost.
func (s *hostFaults) noteEvictionLocked(shortOf apiv1.Supply) error {
	p := s.process
	eviction := &apiv1.Eviction{ShortOf: shortOf, Usage: &apiv1.Usage{}}
	p.holdBack(false) // or it could be slow to die
	p.teardown.completeUsage(eviction.Usage)
	p.eviction.Store(eviction)
	return sandbox.Evicted(shortOf)
}

// Eviction implements runtime.Evictable.
func (p *process) Eviction() *apiv1.Eviction { return p.eviction.Load() }

// blameExcessLocked takes why a sandbox is lost. That is an eviction if its host ran out, before the worker could act,
// of something that it had used beyond its request.
func (s *hostFaults) blameExcessLocked(why error) error {
	p := s.process
	switch {
	case why == pool.ErrHostOutOfMemory && p.memoryRequestBytes < p.memoryBytes:
		if peak, _ := p.slot.Cgroups.Memory().PeakBytes(); peak > p.memoryRequestBytes {
			return s.noteEvictionLocked(apiv1.Supply_memory)
		}
	case p.container != nil && evict.HasOutgrownAFullDisk(p.container.Disk):
		return s.noteEvictionLocked(apiv1.Supply_disk)
	}
	return why
}
