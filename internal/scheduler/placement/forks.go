package placement

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// Siblings, the forks of one snapshot, tend to do the same work at the same time. If they request less memory than their limits,
// they would all borrow it together, and be evicted. So an offer says how many of them its worker may have. Only the worker
// can count them, since they come through any scheduler. See journal/spreading-forks.md.

const (
	// siblingsMayBorrow is the part of a worker's memory that siblings may be able to take beyond their requests.
	siblingsMayBorrow = 0.4
	// After maxCrowded refusals a search stops spreading. Each further worker would have to fetch the snapshot.
	maxCrowded = 6
)

// A spread is what a search has learned of one snapshot's forks.
type spread struct {
	crowded  []*worker
	refusals int
	extra    uint32 // siblings that each worker is to take beyond its share, since all have theirs
}

// Crowded notes that an offer's worker has its share of siblings.
func (s *Search) Crowded(o *Offer) {
	if o.crowded {
		return
	}
	if s.spreads == nil {
		s.spreads = map[string]spread{}
	}
	sp := s.spreads[o.Specs[0].Image]
	sp.crowded, sp.refusals = append(sp.crowded, o.worker), sp.refusals+1
	o.crowded, s.spreads[o.Specs[0].Image] = true, sp
}

func (s *Search) isCrowded(w *worker, spec *sandbox.Spec) bool {
	sp := s.spreads[spec.Image]
	return sp.refusals < maxCrowded && slices.Contains(sp.crowded, w)
}

// nextForFork is next, for a spec whose image is a snapshot.
func (s *Search) nextForFork(now time.Time, specs []*sandbox.Spec) *Offer {
	spec := specs[0]
	sp := s.spreads[spec.Image]
	offer := s.offerToParent(now, specs)
	if offer == nil && len(sp.crowded) > 0 {
		offer, _ = s.offerOnArc(now, specs, false)
		if _, isComing := s.fetchers[spec.Image]; offer == nil && !isComing { // a crowded worker is better than a late or a full one
			if sp.extra++; len(sp.crowded) == 1 {
				sp.refusals = maxCrowded
			}
			sp.crowded = nil
			s.spreads[spec.Image] = sp
			return s.nextForFork(now, specs)
		}
	}
	if offer == nil {
		offer = s.nextOnArc(now, specs)
	}
	if borrowsMiB := spec.MemoryMib - sandbox.MemoryRequestMiB(spec); offer != nil && borrowsMiB > 0 && sp.refusals < maxCrowded {
		offer.mostSiblings = max(uint32(siblingsMayBorrow*float64(offer.worker.Capacity.MemoryMiB))/borrowsMiB, 1) + sp.extra
	}
	return offer
}

// offerToParent keeps forks on the worker that took their snapshot, which has all of it, for as long as that has plenty of room.
func (s *Search) offerToParent(now time.Time, specs []*sandbox.Spec) *Offer {
	v, spec := s.view, specs[0]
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
