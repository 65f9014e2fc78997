// Package witness is one worker's map of keys: how it votes, catches up and frees what has expired.
// It does no network I/O and reads no clock. Package claim describes the protocol.
package witness

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sync"
	"time"
	"unique"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/wal"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// chunkKeys is how much of a map is handled at a time, between votes, and passedKeys how much is passed over.
	chunkKeys, passedKeys = 2048, 32 << 10
	// deafAfter is how long a witness votes without hearing from its ledger. The ledger relies on
	// this when it gives up on a map.
	deafAfter = time.Minute
)

// An entry is a binding as a witness holds it.
type entry struct {
	id       sandbox.ID
	specHash uint64
	seal     uint64
	names    unique.Handle[names]
	term     uint32 // the latest in which it was voted for
	// The number of the expiry that it is part of, once its sandbox has expired.
	expiry uint32
	// Its sandbox has not expired before this time, in Witness.seconds.
	sureUntil uint32
}

type names struct{ run, worker string }

func entryOf(b *nodev1.Binding, term uint32) entry {
	return entry{id: sandbox.IDOf(b.Id), specHash: b.SpecHash, seal: b.Seal, names: unique.Make(names{b.Run, b.Worker}), term: term}
}

func (e entry) binding(key sandbox.Key) *nodev1.Binding {
	n := e.names.Value()
	return &nodev1.Binding{Key: key[:], Id: e.id.Proto(), SpecHash: e.specHash, Seal: e.seal, Run: n.run, Worker: n.worker, Term: e.term, Expired: e.expiry != 0}
}

// A Witness is one worker's map of keys, and the log that makes it durable. Every worker has one,
// which stays empty unless it is seated. It is safe for concurrent use.
type Witness struct {
	name string
	boot uint64
	log  *wal.Log
	// opened is where the log ended when this run found it.
	opened    wal.Pos
	watermark watermark

	mu   sync.Mutex
	held map[sandbox.Key]entry
	// life is the cell's, in which seen and term count. It is zero until the witness has heard from its ledger.
	life uint64
	// mapLife is the life that held and stamp belong to. In any other, the witness has no map.
	mapLife uint64
	// seen is the latest epoch that the witness has heard from its ledger, and it votes in no earlier one. Only the ledger
	// can raise it. Otherwise one faulty worker could keep the witness from ever voting again.
	seen uint32
	// term is the latest that its ledger has told it of.
	term uint32
	// stamp is the epoch in which held last settled; it has every fast winner up to then.
	stamp uint32
	// live is false while held is as it was read from a disk, which may be an old one.
	live                  bool
	heardAt, firstHeardAt time.Time
	// retention is zero until an audit has told it.
	retention time.Duration
	// published has the keys of published sandboxes. The witness answers from it while it cannot find the base map.
	published      map[sandbox.Key]entry
	publishedUntil time.Time

	logged int // bindings in the log, including those since dropped
	audits audits
}

// Open reads the map that an earlier run left in dir. The boot names this run of the process.
func Open(fs wal.FS, dir, name string, boot uint64) (*Witness, error) {
	w := &Witness{name: name, boot: boot, held: map[sandbox.Key]entry{}}
	intact := true
	log, err := wal.Open(fs, dir, func(record []byte) {
		var chunk nodev1.CopyChunk
		intact = chunk.UnmarshalVT(record) == nil && intact
		if chunk.Life != w.mapLife {
			w.mapLife, w.stamp = chunk.Life, 0
			clear(w.held)
		}
		for _, b := range chunk.Bindings {
			if b.Id == nil { // it was dropped
				delete(w.held, sandbox.KeyFrom(b.Key))
			} else {
				w.held[sandbox.KeyFrom(b.Key)] = entryOf(b, b.Term)
			}
		}
		w.stamp = max(w.stamp, chunk.Stamp)
	})
	if err != nil {
		return nil, err
	}
	w.log = log
	_, w.opened = w.Written()
	if !intact || log.Damaged() {
		w.stamp = 0 // a map with holes in it is no map
	}
	return w, nil
}

// Boot names the run of the process that the witness belongs to.
func (w *Witness) Boot() uint64 { return w.boot }

// Holds reports whether a seat is this witness's. Another worker can join with its boot, but not with its name.
func (w *Witness) Holds(seat *nodev1.Seat) bool { return seat.Boot == w.boot && seat.Name == w.name }

// Close closes the log.
func (w *Witness) Close() error {
	w.watermark.close()
	return w.log.Close()
}

// Sync makes every vote so far durable. No reply may be sent before it returns nil.
func (w *Witness) Sync() error {
	if err := w.log.Sync(); err != nil {
		return err
	}
	w.mu.Lock()
	votes := w.live
	w.mu.Unlock()
	if !votes {
		return nil
	}
	durable, _ := w.Written()
	return w.watermark.raise(w.boot, durable)
}

// Written returns the end of what is durable in the witness's log, and the end of what has been appended.
func (w *Witness) Written() (durable, end wal.Pos) {
	_, durable, end = w.log.Bounds()
	return durable, end
}

// Hear takes the panel from a ledger's acknowledgement.
func (w *Witness) Hear(panel *nodev1.Panel, now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if panel.Life != w.life {
		w.life, w.seen, w.term, w.published = panel.Life, 0, 0, nil
	}
	if w.firstHeardAt.IsZero() {
		w.firstHeardAt = now
	}
	w.seen, w.term, w.heardAt = max(w.seen, panel.Epoch), max(w.term, panel.Term), now
}

