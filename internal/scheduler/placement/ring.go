package placement

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// Workers do not say which images they have. Instead, every scheduler sends an image's creates to the same
// workers, by consistent hashing with bounded loads: all workers stand on a ring, and an image's arc begins
// at its point, which a few images of one base share. The nearer a worker is to the start, the likelier it is to have the image.
//
// An arc is as long as it needs to be for some of its workers to have plenty of room. So it reaches new
// workers, and has them fetch the image, while those that have it can still take its creates.
// journal/image-placement.md has the options that lost.

const (
	// minArc is how many workers with plenty of room an arc has at least. Plenty is half of the cell's mean.
	minArc = 2
	// shortArc is how much of an arc is looked at in full. The rest is sampled, ever more thinly.
	shortArc = 16
	// leanToRoom is a power of a worker's room, by which its odds are multiplied. A launch ends with its busiest worker.
	leanToRoom = 7
	// An arc's surplus is how many workers beyond minArc this scheduler wants on it. A refusal shows that other schedulers
	// are filling the arc too, and doubles the surplus. It halves again in surplusHalfLife.
	surplusHalfLife = 5 * time.Second
	// maxSurplus is more than any fleet, and maxSurpluses bounds the images that have one.
	maxSurplus, maxSurpluses = 1 << 16, 4096
)

type ringPlace struct {
	point  uint64
	worker *worker
	cell   *cell
}

