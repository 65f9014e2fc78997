package claim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// This file is how a witness learns what became of the sandboxes that it holds: soon, in case their
// worker died before it published them, and again after the retention, to free their keys.

type audits struct {
	fresh   []sandbox.Key // not yet known to be published
	aging   []agingKeys
	expired []sandbox.Key // to be dropped in the next epoch
	// When a new epoch may next be asked for, so that one serves many keys.
	nextEpochAt time.Time
	retention   time.Duration
}

type agingKeys struct {
	due  time.Time
	keys []sandbox.Key
}

func auditsOf(held map[sandbox.Key]entry) audits {
	keys := slices.AppendSeq(make([]sandbox.Key, 0, len(held)), maps.Keys(held))
	slices.SortFunc(keys, func(a, b sandbox.Key) int { return bytes.Compare(a[:], b[:]) })
	return audits{fresh: keys}
}

// An Audit is some bindings to ask their cells about.
type Audit struct {
	Bindings []*nodev1.Binding
	aged     bool
}

// Due takes the keys that are due for an audit, and returns them a chunk at a time. Each chunk must
// be given back to Audited.
func (w *Witness) Due(now time.Time) (next func() *Audit) {
	w.mu.Lock()
	defer w.mu.Unlock()
	fresh := w.audits.fresh
	var aged []sandbox.Key
	w.audits.fresh = nil
	w.audits.aging = slices.DeleteFunc(w.audits.aging, func(a agingKeys) bool {
		if now.Before(a.due) {
			return false
		}
		aged = append(aged, a.keys...)
		return true
	})

	return func() *Audit {
		audit, keys := &Audit{}, &fresh
		if len(fresh) == 0 {
			audit.aged, keys = true, &aged
		}
		n := min(len(*keys), chunkKeys)
		if n == 0 {
			return nil
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, key := range (*keys)[:n] {
			if e, ok := w.held[key]; ok && e.expiredIn == 0 {
				audit.Bindings = append(audit.Bindings, e.binding(key))
			}
		}
		*keys = (*keys)[n:]
		return audit
	}
}

// Audited takes the fate of each binding. One that is still pending or orphaned is asked about again.
func (w *Witness) Audited(audit *Audit, fates []nodev1.AuditResponse_Fate, retention time.Duration, now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	a := &w.audits
	a.retention = max(a.retention, retention)
	later := agingKeys{due: now.Add(retention)}
	if audit.aged {
		later.due = now.Add(retention / 4)
	}
	for i, b := range audit.Bindings {
		key := sandbox.KeyFrom(b.Key)
		switch e := w.held[key]; {
		case e.id != sandbox.IDOf(b.Id): // replaced meanwhile, and so listed again
		case fates[i] == nodev1.AuditResponse_EXPIRED && audit.aged:
			e.expiredIn = w.seen
			w.held[key] = e
			a.expired = append(a.expired, key)
		case fates[i] == nodev1.AuditResponse_EXPIRED || fates[i] == nodev1.AuditResponse_KEPT:
			later.keys = append(later.keys, key)
		default:
			a.fresh = append(a.fresh, key)
		}
	}
	if len(later.keys) > 0 {
		a.aging = append(a.aging, later)
	}
	if a.nextEpochAt.IsZero() && len(a.expired) > 0 {
		a.nextEpochAt = now.Add(a.retention / 4)
	}
}

// WantsEpoch reports whether expired keys have waited long enough for a new epoch to drop them.
func (w *Witness) WantsEpoch(now time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.audits.nextEpochAt.IsZero() && now.After(w.audits.nextEpochAt)
}

// dropExpired frees the entries that a new epoch has already hidden.
func (w *Witness) dropExpired() {
	w.mu.Lock()
	expired, due := w.audits.expired, w.audits.nextEpochAt
	w.audits.expired, w.audits.nextEpochAt = nil, time.Time{}
	w.mu.Unlock()

	for chunk := range slices.Chunk(expired, chunkKeys) {
		w.mu.Lock()
		for _, key := range chunk {
			if e := w.held[key]; w.gone(e) {
				delete(w.held, key)
			} else if e.expiredIn != 0 { // marked in this very epoch, so it needs one more
				w.audits.expired, w.audits.nextEpochAt = append(w.audits.expired, key), due
			}
		}
		w.mu.Unlock()
	}
}
