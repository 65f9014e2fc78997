//go:build known

// Known issue (Ledgers): A list can lack a lost sandbox that its worker never published, without saying `stale`.
// That takes a key of another cell, all of whose witnesses are down or cut off for over 5 s after the worker is lost. The sandbox is dead by then.

package state

import (
	"testing"
	"time"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestBugAListIsStaleUntilAWitnessHasReported(t *testing.T) {
	c := newCell()
	c.cfg.Cells = 2
	lost := c.join("a")
	c.join("b")
	c.pass(3 * time.Second)
	lost.silent = true
	c.pass(time.Minute)
	if !c.ListIsStale(&nodev1.ListRequest{Run: "run"}, c.now) {
		t.Fatal("BUG: no witness of the other cell has reported the lost worker's sandboxes, and lists do not say stale")
	}
}