func pointOf(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// buildRing is put off until an image is asked for.
func (v *View) buildRing() {
	for _, c := range v.cells {
		for _, w := range c.workers {
			if w.point == 0 {
				w.point = pointOf(w.name)
			}
			v.ring = append(v.ring, ringPlace{w.point, w, c})
		}
	}
	slices.SortFunc(v.ring, func(a, b ringPlace) int { return cmp.Compare(a.point, b.point) })
	for i, place := range v.ring {
		place.worker.ringIndex = i
	}
}

// meanRoom is worked out once for each digest.
func (c *cell) meanRoom() sandbox.Resources {
	if c.meanFor != c.digest {
		var sum sandbox.Resources
		for _, w := range c.workers {
			sum = sum.Plus(c.published(w))
		}
		n := int64(len(c.workers))
		c.meanFor, c.mean = c.digest, sandbox.Resources{Slots: sum.Slots / n, CPUMillis: sum.CPUMillis / n, MemoryMiB: sum.MemoryMiB / n}
	}
	return c.mean
}

// isHeldUpByHost is true of a worker whose starts are behind although it is not much busier than most. The others of its host are
// as late, and fetching an image would make them later.
func (c *cell) isHeldUpByHost(now time.Time, w *worker, shape sandbox.Resources) bool {
	inView := w.index < len(c.workers) && c.workers[w.index] == w
	return now.Sub(w.lateAt) < distrustFor && inView && c.room(w).Fits(shape) && 4*c.published(w).Holds(shape) >= max(3*c.meanRoom().Holds(shape), 1)
}

type surplus struct {
	workers float64
	at      time.Time
}

func (s surplus) now(now time.Time) float64 {
	return s.workers * math.Exp2(-float64(now.Sub(s.at))/float64(surplusHalfLife))
}

// widenArc doubles the surplus that a refused offer was made with, so offers that were out together count once.
func (v *View) widenArc(now time.Time, o *Offer) {
	if v.surpluses == nil || len(v.surpluses) >= maxSurpluses {
		v.surpluses = map[string]surplus{}
	}
	name := arcName(o.Specs[0])
	v.surpluses[name] = surplus{max(v.surpluses[name].now(now), min(2*o.surplus+1, maxSurplus)), now}
}

// fetchers are the workers that a search has found to be still fetching an image.
type fetchers struct {
	workers []*worker
	nearest int // the least of their distances along its arc
}

// Fetching keeps the search for an offer's image to the workers before that one, which are likelier to have it.
// Otherwise one create would set the whole arc fetching.
func (s *Search) Fetching(o *Offer) {
	if o.fetching {
		return
	}
	image := o.Specs[0].Image
	found, ok := s.fetchers[image]
	if !ok {
		found.nearest = o.distance
	}
	if s.fetchers == nil {
		s.fetchers = map[string]fetchers{}
	}
	o.fetching, s.fetchers[image] = true, fetchers{append(found.workers, o.worker), min(found.nearest, o.distance)}
}

// offerOnArc returns nil if no worker of the first spec's arc seems to have room. It also says whether a host is holding one up.
func (s *Search) offerOnArc(now time.Time, specs []*sandbox.Spec, lastResort bool) (_ *Offer, heldUp bool) {
	v, spec, shape := s.view, specs[0], sandbox.Shape(specs[0])
	if v.ring == nil {
		v.buildRing()
	}
	for _, c := range v.cells {
		c.keepRoom()
	}
	point := sandbox.PinnedImage(spec).GetPoint()
	if point == 0 {
		point = pointOf(arcName(spec))
	}
	arc, limit := v.arcAt(point), len(v.ring)
	fetching, narrowed := s.fetchers[spec.Image]
	if narrowed {
		limit = min(limit, max(fetching.nearest, minArc))
	}
	var lateHosts []*host
	// own is how long the arc would be if no host were late. It goes further only to reach other hosts.
	own := len(v.ring)
	isBarred := func(w *worker) bool { return slices.Contains(lateHosts, w.host) && arc.distance(w) >= own }
	weigh := func(c *cell, w *worker) float64 {
		if slices.Contains(fetching.workers, w) || isBarred(w) || spec.Image == "" && now.Sub(c.heardAt) >= SilentAfter {
			return 0
		}
		return s.weigh(now, c, w, spec, lastResort)
	}

	// Walk the arc, and draw from it by weight. Further on, one worker stands for a stretch of them.
	var drawn ringPlace
	var total float64
	surplus, length := v.surpluses[arcName(spec)].now(now), 0
	for wanted, forHosts := minArc+int(surplus), 0; length < limit && wanted > 0; {
		stretch := min(1+length/shortArc, limit-length)
		place := arc.at(length + v.random.IntN(stretch))
		w, c := place.worker, place.cell
		weight := weigh(c, w) * float64(stretch)
		if surplus < 1 { // so other schedulers are not known to be filling the same workers
			weight *= math.Pow(float64(c.room(w).Holds(shape)), leanToRoom)
		}
		switch {
		case weight > 0 && 2*c.room(w).Holds(shape) >= c.meanRoom().Holds(shape):
			wanted -= stretch
		case !w.suits(spec) || isBarred(w):
		case c.isHeldUpByHost(now, w, shape):
			wanted, forHosts, lateHosts = wanted+stretch, forHosts+2*stretch, append(lateHosts, w.host)
		default: // so the arc of an image that fills its workers doubles each time
			wanted += stretch
		}
		length, total = length+stretch, total+weight
		if wanted <= forHosts {
			own = min(own, length)
		}
		if v.random.Float64()*total < weight {
			drawn = place
		}
	}
	if drawn.worker == nil && length > shortArc { // the walk may have stepped over the last room
		for i := 0; i < length && drawn.worker == nil; i++ {
			if place := arc.at(i); weigh(place.cell, place.worker) > 0 {
				drawn = place
			}
		}
	}
	if drawn.worker == nil {
		return nil, len(lateHosts) > 0
	}

	// A long arc has workers that this scheduler is connected to, in the keys' home cell. They save dials.
	w, c, home := drawn.worker, drawn.cell, v.cells[s.home]
	if length > shortArc && (w.link == nil || c != home) {
		near := v.draw(home.pool, func(w *worker) float64 {
			if arc.distance(w) >= length {
				return 0
			}
			return weigh(home, w)
		})
		if near != nil && dialGain*weigh(home, near) >= weigh(c, w) {
			w, c = near, home
		}
	}
	c.connect(w)
	offer := c.take(w, specs, c.room(w), v.sure(c.room(w), shape))
	offer.LastResort, offer.distance, offer.surplus = lastResort, arc.distance(w), surplus
	return offer, false
}

// nextOnArc is next, for a spec that has an image.
func (s *Search) nextOnArc(now time.Time, specs []*sandbox.Spec) *Offer {
	var offer *Offer
	var heldUp bool
	for _, lastResort := range [...]bool{false, true} {
		if offer, heldUp = s.offerOnArc(now, specs, lastResort); offer != nil {
			return offer
		}
	}
	if _, narrowed := s.fetchers[specs[0].Image]; narrowed || heldUp {
		return nil
	}
	return s.view.cells[s.home].probe(now, s, specs)
}
