package check

import (
	"slices"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func saysLost(c history.SnapshotCall) bool {
	return c.Code == apiv1.Error_lost || c.Do == history.Get && c.Answer == apiv1.Snapshot_lost.String()
}

func saysStored(c history.SnapshotCall) bool {
	return c.Do == history.Get && c.Answer == apiv1.Snapshot_stored.String()
}

func isDeletion(c history.SnapshotCall) bool { return c.Do == history.Delete && c.Code == history.OK }

func (j *judge) allSnapshots() {
	for _, s := range j.snapshots {
		w := j.workers[s.Worker]
		if !j.holds(evidence, w != nil && len(s.Calls) > 0) {
			j.broke(evidence, "a snapshot has no call, or no worker")
			continue
		}
		for _, c := range s.Calls {
			if c.Do == history.Recover {
				j.recovery(s, w, c)
			} else {
				j.snapshotCall(s, w, c)
			}
		}
	}
}

func (j *judge) snapshotCall(s *history.Snapshot, w *worker, c history.SnapshotCall) {
	followed := func(kind func(history.SnapshotCall) bool) bool {
		return slices.ContainsFunc(s.Calls, func(before history.SnapshotCall) bool { return before.Returned <= c.Sent && kind(before) })
	}
	switch {
	case c.Do == history.Write:
		j.require(snapshotEnds, c.Code != history.OK, "a sandbox took a write after a snapshot had ended it", s)
		return
	case c.Do == history.Delete && c.Code == history.OK:
		return
	case followed(isDeletion) && !saysLost(c): // one that was lost before it was deleted stays so
		j.require(snapshotDeleted, c.Code == apiv1.Error_expired, "a snapshot that had been deleted came back", s)
		return
	}
	if c.Code != history.OK || saysLost(c) {
		// Its sandbox may have died a while before the first call.
		mayBeLost := j.during(s.Calls[0].Sent.Add(-lostWithin), c.Returned, w.crashes, w.fences)
		j.require(snapshotExplained, saysLost(c) && mayBeLost, "a snapshot was lost or could not be used, and no fault of its worker explains that", s)
		j.require(snapshotForward, !saysLost(c) || !followed(saysStored), "a snapshot was lost after it had been stored", s)
		return
	}
	j.holds(snapshotExplained, true)
	i := slices.IndexFunc(s.Calls, func(c history.SnapshotCall) bool { return c.Do == history.Take && c.Code == history.OK })
	taken := s.Calls[max(i, 0)]
	switch c.Do {
	case history.Take:
		j.require(snapshotOnce, c.Answer == taken.Answer, "a key gave two snapshots", s)
		return
	case history.Fork:
		j.require(snapshotExact, c.Answer == s.Want, "a fork does not have what its parent had", s)
	case history.Get:
		j.require(snapshotInTime, saysStored(c) || c.Sent <= j.storedBy(w, taken.Returned, snapshotWithin), "a snapshot was not stored in time", s)
		j.require(snapshotForward, saysStored(c) || !followed(saysStored), "a snapshot was pending after it had been stored", s)
	}
	j.require(snapshotForward, !followed(saysLost), "a snapshot that was lost came back", s)
}
