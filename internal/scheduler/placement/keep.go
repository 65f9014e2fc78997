package placement

import (
	"cmp"
	"slices"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// Small sandboxes spread over a busy fleet until no worker has room for a large one, and there is no queue in which a
// large one could wait for room. So while large shapes are wanted, the workers that are closest to fitting one are
// reserved: smaller shapes avoid them until they have room. Every scheduler computes this from the same digest, so all
// reserve the same workers.

const (
	// Each size class reserves room on at most one in keepOneWorkerIn of the workers that could run it.
	keepOneWorkerIn = 8
	// All classes together reserve at most this much of a cell's free room, or else one worker each, so that they cannot
	// starve the small shapes.
	keepFreePercent = 50
)

// spare is the part of a worker's room that a shape may use.
func (w *worker) spare(room, shape sandbox.Resources) sandbox.Resources {
	if w.kept.Slots == 0 || shape.Class() >= w.kept.Class() {
		return room
	}
	return room.Minus(w.kept)
}

// keepRoom decides afresh, once for each digest, which workers are kept for which shapes.
func (c *cell) keepRoom() {
	wants := c.digest.GetWanted()
	if c.keptFor == c.digest || len(wants)+len(c.keptFor.GetWanted()) == 0 {
		return
	}
	c.keptFor = c.digest
	var free sandbox.Resources
	for _, w := range c.workers {
		free, w.kept = free.Plus(c.published(w)), sandbox.Resources{}
	}
	for _, want := range wants {
		shape := sandbox.ResourcesOf(want.Shape)
		holes := c.holesFor(shape, int(want.Workers))
		budget := shapesIn(free, shape) * keepFreePercent / 100 / float64(len(wants))
		for _, h := range holes[:min(int(want.Workers), (len(holes)+keepOneWorkerIn-2)/keepOneWorkerIn)] {
			h.worker.kept = shape
			budget -= min(h.shapes, 1)
			if budget <= 0 {
				break
			}
		}
	}
}

type hole struct {
	worker *worker
	shapes float64
}

// holesFor ranks the workers that could run a shape by how close they are to fitting it. It returns none while enough
// workers have room for two, since nothing need be reserved then.
func (c *cell) holesFor(shape sandbox.Resources, enough int) (holes []hole) {
	roomy := 0
	for _, w := range c.workers {
		if w.kept.Slots == 0 && w.Capacity.Fits(shape) {
			holes = append(holes, hole{w, shapesIn(c.published(w), shape)})
			roomy += min(1, int(holes[len(holes)-1].shapes/2))
		}
	}
	if roomy >= min(enough, len(holes)/2+1) {
		return nil
	}
	slices.SortFunc(holes, func(a, b hole) int { return cmp.Or(cmp.Compare(b.shapes, a.shapes), a.worker.index-b.worker.index) })
	return holes
}

// shapesIn is like room.Holds, with the fraction.
func shapesIn(room, shape sandbox.Resources) float64 {
	return min(float64(room.Slots)/float64(max(shape.Slots, 1)), float64(room.CPUMillis)/float64(shape.CPUMillis), float64(room.MemoryMiB)/float64(shape.MemoryMiB))
}
