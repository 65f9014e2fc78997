package images

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// One call of ReadLayer asks for at most so much.
const MaxReadBytes, MaxReadRanges = 1 << 20, 64

// The store and collectors' disks keep a layer's file in parts. Each span of parts has its own home among a cell's collectors.
const PartBytes, SpanBytes = 4 << 20, 64 << 20

// CheckRead returns how many bytes a call of ReadLayer asks for, if it is valid.
func CheckRead(req *nodev1.ReadLayerRequest) (bytes int, err error) {
	valid := IsValid(req.Layer) && len(req.Ranges) <= MaxReadRanges
	for _, r := range req.Ranges {
		bytes += int(r.Bytes)
		valid = valid && r.Offset <= MaxDiskBytes && int64(r.Offset)+int64(r.Bytes) <= FileBytes(req.Layer)
	}
	if !valid || bytes > MaxReadBytes {
		return 0, sandbox.BadRequest("a read must be of at most %d bytes, in %d ranges of a layer", MaxReadBytes, MaxReadRanges)
	}
	return bytes, nil
}

// Rank returns the first few collectors for a key, by rendezvous hashing. So nodes agree on them without asking each other.
func Rank(collectors []*nodev1.Peer, key string, few int) []*nodev1.Peer {
	type ranked struct {
		hash uint64
		peer *nodev1.Peer
	}
	all := make([]ranked, len(collectors))
	for i, peer := range collectors {
		all[i] = ranked{xxhash.Sum64String(peer.Address + key), peer}
	}
	slices.SortFunc(all, func(a, b ranked) int { return cmp.Compare(a.hash, b.hash) })
	first := make([]*nodev1.Peer, min(few, len(all)))
	for i := range first {
		first[i] = all[i].peer
	}
	return first
}

// Homes returns the first few of a cell's collectors for the span of a layer that has an offset.
func Homes(collectors []*nodev1.Peer, layer *nodev1.ImageLayer, offset int64, few int) []*nodev1.Peer {
	return Rank(collectors, string(le.AppendUint32(slices.Clip(layer.Sha256), uint32(offset/SpanBytes))), few)
}

// RelayID is a worker's place among those that read through each other.
func RelayID(worker *nodev1.Peer) uint64 { return xxhash.Sum64String(worker.Address) }

// NextRelay returns the relay whose ID is nearest, by exclusive or, to the hash of the part that has an offset. It returns nil if
// none is nearer than self. Every hop gets nearer, so no read waits for itself, whatever each worker knows of the others.
// Each part has its own tree, so all workers send about as much as they receive.
func NextRelay(self *nodev1.Peer, relays []*nodev1.Peer, layer *nodev1.ImageLayer, offset int64) (next *nodev1.Peer) {
	part := xxhash.Sum64(le.AppendUint32(slices.Clip(layer.Sha256), uint32(offset/PartBytes)))
	nearest := RelayID(self) ^ part
	for _, relay := range relays {
		if distance := RelayID(relay) ^ part; distance < nearest {
			next, nearest = relay, distance
		}
	}
	return next
}

// Failures remembers who has failed lately, so that others are tried first. It is ready as it is, and safe for concurrent use.
type Failures struct {
	mu    sync.Mutex
	until map[string]time.Time
}

// Note has an address count as failing for a while.
func (f *Failures) Note(address string, while time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.until == nil {
		f.until = map[string]time.Time{}
	}
	now := time.Now()
	maps.DeleteFunc(f.until, func(_ string, until time.Time) bool { return until.Before(now) })
	f.until[address] = now.Add(while)
}

// Has reports whether an address counts as failing.
func (f *Failures) Has(address string) bool { return f.Compare(address, "") > 0 }

// Compare puts those that are not failing first, and then those that will be for the shortest time.
func (f *Failures) Compare(a, b string) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	return cmp.Compare(max(f.until[a].Sub(now), 0), max(f.until[b].Sub(now), 0))
}
