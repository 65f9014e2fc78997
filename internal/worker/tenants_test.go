package worker

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestAWorkerKillsTheSandboxesOfATenantThatTheMapHasRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, inc := &worker{}, &incarnation{boxes: map[uint64]*box{}, kills: newKills(ownHost())}
		for seq, tenant := range []string{"gone", "", "other", "back", sandbox.TenantAddedIn("gone", 9)} {
			inc.boxes[uint64(seq)] = &box{run: sandbox.Scoped(tenant, "r"), process: killable{kill: func() {}}}
		}
		w.hearRemovals(inc, &nodev1.ClusterMap{Version: 8, Tenancy: &nodev1.Tenancy{
			Removed: []string{"gone", "back"}, Tenants: []*nodev1.Tenancy_Tenant{{}, {Name: "back"}},
		}})
		require.Equal(t, map[string]int{"gone~r": 1}, inc.kills.left)
		require.Contains(t, inc.kills.runs(), feedindex.Fingerprint(sandbox.AllRunsOf("gone")), "the removal waits")

		w.noteEnd(inc, inc.boxes[0])
		require.Empty(t, inc.kills.runs())
	})
}