// Claim votes: it holds each candidate whose key is free, and says what it holds.
func (w *Witness) Claim(req *nodev1.ClaimRequest, now time.Time) *nodev1.ClaimResponse {
	w.mu.Lock()
	defer w.mu.Unlock()
	resp := &nodev1.ClaimResponse{}
	if req.Boot != w.boot || req.Life != w.life || req.Epoch < w.seen || req.Term+1 < w.term || now.Sub(w.heardAt) > deafAfter {
		return resp
	}
	from := w.held
	switch {
	case w.has(req.Base):
		resp.Standing = nodev1.ClaimResponse_VOTES
	case w.published != nil && now.Before(w.publishedUntil):
		resp.Standing, from = nodev1.ClaimResponse_PUBLISHED_ONLY, w.published
	default:
		return resp
	}

	var taken []*nodev1.Binding
	resp.Held = make([]*nodev1.Binding, len(req.Claims))
	for i, claim := range req.Claims {
		key := sandbox.KeyFrom(claim.Key)
		if e, ok := from[key]; ok {
			if e.term < req.Term && e.expiry == 0 && resp.Standing == nodev1.ClaimResponse_VOTES {
				e.term = req.Term // Merge goes by this
				w.held[key], taken = e, append(taken, e.binding(key))
			}
			resp.Held[i] = e.binding(key)
			resp.Held[i].Doubtful = w.seconds(now) >= e.sureUntil
			continue
		}
		resp.Held[i] = &nodev1.Binding{}
		if claim.Id != nil && resp.Standing == nodev1.ClaimResponse_VOTES {
			taken = append(taken, w.hold(key, claim, req.Term, w.sureOfNew(claim, now)))
			resp.Held[i].Id = claim.Id // the claimant knows the rest
		}
	}
	w.append(taken, 0)
	return resp
}

// has reports whether the map in memory has every fast winner of the base epoch.
func (w *Witness) has(base uint32) bool { return w.live && w.stampIn(w.life) >= base }

// stampIn returns the epoch of a life in which the map last settled, or zero.
func (w *Witness) stampIn(life uint64) uint32 {
	if life != w.mapLife {
		return 0
	}
	return w.stamp
}

// sureOfNew returns until when a candidate that is being voted for cannot have expired, nor have lost and then won.
func (w *Witness) sureOfNew(claim *nodev1.Binding, now time.Time) uint32 {
	if claim.Doubtful { // it is not new, but one that the relay held
		return 0
	}
	// It may have lost to a sandbox that is about to expire, so it is in doubt before that one's key can be freed.
	return w.seconds(now.Add(min(cmp.Or(w.retention, timing.DecideWithin), timing.DecideWithin)))
}

func (w *Witness) hold(key sandbox.Key, b *nodev1.Binding, term, sureUntil uint32) *nodev1.Binding {
	e := entryOf(b, term)
	e.sureUntil = sureUntil
	w.held[key] = e
	w.audits.fresh = append(w.audits.fresh, key)
	return e.binding(key)
}

func (w *Witness) append(bindings []*nodev1.Binding, stamp uint32) {
	if len(bindings) > 0 || stamp != 0 {
		record, _ := (&nodev1.CopyChunk{Bindings: bindings, Stamp: stamp, Life: w.mapLife}).MarshalVT() // it cannot fail
		w.log.Append(record)
		w.logged += len(bindings)
	}
}

// Copy yields first a chunk that says what kind of map the witness has, and then, if that map is recent
// enough, its bindings. It yields nothing until it has heard of the request's life and epoch. That
// seals it against earlier epochs, so no fast winner can be missing from what it yields.
func (w *Witness) Copy(req *nodev1.CopyRequest) iter.Seq[*nodev1.CopyChunk] {
	return func(yield func(*nodev1.CopyChunk) bool) {
		w.mu.Lock()
		if req.Life != w.life || req.Epoch > w.seen {
			w.mu.Unlock()
			return
		}
		header, held := &nodev1.CopyChunk{Stamp: w.stampIn(req.Life), Live: w.live, Name: w.name, Written: int64(w.opened)}, w.held
		header.WholeOfBoot = w.watermark.wholeOfBoot
		w.mu.Unlock()
		if yield(header) && header.Stamp >= req.Base {
			w.walk(held, req.Only, func([]*nodev1.Binding) {}, func(chunk []*nodev1.Binding) bool {
				return yield(&nodev1.CopyChunk{Bindings: chunk})
			})
		}
	}
}

// walk goes through the keys of a map that must stay bound, and are in only if that is set, letting votes in between. Each chunk goes to locked
// while it is still current, and then to unlocked, which returns whether to go on.
func (w *Witness) walk(held map[sandbox.Key]entry, only *nodev1.KeyShare, locked func([]*nodev1.Binding), unlocked func([]*nodev1.Binding) bool) bool {
	var chunk []*nodev1.Binding
	flush := func() bool {
		// Sorted, so that a simulation replays exactly.
		slices.SortFunc(chunk, func(a, b *nodev1.Binding) int { return bytes.Compare(a.Key, b.Key) })
		locked(chunk)
		w.mu.Unlock()
		defer w.mu.Lock()
		return unlocked(chunk)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	passed := 0
	for key, e := range held {
		if only != nil && !only.Has(key[:]) {
			passed++
		} else if !w.audits.mayFree(e.expiry) {
			chunk = append(chunk, e.binding(key))
		}
		if len(chunk) == chunkKeys || passed == passedKeys {
			if !flush() {
				return false
			}
			chunk, passed = nil, 0
		}
	}
	return flush()
}
