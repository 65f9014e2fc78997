package placement

import "github.com/swarmbox/swarmbox/internal/sandbox"

// Doubt is how much less room workers have than the view says. Each offer costs eight messages
// however many sandboxes are in it, so an offer should take all the room that is surely there, and
// no more. Every reply measures the view's error, refusal or not, so offers shrink before refusals
// begin, and stay large on a full fleet whose view is good.
type doubt struct{ slots, cpu, memory shortfall }

// A shortfall is a moving mean of how much was missing. Room to spare counts as none missing.
type shortfall float64

const (
	doubtReplies = 16 // about how many are remembered
	// Up to this many sandboxes short on average, a few refusals cost less than smaller offers would.
	// Beyond it the margin grows steeply, to about 3 standard deviations of a badly stale view.
	harmlessShortfall = 0.7
	marginShortfalls  = 10
	// However great the doubt, an offer may take one part in so many of a worker's room.
	leastShare = 16
)

func (s *shortfall) add(missing int64) { *s += (shortfall(max(missing, 0)) - *s) / doubtReplies }

// sure takes a margin off some room. A default sandbox takes one unit.
func (s shortfall) sure(room, unit int64) int64 {
	margin := marginShortfalls * max(0, s-harmlessShortfall*shortfall(unit))
	return max(room-int64(margin+0.5), room/leastShare)
}

// learn takes how much room a worker lacked, of what was expected of it.
func (d *doubt) learn(missing sandbox.Resources) {
	d.slots.add(missing.Slots)
	d.cpu.add(missing.CPUMillis)
	d.memory.add(missing.MemoryMiB)
}

// sure returns the part of some room that is very likely there.
func (d *doubt) sure(room sandbox.Resources) sandbox.Resources {
	return sandbox.Resources{
		Slots:     d.slots.sure(room.Slots, 1),
		CPUMillis: d.cpu.sure(room.CPUMillis, sandbox.DefaultCPUMillis),
		MemoryMiB: d.memory.sure(room.MemoryMiB, sandbox.DefaultMemoryMiB),
	}
}
