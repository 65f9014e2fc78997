package sandbox

import (
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// NoticeSnapshotName names the snapshot that is taken of a sandbox whose machine is being taken away.
func NoticeSnapshotName(id ID) string { return snapshotName(id, "notice") }

// NoticeOf describes the loss of such a sandbox.
func NoticeOf(id ID, outcome apiv1.Notice_Outcome, networkWasSet bool) *apiv1.Notice {
	notice := &apiv1.Notice{Outcome: outcome, NetworkWasSet: networkWasSet}
	if outcome == apiv1.Notice_saved {
		notice.Snapshot = NoticeSnapshotName(id)
	}
	return notice
}
