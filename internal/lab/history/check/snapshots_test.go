package check_test

import (
	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func snapshots(s *story) bugs {
	s.run("w2", 10, 100)
	call := func(do string, t float64, answer string) history.SnapshotCall {
		return history.SnapshotCall{Do: do, Sent: at(t), Returned: at(t + 0.1), Answer: answer}
	}
	snapshot := func(worker, last string) []history.SnapshotCall {
		return add(s, &history.Snapshot{ID: "on-" + worker, Worker: worker, Want: "state", Calls: []history.SnapshotCall{
			call(history.Take, 10, "name"), call(history.Take, 10.2, "name"), call(history.Get, 11, "pending"),
			call(history.Get, 50, last), call(history.Fork, 51, "state"),
		}}).Calls
	}
	stored, lost := snapshot("w0", "stored"), snapshot("w1", "lost")
	deleted := add(s, &history.Snapshot{ID: "ended", Worker: "w0", Want: "state", Calls: []history.SnapshotCall{
		call(history.Take, 10, "name"), call(history.Write, 11, ""), call(history.Delete, 12, ""), call(history.Get, 13, ""),
	}}).Calls
	deleted[1].Code, deleted[3].Code = apiv1.Error_conflict, apiv1.Error_expired
	s.fault("kill", 12, 14, "w1")
	lost[4].Code = apiv1.Error_lost
	return bugs{
		"snapshot.once: a retry takes another":            func() { stored[1].Answer = "other" },
		"snapshot.exact: a fork sees a later write":       func() { stored[4].Answer = "later" },
		"snapshot.forward: it is lost after it is stored": func() { lost[2].Answer = "stored" },
		"snapshot.forward: a lost one runs":               func() { lost[4].Code = history.OK },
		"snapshot.explained: it is lost with no fault":    func() { stored[3].Answer, stored[4].Code = "lost", apiv1.Error_lost },
		"snapshot.explained: a fork is blamed":            func() { lost[4].Code = apiv1.Error_bad_request },
		"snapshot.ends: its sandbox runs on":              func() { deleted[1].Code = history.OK },
		"snapshot.deleted: it is stored all the same":     func() { deleted[3].Code, deleted[3].Answer = history.OK, "stored" },
		"snapshot.in-time: it stays pending":              func() { stored[3].Answer = "pending" },
	}
}
