package load

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/payload"
)

// maxRecent bounds the ring, at about 250 MB.
const maxRecent = 1 << 22

// recent is a ring of the sandboxes last accepted, long enough to hold most for their whole life
// and a while after. It has no pointers, so millions cost the garbage collector nothing.
type recent struct {
	mu    sync.Mutex
	ring  []entry
	added int
	lost  map[string]bool // at most maxReadBatch of the IDs that the feeds reported lost
}

type entry struct {
	seq     int32
	idBytes uint8
	id      [payload.MaxKeyBytes]byte
}

func newRecent(w *workload.Workload, shards int) *recent {
	const afterlifeS = 20 // long enough to see a lost sandbox read as lost
	peak, _ := w.PeakPhase()
	size := peak.CreatesPerS / float64(shards) * (2*w.LifetimeS.Mean() + afterlifeS)
	return &recent{lost: map[string]bool{}, ring: make([]entry, int(min(size+1, maxRecent)))}
}

func (r *recent) add(seq int, id string) {
	e := entry{seq: int32(seq)}
	e.idBytes = uint8(copy(e.id[:], id))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ring[r.added%len(r.ring)] = e
	r.added++
}

// draw returns a sandbox, unless there is none yet. It is places in the ring that are hot, so a hot
// sandbox stays hot through all its states, and at any moment the hot ones are of all ages.
func (r *recent) draw(rng *rand.Rand, zipf float64) (seq int, id string, ok bool) {
	const scatter = 1_000_000_007 // a prime, so no two ranks share a place
	place := workload.Zipf(rng, zipf, len(r.ring)) * scatter % len(r.ring)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.added == 0 {
		return 0, "", false
	}
	e := &r.ring[place%r.added]
	return int(e.seq), string(e.id[:e.idBytes]), true
}

// newest needs there to be one.
func (r *recent) newest() (id string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := &r.ring[(r.added-1)%len(r.ring)]
	return string(e.id[:e.idBytes])
}

func (r *recent) noteLost(lists ...[]string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range slices.Concat(lists...) {
		if len(r.lost) < maxReadBatch {
			r.lost[id] = true
		}
	}
}

// eachLost visits those in the ring that were reported lost.
func (r *recent) eachLost(visit func(seq int, id string)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range r.ring[:min(r.added, len(r.ring))] {
		if r.lost[string(e.id[:e.idBytes])] {
			visit(int(e.seq), string(e.id[:e.idBytes]))
		}
	}
}
