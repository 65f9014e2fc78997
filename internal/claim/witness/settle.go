package witness

import (
	"errors"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// This file is how a witness catches up with a new epoch. Its methods are called one at a time.

// ErrOvertaken means that a later epoch began before the witness had settled.
var ErrOvertaken = errors.New("a later epoch has begun")

// A Merge gathers the map of a panel's base epoch. One live witness is enough. Failing that it takes
// two disks, since any one may be old. Unless one is proved to have every vote it takes every source's, since a disk that was
// copied after its witness's last publish looks just like the original.
type Merge struct {
	panel     *nodev1.Panel
	held      map[sandbox.Key]entry
	published map[sandbox.Key]entry
	disputed  map[sandbox.ID]bool // held by one copy, for a key that another gives to another
	expiring  []sandbox.Key       // of the published sandboxes that may have expired
	live      bool
	// whole is set if a disk has every vote of one of the base's witnesses.
	whole bool
	// resettled is set if a disk has settled in a later epoch, for which its witness had the whole map.
	resettled bool
	// The names of those that have answered, of those whose disks are useful, and of those whose disks are not known to be old.
	answered, disks, current map[string]bool
}

// NewMerge starts with nothing.
func NewMerge(panel *nodev1.Panel) *Merge {
	return &Merge{
		panel: panel, held: map[sandbox.Key]entry{}, published: map[sandbox.Key]entry{}, disputed: map[sandbox.ID]bool{},
		answered: map[string]bool{}, disks: map[string]bool{}, current: map[string]bool{},
	}
}

// Sources lists whom to ask, once each.
func (m *Merge) Sources() (sources []*nodev1.Seat) {
	for _, seat := range slices.Concat(m.panel.Seats, m.panel.Sources) {
		if !slices.ContainsFunc(sources, func(s *nodev1.Seat) bool { return s.Name == seat.Name }) {
			sources = append(sources, seat)
		}
	}
	return sources
}

// Request returns what to ask of each source.
func (m *Merge) Request() *nodev1.CopyRequest {
	return &nodev1.CopyRequest{Life: m.panel.Life, Epoch: m.panel.Epoch, Base: m.panel.Base}
}

// Useful reports whether the copy that begins with this chunk is recent enough.
func (m *Merge) Useful(header *nodev1.CopyChunk) bool { return header.Stamp >= m.panel.Base }

// Add takes bindings from a useful copy. Where two copies differ, the key has expired and been used
// again since one of them, or else it has no fast winner and either will do.
func (m *Merge) Add(bindings []*nodev1.Binding) {
	for _, b := range bindings {
		key := sandbox.KeyFrom(b.Key)
		e, ok := m.held[key]
		if ok && e.id != sandbox.IDOf(b.Id) {
			m.disputed[e.id], m.disputed[sandbox.IDOf(b.Id)] = true, true
		}
		if !ok || b.Term > e.term {
			e = entryOf(b, b.Term)
			if b.Expired {
				e.expiry = copiedExpiry
			}
			m.held[key] = e
		}
	}
}

// AddPublished takes the bindings of published sandboxes, after every copy. They win, since a copy may be old or hold a loser.
//
// But a repair can bring back a sandbox that had expired, and whose key has been used again. The copies tell which is the later.
func (m *Merge) AddPublished(bindings []*nodev1.Binding) {
	for _, b := range bindings {
		key, id := sandbox.KeyFrom(b.Key), sandbox.IDOf(b.Id)
		held, isHeld := m.held[key]
		other, hasOther := m.published[key]
		switch {
		case b.MayHaveExpired && isHeld && held.id != id && !m.disputed[id]: // no copy has it
		case !hasOther || held.id == id || held.id != other.id && !b.MayHaveExpired:
			m.published[key] = entryOf(b, 0)
			if b.MayHaveExpired {
				m.expiring = append(m.expiring, key)
			}
		}
	}
}

// merged lays the published bindings over the copies.
func (m *Merge) merged() map[sandbox.Key]entry {
	if len(m.held) == 0 {
		return m.published
	}
	for key, e := range m.published {
		if m.held[key].id != e.id {
			m.held[key] = e
		}
	}
	if m.panel.Inherits() {
		for key, e := range m.held {
			e.term = 0 // it counted in another life
			m.held[key] = e
		}
	}
	return m.held
}

// FromDisks reports whether the map was read only from disks, all of which may be old.
func (m *Merge) FromDisks() bool { return !m.live && !m.whole && len(m.panel.Sources) > 0 }

// Finish says that a source's copy has arrived whole, or is of no use.
func (m *Merge) Finish(header *nodev1.CopyChunk) {
	m.answered[header.Name] = true
	if !m.Useful(header) {
		return
	}
	m.live, m.disks[header.Name] = m.live || header.Live, true
	m.whole = m.whole || slices.ContainsFunc(m.panel.Sources, func(s *nodev1.Seat) bool {
		return s.Name == header.Name && s.Boot == header.WholeOfBoot && s.Boot != 0
	})
	old := slices.ContainsFunc(m.panel.Sources, func(s *nodev1.Seat) bool { return s.Name == header.Name && header.Written < s.Written })
	m.resettled = m.resettled || header.Stamp > m.panel.Base
	if !old || header.Stamp > m.panel.Base { // it may have settled on another disk
		m.current[header.Name] = true
	}
}

func (m *Merge) allAnswered() bool {
	return !slices.ContainsFunc(m.panel.Sources, func(s *nodev1.Seat) bool { return !m.answered[s.Name] })
}

// Complete reports whether it has enough to go on with.
func (m *Merge) Complete() bool {
	return m.live || len(m.disks) >= min(2, len(m.panel.Sources)) && (m.whole || m.resettled || m.allAnswered())
}

// WorthWaiting reports whether every disk is known to be old, so that a worker which has yet to publish may know of a key that they lack.
func (m *Merge) WorthWaiting() bool { return m.FromDisks() && len(m.current) == 0 }

// Has reports whether the witness needs no Merge in order to settle in this panel.
func (w *Witness) Has(panel *nodev1.Panel) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.live && w.stampIn(panel.Life) >= panel.Base
}

