package admission

import (
	"maps"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// wantedFor is how long a worker goes on saying that it was offered a large shape.
const wantedFor = 30 * time.Second

// wanted is the large shapes that a worker has lately been offered, by class. Publishing them is how
// every scheduler learns to leave room for them, whichever one was asked.
type wanted map[int]want

type want struct {
	shape sandbox.Resources
	until time.Time
}

// note ignores a shape that is no more than one slot's share, since any free slot will do for it.
func (w wanted) note(shape, capacity sandbox.Resources, now time.Time) {
	share := sandbox.Resources{Slots: 1, CPUMillis: capacity.CPUMillis / capacity.Slots, MemoryMiB: capacity.MemoryMiB / capacity.Slots}
	if share.Fits(shape) || !capacity.Fits(shape) {
		return
	}
	if old := w[shape.Class()]; shape.Fits(old.shape) || old.until.Sub(now) < wantedFor/2 {
		w[shape.Class()] = want{shape, now.Add(wantedFor)}
	}
}

func (w wanted) recent(now time.Time) (shapes []*apiv1.Resources) {
	for _, class := range slices.Sorted(maps.Keys(w)) {
		if want := w[class]; now.After(want.until) {
			delete(w, class)
		} else {
			shapes = append(shapes, want.shape.Proto())
		}
	}
	return shapes
}
