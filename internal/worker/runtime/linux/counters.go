package linux

import (
	"golang.org/x/sync/semaphore"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroupfs"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/supplies"
)

// The files of its cgroups that every start uses are kept open while a slot is busy.

const filesPerBusySlot = 12

// cacheFiles takes the descriptors of the cache, and of kept visitors, out of the spare ones, unless those are few.
func (r *linuxRuntime) cacheFiles(maxLive int) *cgroupfs.Cache {
	const few, fraction = 8192, 3
	all := max(0, min((filesPerBusySlot+1)*pool.SlotsFor(maxLive), (int(r.Files)-few)/fraction))
	visitors := all / (filesPerBusySlot + 1)
	r.Files -= supplies.Files(all)
	r.keptVisitors = semaphore.NewWeighted(int64(visitors))
	cache := cgroupfs.NewCache(all-visitors, kernel.OpenRaw)
	r.undo = append(r.undo, func() error {
		cache.Clear()
		return nil
	})
	return cache
}
