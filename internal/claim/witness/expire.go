package witness

import (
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

// Sweep frees the expired keys that it can. It asks the ledger through decide, which returns nil if
// that fails. Like the audits and catching up, it is one of the chores that are done one at a time.
func (w *Witness) Sweep(panel *nodev1.Panel, decide func(*nodev1.DecideRequest) *nodev1.DecideResponse) {
	a := &w.audits // only chores touch its expiries
	if n := len(a.expiries); n > 0 && a.expiries[n-1].safeIn == 0 {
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

	for len(a.expiries) > 0 && a.expiries[0].safeIn != 0 && a.expiries[0].safeIn <= panel.Term {
		e, req := a.expiries[0], &nodev1.DecideRequest{Life: panel.Life, Epoch: panel.Epoch, Fast: panel.Fast, Term: panel.Term}
		for i := range e.keys {
			req.Candidates = append(req.Candidates, &nodev1.Binding{Key: e.keys[i][:]})
		}
		if !w.drop(e, panel, decide(req).GetWinners()) {
			return
		}
		a.expiries[0], a.expiries = nil, a.expiries[1:]
		if len(e.keys) > 0 {
			e.safeIn = 0 // they come round again, when the ledger may have forgotten them too
			a.expiries = append(a.expiries, e)
		}
	}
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
