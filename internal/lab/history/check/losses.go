package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// This file is what still holds once an operator has rebuilt a cell, or accepted a loss. A new life keeps every promise,
// once it has had time to ask. Only a key that went with its witnesses and its worker may be forgotten.

// firstLoss returns when the first such loss may have begun, or forever.
func (j *judge) firstLoss() history.Time {
	at := forever
	for _, f := range j.faults {
		if effectOf(f)&forgets != 0 {
			at = min(at, f.From.Add(-j.e))
		}
	}
	return at
}

// forgotten says whether a loss of keys may have taken the record of a key's first sandbox.
func (j *judge) forgotten(key *sandbox) bool {
	if j.firstLoss() == forever {
		return false
	}
	var worker string
	sent, bound := forever, forever
	for _, c := range key.creates {
		sent = min(sent, c.Sent)
		if c.Code == history.OK && c.Returned < bound {
			worker, bound = c.Worker, c.Returned
		}
	}
	for _, p := range key.procs {
		if p.Started < bound {
			worker, bound = p.Worker, p.Started
		}
	}
	w := j.workers[worker]
	return w != nil && slices.ContainsFunc(j.faults, func(f *history.Fault) bool {
		// Its worker went with the witnesses, and may not have published it.
		return f.Do == "accept_key_loss" && slices.Contains(f.Nodes, w.Name) && sent <= f.InForce.Add(j.e) && bound.Add(maxStatusLag+j.e) > f.From
	})
}

// repairsAfter returns the repairs of a sandbox's ledger that ended the life which had accepted it.
func (j *judge) repairsAfter(s *sandbox) (repairs faults) {
	if s.worker.Node == nil {
		return nil
	}
	for _, f := range j.faults {
		if effectOf(f)&forgets == 0 || len(f.Nodes) == 0 {
			continue
		}
		n := j.nodes[f.Nodes[0]]
		// A worker accepts more until it hears from the new ledger.
		if n.Role == history.Ledger && n.Cell == s.worker.Cell && s.sent < orForever(f.Until).Add(ledgerRecovery) {
			repairs = append(repairs, f)
		}
	}
	return repairs
}

// recovering says when a new life may not yet have known what became of a sandbox. It has no such time for one whose
// result was on the disk that was kept.
func (j *judge) recovering(s *sandbox) intervals {
	r := first(s.delivered)
	unknown := slices.DeleteFunc(j.repairsAfter(s), func(f *history.Fault) bool {
		copied := f.From.Add(-time.Duration(f.Amount * float64(time.Second)))
		return f.Do != "rebuild" && r != nil && r.At.Add(recordWithin+j.e) <= copied
	})
	return unknown.maybe(forgets).lingering(func(interval) time.Duration { return newLifeWithin })
}

// outlivesRepair requires that a new life knows a sandbox of the last one. The other rules say what it may answer.
func (j *judge) outlivesRepair(s *sandbox) {
	if is := j.repairsAfter(s).maybe(forgets); len(is) > 0 {
		for _, r := range s.reads {
			j.require(afterLoss, r.Sent < is[0].from || r.Code != apiv1.Error_not_found, "a new life forgot a sandbox", s.accepted, r)
		}
	}
}

// forgottenKey lets a key have another sandbox, but never two at once, and lets nothing false be said of either.
func (j *judge) forgottenKey(s *sandbox) {
	slices.SortFunc(s.creates, func(a, b *history.Create) int { return cmp.Compare(a.Sent, b.Sent) })
	if !j.prepareSandbox(s) {
		return
	}
	offered := *s // the figures are of the first sandbox alone
	offered.delivered = slices.DeleteFunc(slices.Clone(s.delivered), func(r *history.Result) bool { return r.ID != s.id })
	j.count(&offered)
	j.beforeLoss(s)
	for i, p := range s.procs {
		for _, earlier := range s.procs[:i] {
			j.require(oneProcess, earlier.ID != p.ID, "an ID started twice", earlier, p)
			j.require(afterLoss, earlier.Alive <= p.Started.Add(j.e), "a key had two processes at once", earlier, p)
		}
	}
	if p := s.proc; p != nil && p.Worker == s.worker.Name {
		j.process(s, p)
	}
	for _, r := range slices.Concat(s.delivered, s.again) {
		ran := slices.ContainsFunc(s.procs, func(p *history.Proc) bool { return p.ID == r.ID && p.Nonce == r.Nonce })
		j.require(afterLoss, r.Code != history.OK || r.Intact && (ran || r.Nonce == 0), "a result is not that of its ID's process", r, s.proc)
	}
	for _, r := range s.reads {
		ran := slices.ContainsFunc(s.procs, func(p *history.Proc) bool { return p.ID == r.ID && p.Finished != 0 })
		completed := r.Code == history.OK && r.Reason == apiv1.Reason_completed
		j.require(afterLoss, !completed || ran, "an ID read completed, and its process had not", r, s.proc)
	}
}

// beforeLoss keeps a loss from excusing a second process or result that came before it.
func (j *judge) beforeLoss(s *sandbox) {
	lossAt := j.firstLoss()
	if len(s.procs) > 1 {
		p, next := s.procs[0], s.procs[1]
		expired := p.Alive.Add(j.retention) <= next.Started.Add(j.e)
		j.require(oneID, next.Started >= lossAt || expired, "a key started twice before any loss", p, next)
	}
	for i, again := range s.delivered {
		twice := slices.ContainsFunc(s.delivered[:i], func(r *history.Result) bool { return r.ID == again.ID && r.At < lossAt })
		j.require(exactlyOnce, !twice || again.At >= lossAt, "the feed gave a result twice before any loss", again)
	}
}

// startedOver says whether a run's reader was told that its cursor was of an earlier life, between two of its reads.
func (j *judge) startedOver(run string, from, until history.Time) bool {
	return slices.ContainsFunc(j.visits[run], func(v *history.Visit) bool {
		return v.Code == apiv1.Error_bad_request && !v.Resumed && from <= v.At && v.At <= until
	})
}

// indexWasLost says whether the store lacked its index files at some time.
func (j *judge) indexWasLost(at history.Time) bool {
	return slices.ContainsFunc(j.storeFaults, func(f *history.Fault) bool {
		return f.Do == "lose_index" && f.From <= at.Add(j.e) && at <= orForever(f.Until).Add(faultGap)
	})
}
