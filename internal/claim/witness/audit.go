package witness

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// This file is how a witness learns what became of the sandboxes that it holds: soon, in case their
// worker died before it published them, and again after the retention, to see that they have expired.

const (
	// A live sandbox is audited again so long before the witness would have to doubt it.
	auditAhead = 5 * time.Second
	// maxExpiryLag is about the longest that a ledger keeps a sandbox beyond its retention.
	maxExpiryLag = 30 * time.Second
)

type audits struct {
	fresh []sandbox.Key // not yet known to be published
	aging []agingKeys
	// expiries have the keys that are on their way out, oldest first.
	expiries   []*expiry
	lastExpiry uint32
	// boundUntil has the expiries whose keys may not be freed yet, by number. Until then they are copied like any other key.
	boundUntil map[uint32]time.Time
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
	// KeptFor may be set as the ledgers give it in nodev1.AuditResponse.
	KeptFor []time.Duration
	aged    bool
	began   time.Time
}

// Due takes the keys that are due for an audit, and returns them a chunk at a time. Each chunk must
// be given back to Audited.
func (w *Witness) Due(now time.Time) (next func() *Audit) {
	w.mu.Lock()
	defer w.mu.Unlock()
	fresh := w.audits.fresh
	var aged []sandbox.Key
	w.audits.fresh = nil
	maps.DeleteFunc(w.audits.boundUntil, func(_ uint32, until time.Time) bool { return !now.Before(until) })
	w.audits.aging = slices.DeleteFunc(w.audits.aging, func(a agingKeys) bool {
		if now.Before(a.due) {
			return false
		}
		aged = append(aged, a.keys...)
		return true
	})

	return func() *Audit {
		audit, keys := &Audit{began: now}, &fresh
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
			if e, ok := w.held[key]; ok && (e.expiry == 0 || e.expiry == copiedExpiry) {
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
	w.retention = cmp.Or(retention, w.retention)
	later, expired := map[time.Duration][]sandbox.Key{}, map[time.Duration][]sandbox.Key{}
	for i, b := range audit.Bindings {
		key, keptFor := sandbox.KeyFrom(b.Key), time.Duration(0)
		if audit.KeptFor != nil {
			keptFor = audit.KeptFor[i]
		}
		e := w.held[key]
		switch {
		case e.id != sandbox.IDOf(b.Id): // replaced meanwhile, and so listed again
			continue
		case fates[i] == nodev1.AuditResponse_JUST_EXPIRED:
			expired[keptFor] = append(expired[keptFor], key)
			continue
		case fates[i] == nodev1.AuditResponse_EXPIRED && (audit.aged || keptFor < 0):
			expired[0] = append(expired[0], key)
			continue
		case fates[i] == nodev1.AuditResponse_EXPIRED: // if its ledger has only lost track of it, it may be recent
			wait := max(retention, timing.KeyKept)
			e.sureUntil, later[wait] = 0, append(later[wait], key)
		case fates[i] == nodev1.AuditResponse_KEPT:
			wait := nextAudit(keptFor, retention)
			e.sureUntil, later[wait] = w.seconds(audit.began.Add(keptFor)), append(later[wait], key)
		default:
			a.fresh = append(a.fresh, key)
		}
		if e.expiry == copiedExpiry { // it has only another witness's word
			e.expiry = 0
		}
		w.held[key] = e
	}
	for _, wait := range slices.Sorted(maps.Keys(later)) {
		a.aging = append(a.aging, agingKeys{now.Add(wait), later[wait]})
	}
	for _, boundFor := range slices.Sorted(maps.Keys(expired)) {
		w.beginExpiry(expired[boundFor], boundFor, now)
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

// nextAudit returns how soon to ask again about a sandbox that is kept. It is in whole seconds, so that keys share an audit.
func nextAudit(keptFor, retention time.Duration) time.Duration {
	wait := keptFor + min(retention/4, maxExpiryLag)
	if keptFor >= retention {
		wait = keptFor - min(keptFor/2, auditAhead)
	}
	return wait.Round(time.Second)
}

// seconds counts a time from when the witness first heard from its ledger, rounding down. An entry has no room for more.
func (w *Witness) seconds(t time.Time) uint32 {
	return uint32(max(0, t.Sub(w.firstHeardAt)) / time.Second)
}
