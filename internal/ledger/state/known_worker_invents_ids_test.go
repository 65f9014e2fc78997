//go:build known

// Known issue (Hostile nodes): A worker that has been taken over can add results and losses that nobody asked for to a run whose name it
// knows, under IDs of its own. After a repair it can also use an earlier incarnation's IDs, if the store's notes do not name that one or are
// still unread after 80 s.

package state

import (
	"testing"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A worker that has been taken over puts sandboxes that nobody created in another's run.
func TestBugAWorkerCannotInventASandboxOfItsOwn(t *testing.T) {
	c := newCell()
	c.join("a").publish(change(1, apiv1.State_lost))
	if feed := c.feed(); len(feed) > 0 {
		t.Fatalf("BUG: nobody created a sandbox, and the feed has %v", feed)
	}
}
