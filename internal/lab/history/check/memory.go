package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/history"
)

const (
	// A worker is short of memory once less than a sixteenth of its capacity is free, or 256 MiB if that is more, up to a quarter.
	marginFraction, leastMarginMiB, largestMarginFraction = 16, 256, 4
	// unseenFraction of a worker's capacity allows for the kernel's own memory, and for what was taken since the last sample.
	unseenFraction = 12
	// evictedWithin is how long before a death its shortage must have been seen.
	evictedWithin = time.Second
)

func totalMiB(sample *history.Memory) (total int64) {
	for _, mib := range sample.MiB {
		total += mib
	}
	return total
}

// measuredUse applies P4 to what a worker's sandboxes really held.
func (j *judge) measuredUse(w *worker) {
	for _, sample := range j.memory[w.Name] {
		if total := totalMiB(sample); !j.holds(capacity, total <= w.MemoryMiB) {
			j.broke(capacity, fmt.Sprintf("the sandboxes of %s used %d MiB, %v into the run", w.Name, total, sample.At.Sub(j.meta.Start)), w.Node)
		}
	}
}

// mayHaveEvicted requires that the observer saw the sandbox above its request, on a worker that was short, just before it died.
func (j *judge) mayHaveEvicted(s *sandbox) bool {
	p := s.proc
	if p == nil || p.Gone == 0 || j.workers[p.Worker] == nil {
		return false
	}
	size := j.workers[p.Worker].MemoryMiB
	shortAt := size - max(size/marginFraction, min(leastMarginMiB, size/largestMarginFraction)) - size/unseenFraction
	return slices.ContainsFunc(j.memory[p.Worker], func(sample *history.Memory) bool {
		return p.Alive.Add(-evictedWithin) <= sample.At && sample.At <= p.Gone &&
			sample.MiB[p.Key] >= int64(s.offer.MemoryMiB) && totalMiB(sample) >= shortAt
	})
}
