package linux

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
)

// WhileFrozen is ReadFiles for a sandbox that needs no image.
func WhileFrozen(p runtime.Process, do func()) error {
	return p.(*process).suspension.whileStill(context.Background(), func(context.Context) error {
		do()
		return nil
	})
}

// MemoryUsedBytes is what a sandbox's cgroup has in memory.
func MemoryUsedBytes(p runtime.Process) int64 {
	used, _ := p.(*process).slot.Cgroups.Memory().UsedBytes()
	return used
}

// RemoveUnusedFreezers does what another worker does at its first freeze.
func RemoveUnusedFreezers() error {
	dir, err := cgroup.UnifiedDir()
	if err == nil {
		cgroup.RemoveUnusedFreezers(dir)
	}
	return err
}

// PretendToBeOld makes a sandbox's program seem to have begun an hour earlier.
func PretendToBeOld(p runtime.Process) {
	s := &p.(*process).hostFaults
	s.mu.Lock()
	defer s.mu.Unlock()
	s.delays.at -= time.Hour
}
