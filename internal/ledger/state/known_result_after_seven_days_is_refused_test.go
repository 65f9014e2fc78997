//go:build known

// Known issue (Results): If a worker is away for over 7 days, the results that it had recorded are not stored. It keeps them on its disk.

package state

import (
	"slices"
	"testing"
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A worker records a result, and comes back with it after over 7 days. Promise 7 has no such limit.
func TestBugAResultIsStoredHoweverLongItsWorkerWasAway(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.publish(change(1, apiv1.State_running))
	w.silent = true
	c.pass(timing.LostWithin + lateResultWindow + time.Hour)
	w.ship(1, 1)
	if feed := c.feed(); !slices.Contains(feed, "segment 1 at 0+10") {
		t.Fatalf("BUG: the result was shipped, and the feed has %q", feed)
	}
}
