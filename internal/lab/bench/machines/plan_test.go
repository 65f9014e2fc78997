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

func TestDyingMachinesCostFewCellsBothAWitnessAndALedger(t *testing.T) {
	w, err := workload.Read("../../../../workloads/kestrel-singles-dying.json")
	require.NoError(t, err)
	layout, err := Read("../../../../workloads/layouts/kestrel-singles-apart.json")
	require.NoError(t, err)
	m := &machine{Config: Config{Layout: layout, Workload: w}}
	for i := range layout.Machines() {
		m.Hosts = append(m.Hosts, fmt.Sprint("m", i))
	}
	m.plan, err = newPlan(layout, w, m.Hosts)
	require.NoError(t, err)

	shared := map[[2]int]int{}
	for _, ledger := range m.where(func(n place) bool { return n.role == cluster.Ledger }) {
		for _, witness := range m.where(func(n place) bool { return n.cell == ledger.cell && n.witness() }) {
			shared[[2]int{ledger.machine, witness.machine}]++
			require.Equal(t, 1, shared[[2]int{ledger.machine, witness.machine}])
		}
	}

	m.start.Leaders = []string{m.plan.ledgers[5][2]}
	for i, duty := range []Duty{Workers, Witnesses, Ledgers, Schedulers} {
		require.Subset(t, layout.with(duty), m.doomed(i))
		require.Len(t, m.doomed(i), []int{3, 1, 1, 1}[i])
	}
	require.Contains(t, m.start.Leaders[0], m.Hosts[m.doomed(2)[0]]+":")
}
