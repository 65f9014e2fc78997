package placement

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// offerToParent keeps forks on the worker that took their snapshot, which has all of it, for as long as that has plenty of room.
func (s *Search) offerToParent(now time.Time, specs []*sandbox.Spec) *Offer {
	v, spec := s.view, specs[0]
	if !sandbox.IsSnapshot(spec.Image) {
		return nil
	}
	parent, err := sandbox.ParseSnapshot(spec.Image)
	if err != nil || int(parent.Cell) >= len(v.cells) {
		return nil
	}
	c, shape := v.cells[parent.Cell], sandbox.Shape(spec)
	w := c.owner(parent)
	if w == nil || slices.Contains(s.fetchers[spec.Image].workers, w) || s.weigh(now, c, w, spec, false) == 0 || 2*c.room(w).Holds(shape) < c.meanRoom().Holds(shape) {
		return nil
	}
	c.connect(w)
	return c.take(w, specs, c.room(w), v.sure(c.room(w), shape))
}

// owner returns nil if a sandbox's incarnation is not in view.
func (c *cell) owner(id sandbox.ID) *worker {
	i, found := slices.BinarySearchFunc(c.workers, id.Incarnation, func(w *worker, n uint32) int { return int(w.incarnation) - int(n) })
	if !found {
		return nil
	}
	return c.workers[i]
}
