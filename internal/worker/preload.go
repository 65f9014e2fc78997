package worker

import "github.com/swarmbox/swarmbox/internal/worker/warm"

func (w *worker) newTemplates() *warm.Templates {
	return warm.New(warm.Config{
		Runtime: w.runtime, Dir: w.cfg.Dir, MemoryMiB: w.info.Capacity.MemoryMib, Logger: w.cfg.Logger,
		Hold: func(memoryMiB int64) {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.desk.HoldMemory(memoryMiB)
			w.tellLater()
		},
	})
}
