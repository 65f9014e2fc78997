package placement

import (
	"sync"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// Doubt is how much less room workers have than the view says. Each offer costs eight messages
// however many sandboxes are in it, so an offer should take all the room that is surely there, and
// no more. Every reply measures the view's error, refusal or not, so offers shrink before refusals
// begin, and stay large on a full fleet whose view is good.
type doubt struct {
	mu                 sync.Mutex
	slots, cpu, memory shortfall
}

// A shortfall is a moving mean of how much was missing. Room to spare counts as none missing.
type shortfall float64

const (
	doubtReplies = 16 // about how many are remembered
	// marginShortfalls is about 2.4 standard deviations, if the errors are normal.
	marginShortfalls = 6
	// However great the doubt, an offer may take one part in so many of a worker's room.
	leastShare = 16
)

func (s *shortfall) add(missing int64) { *s += (shortfall(max(missing, 0)) - *s) / doubtReplies }

func (s shortfall) sure(room int64) int64 {
	return max(room-int64(marginShortfalls*s+0.5), room/leastShare)
}

// learn takes how much room a worker lacked, of what was expected of it.
func (d *doubt) learn(missing sandbox.Resources) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.slots.add(missing.Slots)
	d.cpu.add(missing.CPUMillis)
	d.memory.add(missing.MemoryMiB)
}

// sure returns the part of some room that is very likely there.
func (d *doubt) sure(room sandbox.Resources) sandbox.Resources {
	d.mu.Lock()
	defer d.mu.Unlock()
	return sandbox.Resources{Slots: d.slots.sure(room.Slots), CPUMillis: d.cpu.sure(room.CPUMillis), MemoryMiB: d.memory.sure(room.MemoryMiB)}
}
