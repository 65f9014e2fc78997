package witness

import (
	"math"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// This file is how a witness frees expired keys while the fast path stays open. The ledger's winner
// must always be held by some witness, so a candidate is dropped only once the ledger does not have
// it, and can no longer be given it on this witness's word.

// An expiry is the keys that one audit found to have expired.
type expiry struct {
	number uint32
	keys   []sandbox.Key
	// From this term on the ledger refuses every vote that was cast before the audit. Zero until known.
	safeIn uint32
}

// copiedExpiry is that of a key which had expired when it was copied, until an audit says how long it must stay bound.
const copiedExpiry = math.MaxUint32

// beginExpiry marks keys as expired. They stay bound for at least so long.
func (w *Witness) beginExpiry(keys []sandbox.Key, boundFor time.Duration, now time.Time) {
	a := &w.audits
	a.lastExpiry++
	begun := &expiry{number: a.lastExpiry, keys: keys}
	if !slices.ContainsFunc(keys, func(key sandbox.Key) bool { return w.held[key].expiry != copiedExpiry }) {
		begun.safeIn = w.term // all its votes for them have said that they have expired
	}
	a.expiries = append(a.expiries, begun)
	for _, key := range keys {
		e := w.held[key]
		e.expiry = a.lastExpiry
		w.held[key] = e
	}
	if boundFor > 0 {
		if a.boundUntil == nil {
			a.boundUntil = map[uint32]time.Time{}
		}
		a.boundUntil[a.lastExpiry] = now.Add(boundFor)
	}
}

// mayFree reports whether an expiry's keys need stay bound no longer. Zero stands for a key that has not expired.
func (a *audits) mayFree(number uint32) bool {
	_, bound := a.boundUntil[number]
	return number != 0 && number != copiedExpiry && !bound
}

// Sweep frees the expired keys that it can. It asks the ledger through decide, which returns nil if
// that fails. Like the audits and catching up, it is one of the chores that are done one at a time.
func (w *Witness) Sweep(panel *nodev1.Panel, decide func(*nodev1.DecideRequest) *nodev1.DecideResponse) {
	a := &w.audits // only chores touch its expiries
	if slices.ContainsFunc(a.expiries, func(e *expiry) bool { return e.safeIn == 0 }) {
		now := decide(&nodev1.DecideRequest{}).GetPanel()
		if now == nil {
			return
		}
		for _, e := range a.expiries {
			if e.safeIn == 0 {
				e.safeIn = now.Term + 2
			}
		}
	}

	for _, e := range a.expiries {
		if e.safeIn > panel.Term || !a.mayFree(e.number) {
			continue
		}
		req := &nodev1.DecideRequest{Life: panel.Life, Epoch: panel.Epoch, Fast: panel.Fast, Term: panel.Term}
		for i := range e.keys {
			req.Candidates = append(req.Candidates, &nodev1.Binding{Key: e.keys[i][:]})
		}
		if !w.drop(e, panel, decide(req).GetWinners()) {
			break
		}
		// The ledger will soon forget those that are left. While the fast path is closed it forgets nothing, so they can wait.
		if !panel.Fast {
			e.safeIn = 0
		}
	}
	a.expiries = slices.DeleteFunc(a.expiries, func(e *expiry) bool { return len(e.keys) == 0 })
}

// drop leaves in the expiry only the keys whose candidates the ledger still has.
func (w *Witness) drop(e *expiry, panel *nodev1.Panel, logged []*nodev1.Binding) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(logged) != len(e.keys) || w.seen != panel.Epoch || w.term < e.safeIn {
		return false
	}
	var kept []sandbox.Key
	var dropped []*nodev1.Binding
	for i, key := range e.keys {
		switch {
		case w.held[key].expiry != e.number: // replaced meanwhile
		case logged[i].Id == nil:
			delete(w.held, key)
			dropped = append(dropped, &nodev1.Binding{Key: key[:]})
		case sandbox.IDOf(logged[i].Id) == w.held[key].id:
			kept = append(kept, key)
		default: // it had lost, and with the winner in its place a retry needs no ledger
			w.append([]*nodev1.Binding{w.hold(key, logged[i], w.term, 0)}, 0)
		}
	}
	w.append(dropped, 0) // or a restart would bring them back
	e.keys = kept
	return true
}
