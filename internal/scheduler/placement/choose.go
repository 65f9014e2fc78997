package placement

import (
	"iter"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// samples is how many workers with room a choice is made among.
const samples = 8

// A Search finds workers for some specs, and tries each worker only until it fails.
type Search struct {
	// HomeOnly keeps specs that have no image to the workers of their keys' home cell that seem to have room.
	HomeOnly bool

	view     *View
	home     uint32
	failed   []*worker
	probed   bool
	fetchers map[string]fetchers // by image
	spreads  map[string]spread   // by snapshot
	// sparesSilent is View.canSpareSilent for the spec that is being placed.
	sparesSilent bool
}

// Search begins with the keys' home cell, whose workers are already connected to its witnesses.
func (v *View) Search(home uint32) *Search { return &Search{view: v, home: home} }

// Offers yields offers that cover the specs in turn, each with the index of its first. It yields nil
// for a spec that no worker seems to have room for.
func (s *Search) Offers(now time.Time, specs []*sandbox.Spec) iter.Seq2[int, *Offer] {
	return func(yield func(int, *Offer) bool) {
		var noRoom *sandbox.Spec // the last spec that found no worker; specs like it are not searched for again
		for i := 0; i < len(specs); {
			var offer *Offer
			if noRoom == nil || sandbox.NeedOf(specs[i]) != sandbox.NeedOf(noRoom) {
				offer = s.next(now, specs[i:])
			}
			if !yield(i, offer) {
				return
			}
			if offer == nil {
				noRoom = specs[i]
				i++
			} else {
				i += len(offer.Specs)
			}
		}
	}
}

// Avoid keeps the search away from a worker that has refused or is slow. One that only lacked an image, or had enough of its forks, may take others.
func (s *Search) Avoid(o *Offer) {
	if !o.fetching && !o.crowded {
		s.failed = append(s.failed, o.worker)
	}
}

// next returns an offer of the first spec and perhaps more, or nil if no worker seems to have room.
// It looks among trusted workers and then among all: in the home cell, and then in the others. A cell whose ledger is
// silent comes after the rest, since its workers are about to be fenced.
func (s *Search) next(now time.Time, specs []*sandbox.Spec) *Offer {
	s.view.mu.Lock()
	defer s.view.mu.Unlock()
	s.sparesSilent = s.view.canSpareSilent(now, specs[0])
	if sandbox.IsSnapshot(specs[0].Image) {
		return s.nextForFork(now, specs)
	}
	if specs[0].Image != "" {
		return s.nextOnArc(now, specs)
	}
	if offer := s.offerNearTemplate(now, specs); offer != nil {
		return offer
	}
	cells := s.view.cells
	for _, pass := range [...]struct{ silent, lastResort bool }{{}, {silent: true}, {lastResort: true}} {
		try := func(c *cell) *Offer {
			if c.silent(now) != pass.silent && !pass.lastResort {
				return nil
			}
			return c.offer(now, s, specs, pass.lastResort)
		}
		if offer := try(cells[s.home]); offer != nil {
			return offer
		}
		for i, first := 0, s.view.random.IntN(len(cells)); i < len(cells) && !s.HomeOnly; i++ {
			if c := cells[(first+i)%len(cells)]; c != cells[s.home] {
				if offer := try(c); offer != nil {
					return offer
				}
			}
		}
	}
	if s.HomeOnly {
		return nil
	}
	return cells[s.home].probe(now, s, specs)
}

func (c *cell) offer(now time.Time, s *Search, specs []*sandbox.Spec, lastResort bool) *Offer {
	c.keepRoom()
	v, shape := c.view, sandbox.Shape(specs[0])
	weight := func(w *worker) float64 { return s.weigh(now, c, w, specs[0], lastResort) }
	w := v.draw(c.pool, weight)
	if w == nil && c.most.Fits(shape) {
		// On an overloaded fleet, the little room that a digest shows is mostly gone already, so a dial for it takes a
		// token.
		w = v.draw(c.workers, weight)
		if w != nil && v.sure(c.room(w), shape) == 0 && !v.guesses.Allow(now) {
			return nil
		}
	}
	if w == nil {
		return nil
	}
	c.connect(w)
	enough := dialGain * weight(w)
	offer := c.take(w, specs, c.room(w), v.sure(c.room(w), shape))
	offer.LastResort = lastResort

	// A worker that few schedulers are connected to keeps more room. Connecting to such workers evens out the load.
	if other := c.anyWorker(); other.link == nil && weight(other) > enough && v.guesses.Allow(now) {
		c.connect(other)
	}
	return offer
}

// weigh returns a worker's odds of being offered a spec, which are 0 if it should not be.
func (s *Search) weigh(now time.Time, c *cell, w *worker, spec *sandbox.Spec, lastResort bool) float64 {
	shape := sandbox.Shape(spec)
	room := w.spare(c.room(w), shape)
	if !room.Fits(shape) || !w.suits(spec) || slices.Contains(s.failed, w) || s.isCrowded(w, spec) || s.sparesSilent && c.silent(now) {
		return 0
	}
	if trust := w.trust(now); trust == 1 || lastResort {
		return float64(room.Holds(shape)) * balance(room, shape) * trust * w.host.wait.odds(now)
	}
	return 0
}

// balance is 1 if sandboxes of a shape would use up some room's CPU and memory together, and nearer 0 the more of one they
// would leave unusable. Without it, shapes that need much memory strand the CPUs of the workers that have little.
func balance(room, shape sandbox.Resources) float64 {
	byCPU := min(float64(room.Slots)/float64(max(shape.Slots, 1)), float64(room.CPUMillis)/float64(shape.CPUMillis))
	byMemory := min(float64(room.Slots)/float64(max(shape.Slots, 1)), float64(room.MemoryMiB)/float64(shape.MemoryMiB))
	return min(byCPU, byMemory) / max(byCPU, byMemory)
}

// draw picks among a few random workers, in proportion to their weights. Always taking the one with most room would make
// the schedulers herd, since all have the same stale view. If the sample has no usable worker, it scans them all.
func (v *View) draw(workers []*worker, weight func(*worker) float64) (drawn *worker) {
	if len(workers) == 0 {
		return nil
	}
	total, found, first := 0.0, 0, v.random.IntN(len(workers))
	for i := -min(4*samples, 2*len(workers)); i < len(workers) && found < samples && (i < 0 || found == 0); i++ {
		w := workers[(first+max(i, 0))%len(workers)]
		if i < 0 {
			w = workers[v.random.IntN(len(workers))]
		}
		if odds := weight(w); odds > 0 {
			found, total = found+1, total+odds
			if v.random.Float64()*total < odds {
				drawn = w
			}
		}
	}
	return drawn
}

// probe offers to a worker that looks full. Room may have come free since the last digest, especially if the cell's ledger
// is silent. A worker's refusal is also what tells the ledger that a large shape is wanted.
func (c *cell) probe(now time.Time, s *Search, specs []*sandbox.Spec) *Offer {
	v := c.view
	frozen := now.Sub(c.heardAt) > SilentAfter/2
	// While probes find room, sandboxes are ending quicker than digests can tell, so the rest of a batch probes other workers.
	further := !frozen && s.probed && len(s.failed) == 0 && now.Sub(v.probePaidAt) < digestLag
	if s.sparesSilent && c.silent(now) || !frozen && (s.probed && !further || !v.guesses.Allow(now)) {
		return nil
	}
	s.probed = true
	usable := func(w *worker) float64 {
		if w.kept.Class() > sandbox.Shape(specs[0]).Class() || !w.suits(specs[0]) || slices.Contains(s.failed, w) {
			return 0
		}
		if further && (w.link == nil || w.link.offers > 0) {
			return 0
		}
		return w.trust(now)
	}
	w := v.draw(c.pool, usable)
	if w == nil && further {
		v.guesses.Refund()
		return nil
	}
	if w == nil {
		w = v.draw(c.workers, usable)
		if w == nil || !v.guesses.Allow(now) {
			return nil
		}
		c.connect(w)
	}
	offer := c.take(w, specs, w.Capacity, maxOfferSpecs)
	offer.paidProbe = !frozen
	return offer
}
