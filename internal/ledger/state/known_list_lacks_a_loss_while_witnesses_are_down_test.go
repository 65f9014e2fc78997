//go:build known

// Known issue (Ledgers): A list can lack a lost sandbox that its worker never published, without saying `stale`.
// That takes all of its key's witnesses being down for over 5 s after the worker is lost. The sandbox is dead by then.

package state

import (
	"testing"
	"time"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestBugAListIsStaleUntilAWitnessHasReported(t *testing.T) {
	c := newCell()
	onlyWitness := c.join("a")
	c.pass(3 * time.Second)
	onlyWitness.silent = true
	c.pass(time.Minute)
	if !c.ListIsStale(&nodev1.ListRequest{Run: "run"}, c.now) {
		t.Fatal("BUG: no witness can have reported the lost worker's sandboxes, and lists do not say stale")
	}
}
