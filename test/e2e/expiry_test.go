package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
)

func TestCreatesNeedNoLedgerWhileKeysExpire(t *testing.T) {
	type fleet struct {
		Cells []struct {
			Epoch    int
			FastPath bool `json:"fast_path"`
		}
	}
	c, a := start(t, cluster.Plan{Retention: 2 * time.Second, Workers: workers(3, 40)})
	panel := func() fleet { return ok[fleet](a, "GET", "/v1/fleet?cells_only=true", nil) }
	before, first := panel(), a.create(echo("r", 0)).ID
	require.Positive(t, before.Cells[0].Epoch)

	key := 0
	within(t, patience, "the first key to be freed", func() bool {
		key++
		a.create(echo("r", key))
		require.Equal(t, before, panel(), "expiry closed the fast path")
		r := a.persist(echo("r", 0))
		return r.status == 200 && decode[sandbox](t, r, 200).ID != first
	})

	cluster.Each(c.Role(cluster.Ledger), (*cluster.Node).Pause)
	defer cluster.Each(c.Role(cluster.Ledger), (*cluster.Node).Resume)
	a.createAll(echo, "frozen", 0, 5)
}
