package placement

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

const (
	// MaxAttempts bounds the workers that one create is offered to, hedges included.
	MaxAttempts = 8
	// samples is how many workers with room a choice is made among.
	samples = 8
	// probesPerS bounds offers to workers that look full, in a cell whose digests are arriving.
	probesPerS = 10
)

// A Search finds workers for the specs of one call, and tries each worker only until it fails.
type Search struct {
	view     *View
	home     uint32
	failed   []*worker
	resorted []*worker // those that have had an offer of last resort
	probed   bool
}

// Search begins with the keys' home cell, whose workers are already connected to its witnesses.
func (v *View) Search(home uint32) *Search { return &Search{view: v, home: home} }

// Offers yields offers that cover the specs in turn, each with the index of its first. It yields nil
// for a spec that no worker seems to have room for.
func (s *Search) Offers(specs []*sandbox.Spec) iter.Seq2[int, *Offer] {
	return func(yield func(int, *Offer) bool) {
		var noRoom *sandbox.Spec // the last spec that found none, which saves looking again for its like
		for i := 0; i < len(specs); {
			var offer *Offer
			if noRoom == nil || specs[i].Root != noRoom.Root || sandbox.Shape(specs[i]) != sandbox.Shape(noRoom) {
				offer = s.next(specs[i:])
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

// Avoid keeps the search away from a worker that has refused or is slow.
func (s *Search) Avoid(o *Offer) { s.failed = append(s.failed, o.worker) }

// next returns an offer of the first spec and perhaps more, or nil if no worker seems to have room.
func (s *Search) next(specs []*sandbox.Spec) *Offer {
	now := time.Now()
	if offer := s.inAnyCell((*cell).offer, specs, now); offer != nil {
		return offer
	}
	if offer := s.inAnyCell((*cell).lastResort, specs, now); offer != nil {
		return offer
	}
	return s.view.cells[s.home].probe(s, specs, now)
}

// inAnyCell tries the home cell, and then the others from a random one on.
func (s *Search) inAnyCell(try func(*cell, *Search, []*sandbox.Spec, time.Time) *Offer, specs []*sandbox.Spec, now time.Time) *Offer {
	cells := s.view.cells
	if offer := try(cells[s.home], s, specs, now); offer != nil {
		return offer
	}
	for i, first := 0, rand.N(len(cells)); i < len(cells); i++ {
		if c := cells[(first+i)%len(cells)]; c != cells[s.home] {
			if offer := try(c, s, specs, now); offer != nil {
				return offer
			}
		}
	}
	return nil
}

func (c *cell) offer(s *Search, specs []*sandbox.Spec, now time.Time) *Offer {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keepRoom()
	spec, shape := specs[0], sandbox.Shape(specs[0])
	holds := func(w *worker) int64 {
		room := w.spare(c.room(w), shape)
		if !room.Fits(shape) || !w.suits(spec) || slices.Contains(s.failed, w) {
			return 0
		}
		return min(room.Holds(shape), math.MaxInt32) // so that sums cannot overflow
	}
	w := c.choose(shape, holds, now)
	if w == nil {
		return nil
	}
	c.connect(w)
	room := holds(w)
	offer := c.take(w, specs, c.view.doubt.sure(c.room(w)))

	// Workers in few pools gather room, and are then drawn into more.
	if other := c.workers[rand.N(len(c.workers))]; other.link == nil && holds(other) > dialGain*room && c.dials.AllowN(now, 1) {
		c.connect(other)
	}
	return offer
}

// choose prefers a worker that is in the pool and has been prompt, as has its host.
func (c *cell) choose(shape sandbox.Resources, holds func(*worker) int64, now time.Time) *worker {
	prompt := func(w *worker) int64 {
		if w.link != nil && now.Before(w.link.shunned) {
			return 0
		}
		return holds(w)
	}
	calm := func(w *worker) int64 {
		if w.host.busy(now) {
			return 0
		}
		return prompt(w)
	}
	if w := draw(c.pool, calm); w != nil {
		return w
	}
	if w := draw(c.pool, prompt); w != nil {
		return w
	}
	// When the whole fleet is slow, dialling more of it only adds to its load.
	slow := draw(c.pool, holds)
	if !c.most.Fits(shape) || slow != nil && !c.dials.AllowN(now, 1) {
		return slow
	}
	other := draw(c.workers, prompt)
	if other == nil || slow == nil && !c.view.doubt.sure(c.room(other)).Fits(shape) && c.view.gambles.TokensAt(now) < 1 {
		return slow
	}
	return other
}

// draw picks among a few workers in proportion to their room. Always taking the roomiest of them
// would herd the schedulers, which all have the same old news.
func draw(workers []*worker, holds func(*worker) int64) (drawn *worker) {
	var total int64
	for w, room := range sample(workers, holds) {
		if total += room; rand.N(total) < room {
			drawn = w
		}
	}
	return drawn
}

// sample yields a few random workers with room. It looks at all before it gives up.
func sample(workers []*worker, holds func(*worker) int64) iter.Seq2[*worker, int64] {
	return func(yield func(*worker, int64) bool) {
		if len(workers) == 0 {
			return
		}
		found, first := 0, rand.N(len(workers))
		for i := -4 * samples; i < len(workers) && found < samples && (i < 0 || found == 0); i++ {
			w := workers[rand.N(len(workers))]
			if i >= 0 {
				w = workers[(first+i)%len(workers)]
			}
			if room := holds(w); room > 0 {
				if found++; !yield(w, room) {
					return
				}
			}
		}
	}
}

// lastResort offers to a worker that said it would have room if its undecided candidates lost, even
// one that has just refused. It counts as a probe, so an overloaded fleet still refuses at once.
func (c *cell) lastResort(s *Search, specs []*sandbox.Spec, now time.Time) *Offer {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.probes.TokensAt(now) < 1 {
		return nil
	}
	shape := sandbox.Shape(specs[0])
	w := draw(c.pool, func(w *worker) int64 {
		if l := w.link; l.offers > 0 || !l.repliedAt.After(c.asOf) || !w.spare(l.freeSoon, shape).Fits(shape) ||
			!w.suits(specs[0]) || slices.Contains(s.resorted, w) {
			return 0
		}
		return 1
	})
	if w == nil || !c.probes.AllowN(now, 1) {
		return nil
	}
	s.resorted = append(s.resorted, w)
	offer := c.take(w, specs, w.link.freeSoon)
	offer.LastResort = true
	return offer
}

// probe offers to a worker that looks full. Room may have come free since the view was made, and
// all the more if the cell's ledger is silent. It is also how a large shape becomes wanted.
func (c *cell) probe(s *Search, specs []*sandbox.Spec, now time.Time) *Offer {
	c.mu.Lock()
	defer c.mu.Unlock()
	if frozen := now.Sub(c.heardAt) > SilentAfter/2; !frozen && (s.probed || !c.probes.AllowN(now, 1)) {
		return nil
	}
	s.probed = true
	usable := func(w *worker) int64 {
		if w.kept.Class() > sandbox.Shape(specs[0]).Class() || !w.suits(specs[0]) ||
			slices.Contains(s.failed, w) || w.link != nil && now.Before(w.link.shunned) {
			return 0
		}
		return 1
	}
	w := draw(c.pool, usable)
	if w == nil {
		if w = draw(c.workers, usable); w == nil || !c.dials.AllowN(now, 1) {
			return nil
		}
		c.connect(w)
	}
	return c.take(w, specs, w.capacity)
}
