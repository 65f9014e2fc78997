//go:build known

// Known issue (Hostile nodes): A worker that has been taken over can report false use for a tenant, which is then refused for its cap or share.
// It can also read any image in the store, fill the store and learn runs' names, and its certificate cannot be revoked.

package state

import (
	"testing"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestBugAWorkerCannotChargeATenantForWhatItNeverCreated(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.next.Uses = []*nodev1.Use{{Tenant: "victim", Held: &apiv1.Resources{Slots: 1000}}}
	w.publish()
	c.head.Map = &nodev1.ClusterMap{Tenancy: &nodev1.Tenancy{Tenants: []*nodev1.Tenancy_Tenant{{Name: "victim"}}}}
	if uses := c.uses([]*incarnation{c.incarnations[w.next.Incarnation]}); len(uses) > 0 {
		t.Fatalf("BUG: nobody created a sandbox, and schedulers are told of %v", uses)
	}
}
