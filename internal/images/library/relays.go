package library

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/images"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Workers that fetch a layer at the same time read through each other: see images.NextRelay. Each is told of one worker for every
// hexadecimal digit in which their IDs can first differ, as in Pastry. So each hop settles a digit, and one worker reads each part.
const (
	digitBits = 4
	// With fewer than minRelays, a hop costs more than it spares a collector's link.
	minRelays, maxRelays = 4, 32 << 10
	// A worker that is fetching says so every few seconds.
	relaysFor = 20 * time.Second
)

type relay struct {
	id      uint64
	worker  *nodev1.Peer
	heardAt time.Time
}

// relays are the workers that have lately been fetching a layer.
type relays struct {
	byID     []relay
	prunedAt time.Time
}

func (r *relays) search(id uint64) (int, bool) {
	return slices.BinarySearchFunc(r.byID, id, func(r relay, id uint64) int { return cmp.Compare(r.id, id) })
}

// hear notes a worker, and returns those that it may read through.
func (r *relays) hear(worker *nodev1.Peer, now time.Time) (others []*nodev1.Peer) {
	if now.Sub(r.prunedAt) > relaysFor/4 {
		r.byID, r.prunedAt = slices.DeleteFunc(r.byID, func(r relay) bool { return now.Sub(r.heardAt) > relaysFor }), now
	}
	id := images.RelayID(worker)
	if i, found := r.search(id); found {
		r.byID[i] = relay{id, worker, now}
	} else if len(r.byID) < maxRelays {
		r.byID = slices.Insert(r.byID, i, relay{id, worker, now})
	}
	if len(r.byID) < minRelays {
		return nil
	}
	for shift, alike := 64-digitBits, len(r.byID); alike > 1 && shift >= 0; shift -= digitBits {
		for digit := range uint64(1 << digitBits) {
			lowest := (id>>shift&^(1<<digitBits-1) | digit) << shift
			first, _ := r.search(lowest)
			end, isLast := r.search(lowest | (1<<shift - 1))
			if isLast {
				end++
			}
			if lowest>>shift == id>>shift {
				alike = end - first
			} else if first < end {
				// The choice is steady, which bounds a worker's connections, and differs between workers, which spreads the load.
				others = append(others, r.byID[first+rand.New(rand.NewPCG(id, lowest)).IntN(end-first)].worker)
			}
		}
	}
	return others
}
