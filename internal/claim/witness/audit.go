package witness

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// This file is how a witness learns what became of the sandboxes that it holds: soon, in case their
// worker died before it published them, and again after the retention, to see that they have expired.

type audits struct {
	fresh []sandbox.Key // not yet known to be published
	aging []agingKeys
	// expiries have the keys that are on their way out, oldest first.
	expiries   []*expiry
	lastExpiry uint32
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
			if e, ok := w.held[key]; ok && e.expiry == 0 {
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
	expired := &expiry{number: a.lastExpiry + 1}
	// However short the retention, a key outlasts the other candidates of the create that bound it.
	later := agingKeys{due: now.Add(max(retention, timing.DecideWithin))}
	if audit.aged {
		later.due = now.Add(retention / 4)
	}
	for i, b := range audit.Bindings {
		key := sandbox.KeyFrom(b.Key)
		switch e := w.held[key]; {
		case e.id != sandbox.IDOf(b.Id): // replaced meanwhile, and so listed again
		case fates[i] == nodev1.AuditResponse_EXPIRED && audit.aged:
			e.expiry = expired.number
			w.held[key], expired.keys = e, append(expired.keys, key)
		case fates[i] == nodev1.AuditResponse_EXPIRED || fates[i] == nodev1.AuditResponse_KEPT:
			later.keys = append(later.keys, key)
		default:
			a.fresh = append(a.fresh, key)
		}
	}
	if len(later.keys) > 0 {
		a.aging = append(a.aging, later)
	}
	if len(expired.keys) > 0 {
		a.expiries, a.lastExpiry = append(a.expiries, expired), expired.number
	}
}

// AuditAgain makes the keys of one cell's sandboxes due at once.
func (w *Witness) AuditAgain(cell uint32) {
	w.mu.Lock()
	defer w.mu.Unlock()
	a := &w.audits
	for i := range a.aging {
		a.aging[i].keys = slices.DeleteFunc(a.aging[i].keys, func(key sandbox.Key) bool {
			again := w.held[key].id.Cell == cell
			if again {
				a.fresh = append(a.fresh, key)
			}
			return again
		})
	}
}
