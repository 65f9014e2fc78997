package placement

import (
	"cmp"
	"math/bits"
	"slices"
)

// arcHead is how many workers at an arc's start are in an order of its own. In the ring's order, a worker after a wide gap
// would be first for several times its share of images, and would always share them with the same neighbour.
const arcHead = 32

// An arc is the order in which an image's creates go to workers.
type arc struct {
	ring  []ringPlace
	start int
	// head has a hash of each of the first workers, in order, so it changes little when one comes or goes.
	// The remainder by arcHead is the worker's offset from start.
	head []uint64
}

func (v *View) arcAt(point uint64) arc {
	a := arc{ring: v.ring, head: make([]uint64, min(arcHead, len(v.ring)))}
	a.start, _ = slices.BinarySearchFunc(v.ring, point, func(p ringPlace, point uint64) int { return cmp.Compare(p.point, point) })
	for i := range a.head {
		high, low := bits.Mul64(a.ring[(a.start+i)%len(a.ring)].point^point, 0x9e3779b97f4a7c15)
		a.head[i] = (high^low)/arcHead*arcHead + uint64(i)
	}
	slices.Sort(a.head)
	return a
}

func (a arc) at(distance int) ringPlace {
	if distance < len(a.head) {
		distance = int(a.head[distance] % arcHead)
	}
	return a.ring[(a.start+distance)%len(a.ring)]
}

// distance is the inverse of at.
func (a arc) distance(w *worker) int {
	offset := (w.ringIndex - a.start + len(a.ring)) % len(a.ring)
	if offset < len(a.head) {
		return slices.IndexFunc(a.head, func(hash uint64) bool { return int(hash%arcHead) == offset })
	}
	return offset
}
