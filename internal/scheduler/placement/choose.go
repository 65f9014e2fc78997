package placement

import (
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// samples is how many workers with room are compared. More would herd the schedulers.
	samples  = 2
	maxOffer = 64
	// probesPerS bounds offers to workers that look full, in a cell whose digests are arriving.
	probesPerS = 10
	shunFor    = time.Second
)

// An Offer is some specs for one worker. It counts against the worker's room until it is answered.
type Offer struct {
	// Specs is how many of the specs it covers, from the first.
	Specs int

	cell   *cell
	worker *worker
	link   *link
	shape  sandbox.Resources
}

// A Search finds workers for the specs of one call, and tries each worker only until it fails.
type Search struct {
	view   *View
	home   uint32
	failed []*worker
	probed bool
}

// Search begins with the keys' home cell, whose workers are already connected to its witnesses.
func (v *View) Search(home uint32) *Search { return &Search{view: v, home: home} }

// Next returns an offer of the first spec and perhaps more, or nil if no worker seems to have room.
func (s *Search) Next(specs []*sandbox.Spec) *Offer {
	cells, now := s.view.cells, time.Now()
	if offer := cells[s.home].offer(s, specs, now); offer != nil {
		return offer
	}
	for i, first := 0, rand.N(len(cells)); i < len(cells); i++ {
		if c := cells[(first+i)%len(cells)]; c != cells[s.home] {
			if offer := c.offer(s, specs, now); offer != nil {
				return offer
			}
		}
	}
	return cells[s.home].probe(s, specs, now)
}

// Avoid keeps the search away from a worker that has refused or is slow.
func (s *Search) Avoid(o *Offer) { s.failed = append(s.failed, o.worker) }

func (c *cell) offer(s *Search, specs []*sandbox.Spec, now time.Time) *Offer {
	c.mu.Lock()
	defer c.mu.Unlock()
	spec, shape := specs[0], sandbox.Shape(specs[0])
	holds := func(w *worker) int64 {
		room := c.room(w, now)
		if !room.Fits(shape) || !suits(w.info, spec) || slices.Contains(s.failed, w) {
			return 0
		}
		return room.Holds(shape)
	}

	prompt := func(w *worker) int64 {
		if w.link != nil && now.Before(w.link.shunned) {
			return 0
		}
		return holds(w)
	}

	best, room := sample(c.pool, prompt)
	if best == nil {
		best, room = sample(c.pool, holds)
		// When the whole fleet is slow, dialling more of it only adds to its load.
		if c.most.Fits(shape) && (best == nil || c.dials.AllowN(now, 1)) {
			if other, its := sample(c.workers, prompt); other != nil {
				best, room = other, its
			}
		}
	}
	if best == nil {
		return nil
	}
	c.connect(best, now)
	offer := c.take(best, specs, c.view.share.of(room), c.room(best, now))

	// Workers in few pools gather room, and are then drawn into more.
	if other := c.workers[rand.N(len(c.workers))]; other.link == nil && holds(other) > room && c.dials.AllowN(now, 1) {
		c.connect(other, now)
	}
	return offer
}

// sample returns the best of a few random workers with room. It looks at all before it gives up.
func sample(workers []*worker, holds func(*worker) int64) (best *worker, room int64) {
	if len(workers) == 0 {
		return nil, 0
	}
	found, first := 0, rand.N(len(workers))
	for i := -4 * samples; i < len(workers) && found < samples; i++ {
		w := workers[rand.N(len(workers))]
		if i >= 0 {
			w = workers[(first+i)%len(workers)]
		}
		if n := holds(w); n > 0 {
			found++
			if n > room {
				best, room = w, n
			}
		}
	}
	return best, room
}

// probe offers to a worker that looks full. Room may have come free since the view was made, and
// all the more if the cell's ledger is silent.
func (c *cell) probe(s *Search, specs []*sandbox.Spec, now time.Time) *Offer {
	c.mu.Lock()
	defer c.mu.Unlock()
	if frozen := now.Sub(c.heardAt) > SilentAfter/2; !frozen && (s.probed || !c.probes.AllowN(now, 1)) {
		return nil
	}
	s.probed = true
	w, _ := sample(c.pool, func(w *worker) int64 {
		if !suits(w.info, specs[0]) || slices.Contains(s.failed, w) || now.Before(w.link.shunned) {
			return 0
		}
		return 1
	})
	if w == nil {
		return nil
	}
	return c.take(w, specs, maxOffer, sandbox.ResourcesOf(w.info.Capacity))
}

// take makes an offer of the first spec, and of as many more as fit within a limit.
func (c *cell) take(w *worker, specs []*sandbox.Spec, limit int64, room sandbox.Resources) *Offer {
	offer := &Offer{Specs: 1, cell: c, worker: w, link: w.link, shape: sandbox.Shape(specs[0])}
	for _, spec := range specs[1:min(int64(len(specs)), max(limit, 1), maxOffer)] {
		more := offer.shape.Plus(sandbox.Shape(spec))
		if !room.Fits(more) || !suits(w.info, spec) {
			break
		}
		offer.Specs, offer.shape = offer.Specs+1, more
	}
	w.link.offers++
	w.link.offered = w.link.offered.Plus(offer.shape)
	return offer
}

// Conn is the connection to the offer's worker.
func (o *Offer) Conn() *grpc.ClientConn { return o.link.conn }

// Slow keeps other calls away from the worker for a while, unless it answers.
func (o *Offer) Slow() {
	o.cell.mu.Lock()
	defer o.cell.mu.Unlock()
	o.link.shunned = time.Now().Add(shunFor)
}

// Answered ends the offer, with the worker's reply or with nil if there was none.
func (o *Offer) Answered(resp *nodev1.PlaceResponse) {
	o.cell.mu.Lock()
	defer o.cell.mu.Unlock()
	l, now := o.link, time.Now()
	l.offers, l.offered = l.offers-1, l.offered.Minus(o.shape)
	if resp != nil {
		l.free, l.repliedAt = sandbox.ResourcesOf(resp.Free), now
	}
	if resp == nil || resp.Behind != nodev1.PlaceResponse_NOTHING {
		l.shunned = now.Add(shunFor)
	} else {
		l.shunned = time.Time{}
		o.cell.view.share.learn(resp.Placements)
	}
	l.closeIfDone()
}
