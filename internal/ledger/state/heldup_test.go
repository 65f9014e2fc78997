package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// lostAfterWaking returns how long a ledger that was paused takes to call a silent worker's sandbox lost.
func lostAfterWaking(paused time.Duration, inFlight bool) time.Duration {
	c := newCell()
	w := c.join("host")
	c.pass(10 * time.Second)
	w.publish(change(1, apiv1.State_running))
	w.next.Number++
	renewal := c.Publish(w.next.CloneVT(), c.now)
	c.now = c.now.Add(paused)
	woke := c.now
	if inFlight {
		c.apply(renewal)
	}
	for ; w.status(1).GetSandbox().GetState() != apiv1.State_lost; c.now = c.now.Add(100 * time.Millisecond) {
		c.apply(c.Chores(c.now, true, 0)...)
	}
	return c.now.Sub(woke)
}

func TestARenewalThatAPauseOutlastedDelaysNoVerdict(t *testing.T) {
	require.Equal(t, lostAfterWaking(17*time.Second, false), lostAfterWaking(17*time.Second, true))
	require.GreaterOrEqual(t, lostAfterWaking(timing.Lease/2, true), timing.HurriedLostAfter, "its worker may still hear of that one")
}
