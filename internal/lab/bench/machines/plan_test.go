package machines

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
)

func TestTheCustomersLayoutSurvivesAnyOneMachine(t *testing.T) {
	w, err := workload.Read("../../../../workloads/kestrel.json")
	require.NoError(t, err)
	layout := For(w)
	require.NoError(t, layout.check())
	require.LessOrEqual(t, layout.Machines(), 105)
	var hosts []string
	for i := range layout.Machines() {
		hosts = append(hosts, fmt.Sprint("m", i))
	}
	p, err := newPlan(layout, w, hosts)
	require.NoError(t, err)

	addresses, voters, workers := map[string]bool{}, map[string]bool{}, make([]int, layout.Cells)
	for _, n := range p.nodes {
		addresses[p.address(n)] = true
		if n.role == cluster.Ledger || n.role == cluster.Worker && n.flags[3] == "--preferred-witness" {
			voters[fmt.Sprint(n.role, n.cell, "/", n.machine)] = true
		}
		if n.role == cluster.Worker {
			workers[n.cell]++
		}
	}
	require.Len(t, addresses, len(p.nodes))
	require.Len(t, voters, layout.Cells*(replicasPerCell+witnessesPerCell), "two of a cell's share a machine")
	for _, n := range workers {
		require.Equal(t, 30_000/layout.Cells, n)
	}
}
