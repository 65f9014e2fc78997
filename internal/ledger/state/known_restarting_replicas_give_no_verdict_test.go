//go:build known

// Known issue (Ledgers): While every replica of a ledger restarts at least once in 2 s, a dead worker's sandboxes get 503, and never read `lost`.
// They do so once a replica stays up.

package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestBugAVerdictComesThoughReplicasKeepRestarting(t *testing.T) {
	const upFor = 1500 * time.Millisecond
	c := newCell()
	w := c.join("a")
	w.publish(change(1, apiv1.State_running))
	for range 4 * timing.LostWithin / upFor {
		c.restore(t)
		c.now = c.now.Add(upFor)
		c.apply(c.Chores(c.now, true, 0)...)
	}
	require.Equal(t, apiv1.State_lost, w.status(1).Sandbox.GetState(), "BUG: its worker has been dead for a minute")
}
