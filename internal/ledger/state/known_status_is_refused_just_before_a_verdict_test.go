//go:build known

// Known issue (Keys): If a worker is cut off, gets one publish through and is cut off again, a sound ledger can refuse its sandboxes' statuses
// for a few seconds before it calls them lost. `Get` waits meanwhile.

package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A worker's last publish echoes an old answer and a later reading of the clock. It renews in full, so its state is overdue before its verdict.
func TestBugASoundLedgerGivesAStatusUntilTheVerdict(t *testing.T) {
	c := newCell()
	w := c.join("host")
	c.pass(10 * time.Second)
	w.publish(change(1, apiv1.State_running))
	w.silent = true
	c.pass(2 * time.Second)
	w.next.HeardClockMs = c.ClockMs(c.now)
	c.pass(3 * time.Second)
	w.publish()
	for end := c.now.Add(timing.LostWithin); c.now.Before(end); c.now = c.now.Add(100 * time.Millisecond) {
		c.apply(c.Chores(c.now, true, 0)...)
		require.Nil(t, w.status(1).Error, "%s after its last publish", timing.LostWithin-end.Sub(c.now))
	}
}
