package check

import (
	"slices"

	"github.com/swarmbox/swarmbox/internal/lab/history"
)

// recovery judges an attempt to go on from a sandbox that was lost.
func (j *judge) recovery(s *history.Snapshot, w *worker, c history.SnapshotCall) {
	isNotice := func(f *history.Fault) bool { return f.Do == "notice" }
	if c.Code == history.OK {
		j.require(noticeSaved, slices.ContainsFunc(w.faults, isNotice), "a sandbox was given up, though its worker had no notice", s)
		j.require(noticeSaved, c.Answer == s.Want || c.Answer == s.Unconfirmed, "a sandbox that was saved has lost a write that had been confirmed", s)
		return
	}
	// Only some other trouble excuses a sandbox that was not saved.
	others := slices.Concat(faults(slices.DeleteFunc(slices.Clone(w.faults), isNotice)), j.faultsOn(history.Store, history.Collector, history.Ledger))
	j.require(noticeSaved, j.during(c.Sent.Add(-lostWithin), c.Returned, others.maybe(hinders|splits)), "a sandbox was lost, and its files were not saved", s)
}
