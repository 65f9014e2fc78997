package state

import (
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A sandbox that is lost to a notice has no exit code, so its record keeps the notice there, as a negative number: twice its outcome, and
// 1 if its network was set. Its snapshot's name follows from its ID.

// keepNotice is for a record that has just been lost.
func (r *record) keepNotice(n *apiv1.Notice) {
	if outcome := n.GetOutcome(); outcome > 0 && outcome < 1<<8 && r.reason == 0 {
		if r.exitCode = -2 * int32(outcome); n.NetworkWasSet {
			r.exitCode--
		}
	}
}

func (r *record) notice(id sandbox.ID) *apiv1.Notice {
	if r.state() != apiv1.State_lost || r.reason != 0 || r.exitCode >= 0 {
		return nil
	}
	return sandbox.NoticeOf(id, apiv1.Notice_Outcome(-r.exitCode/2), r.exitCode%2 != 0)
}
