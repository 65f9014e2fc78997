//go:build known

// Known issue (Results): If a running worker's machine is cloned with its memory, its sandboxes run in both places, and the
// ledger takes either's word for how they ended. If the clone drains, what the original has yet to publish reads `lost` while it runs.

package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// The clone has its original's incarnation and secret, so its publishes are the same bytes as the original's would be.
func TestBugACloneDoesNotSpeakForItsOriginal(t *testing.T) {
	_, original := joinWith(change(1, apiv1.State_running))
	clone := &testWorker{cell: original.cell, info: original.info}
	clone.next.Incarnation, clone.next.Name, clone.next.Number = original.next.Incarnation, original.next.Name, original.next.Number
	clone.publish(change(1, apiv1.State_exited))
	require.Equal(t, apiv1.State_running, original.status(1).Sandbox.State)
}
