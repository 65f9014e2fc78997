package pool

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/rootfs"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// An init may stay in its slot for the next sandbox of the same run, with its namespaces and mounts. A lean one serves any run
// of its slot's tenant. This is the worker's side of helper/src/stay.c. See journal/default-kept-inits.md and journal/lean-kept-inits.md.

const (
	// An init serves between half of MaxInitUses and all of them, so that those made together are not replaced together.
	MaxInitUses = 256
	// One that has served a run is dismissed once it has been idle for initIdleFor, at the next sweep.
	initIdleFor, SweepEvery = 3 * time.Second, time.Second
	// dismissalTime bounds the wait for a dismissed init's network namespace.
	dismissalTime = 100 * time.Millisecond
)

// An InitKey says which sandboxes an init may serve. The zero value is for a sandbox whose init cannot stay.
type InitKey struct {
	Root *rootfs.Root
	Run  string // empty for a spare, which has had no sandbox, and for any lean init

	ForImages bool // see ../keptcontainer.go
}

// OfSpare is the key of a spare init that could come to have this one.
func (k InitKey) OfSpare() InitKey {
	k.Run = ""
	return k
}

// A KeptInit is idle, and belongs to whoever has its slot.
type KeptInit struct {
	wire.Channel
	Key      InitKey
	UsesLeft int
	Mounts   []int32            // see rootfs.Watch
	Thread   *cgroup.InitThread // nil under cgroup v2
	Tenant   *string            // whose sandboxes its network namespace may have had
}

// Suits reports whether it has that very key and a use left. It takes nil too.
func (k *KeptInit) Suits(key InitKey) bool { return k != nil && k.Key == key && k.UsesLeft > 0 }

// MayServe is also true of a spare for that key.
func (k *KeptInit) MayServe(key InitKey) bool {
	return k.Suits(key) || k.Suits(key.OfSpare())
}

func (p *Pool) HasInitFor(key InitKey) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, free := range p.free {
		if slices.ContainsFunc(free, func(b *Slot) bool { return b.Kept.MayServe(key) }) {
			return true
		}
	}
	return false
}

// TakeInits takes the inits of the free slots that match.
func (p *Pool) TakeInits(matches func(*Slot) bool) (taken []*KeptInit) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, slots := range p.free {
		for _, b := range slots {
			if b.Kept != nil && matches(b) {
				taken, b.Kept = append(taken, b.Kept), nil
			}
		}
	}
	p.idleInits -= len(taken)
	return taken
}