// Needed reports whether some newcomer may yet want this witness's map.
func (w *Witness) Needed(panel *nodev1.Panel) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.needed(panel)
}

func (w *Witness) needed(panel *nodev1.Panel) bool {
	return w.stampIn(panel.Life) >= panel.Base || panel.Inherits() && len(w.held) > 0
}

// HasMap reports whether the witness holds any key, of whatever life.
func (w *Witness) HasMap() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.held) > 0
}

// AnswerFrom gives a witness that cannot vote the published bindings to answer from meanwhile.
//
// Another seat may be voting, and may free a key and give it anew. So it leaves out those that may have expired, and
// gives the rest only for as long as none can have been freed.
func (w *Witness) AnswerFrom(published *Merge, askedAt time.Time) {
	for _, key := range published.expiring {
		delete(published.published, key)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.published, w.publishedUntil = published.published, askedAt.Add(timing.KeyKept-timing.ClockDrift(timing.KeyKept))
}

// Install replaces the map with a complete Merge. From here on the witness votes.
func (w *Witness) Install(m *Merge) {
	held := m.merged()
	audits := auditsOf(held)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.held, w.audits, w.published = held, audits, nil
	w.mapLife, w.stamp, w.live = m.panel.Life, m.panel.Base, true
	w.logged = unwritten
}

// unwritten stands for the length of a log that does not have the map at all.
const unwritten = -1 << 62

// Settle lays the ledger's logged winners, read after the epoch began, over the map, and makes it
// durable. Once it returns nil the witness can be counted on for the epoch's fast path.
func (w *Witness) Settle(epoch uint32, logged []*nodev1.Binding) error {
	for chunk := range slices.Chunk(logged, chunkKeys) {
		if err := w.overlay(epoch, chunk); err != nil {
			return err
		}
	}
	if w.needsRewrite() {
		return w.rewrite(epoch)
	}
	return w.stampWith(epoch)
}

// Compact makes the log durable, and takes dropped keys off the disk once they are half of what is there. It is for a
// witness that has settled in this epoch.
func (w *Witness) Compact(epoch uint32) error {
	if w.needsRewrite() {
		return w.rewrite(epoch)
	}
	return w.log.Sync()
}

func (w *Witness) needsRewrite() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.logged < 0 || w.logged > 2*len(w.held)+chunkKeys
}

func (w *Witness) overlay(epoch uint32, logged []*nodev1.Binding) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.seen != epoch {
		return ErrOvertaken
	}
	var changed []*nodev1.Binding
	for _, b := range logged {
		key := sandbox.KeyFrom(b.Key)
		if w.held[key].id != sandbox.IDOf(b.Id) {
			changed = append(changed, w.hold(key, b, w.term, 0))
		}
	}
	w.append(changed, 0)
	return nil
}

func (w *Witness) stampWith(epoch uint32) error {
	w.mu.Lock()
	w.append(nil, epoch)
	w.stamp = epoch
	w.mu.Unlock()
	return w.Sync()
}

// rewrite starts the log again with the whole map. The old files go only once that is durable.
func (w *Witness) rewrite(epoch uint32) (err error) {
	w.mu.Lock()
	start, held := w.log.Rotate(), w.held
	w.mu.Unlock()
	w.walk(held, nil, func(chunk []*nodev1.Binding) { w.append(chunk, 0) }, func([]*nodev1.Binding) bool {
		err = w.log.Sync() // a little at a time, since votes wait for the same disk
		return err == nil
	})
	if err != nil {
		return err
	}
	if err := w.stampWith(epoch); err != nil {
		return err
	}
	w.mu.Lock()
	w.logged = len(w.held)
	w.mu.Unlock()
	return w.log.Trim(start)
}

// Retire frees the map of a witness that is not seated, once nobody can need it.
func (w *Witness) Retire(panel *nodev1.Panel) error {
	w.mu.Lock()
	if w.needed(panel) || w.stamp == 0 && len(w.held) == 0 && w.published == nil {
		w.mu.Unlock()
		return nil
	}
	w.held, w.audits, w.published = map[sandbox.Key]entry{}, audits{}, nil
	w.stamp, w.live = 0, false
	end := w.log.Rotate()
	w.mu.Unlock()
	if err := w.log.Sync(); err != nil {
		return err
	}
	return w.log.Trim(end)
}
