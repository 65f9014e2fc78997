package linux

import (
	"context"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

// WhileFrozen is ReadFiles for a sandbox that needs no image.
func WhileFrozen(p runtime.Process, do func()) error {
	return p.(*process).whileStill(context.Background(), func(context.Context) error {
		do()
		return nil
	})
}

// MemoryUsedBytes is what a sandbox's cgroup has in memory.
func MemoryUsedBytes(p runtime.Process) int64 {
	used, _ := p.(*process).slot.cgroups.memoryUsedBytes()
	return used
}

// RemoveUnusedFreezers does what another worker does at its first freeze.
func RemoveUnusedFreezers() error {
	dir, err := unifiedDir()
	if err == nil {
		removeUnusedFreezers(dir)
	}
	return err
}
