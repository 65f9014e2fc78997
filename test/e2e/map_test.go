package e2e

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestOneOfManyOperatorsChangesTheMapAndEveryLedgerLogsIt(t *testing.T) {
	c, a := start(t, cluster.Plan{Cells: 2, Workers: workers(2, 4)})
	ledgers, err := cluster.DialLedgers(c.Ledgers, "")
	require.NoError(t, err)
	defer ledgers.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	mapOf := func(cell int) *nodev1.ClusterMap {
		news, err := ledgerclient.Call(ctx, ledgers[cell], nodev1.LedgerClient.ReadMap, &nodev1.MapNews{})
		require.NoError(t, err)
		return news.Map
	}
	propose := func(next *nodev1.ClusterMap) *apiv1.Error {
		_, err := ledgerclient.Call(ctx, ledgers[0], nodev1.LedgerClient.ChangeMap, next)
		return apiv1.ErrorOf(err)
	}

	first := mapOf(0)
	refusals := make([]*apiv1.Error, 8)
	var operators sync.WaitGroup
	for i := range refusals {
		operators.Go(func() { refusals[i] = propose(topology.Next(first, uint64(i))) })
	}
	operators.Wait()
	require.Empty(t, ledgers.AwaitMap(ctx, 2))
	second := mapOf(1)
	for i, refusal := range refusals {
		if uint64(i) == second.Changes[0] {
			require.Nil(t, refusal)
			require.Nil(t, propose(topology.Next(first, uint64(i))), "a repeat is the same change")
		} else {
			require.Equal(t, apiv1.Error_conflict, refusal.GetCode())
		}
	}

	for why, spoil := range map[string]func(*nodev1.ClusterMap){
		"this is cluster":      func(m *nodev1.ClusterMap) { m.Id++ },
		"was not made from":    func(m *nodev1.ClusterMap) { m.Version++ },
		"cannot leave the map": func(m *nodev1.ClusterMap) { m.Cells = m.Cells[:1] },
		"cannot be drained":    func(m *nodev1.ClusterMap) { m.Cells[0].Draining, m.Cells[1].Draining = true, true },
		"keys":                 func(m *nodev1.ClusterMap) { m.Homes[0] = 1 },
		"feature level":        func(m *nodev1.ClusterMap) { m.FeatureLevel = topology.FeatureLevel + 1 },
	} {
		wrong := topology.Next(second, 100)
		spoil(wrong)
		require.Contains(t, propose(wrong).GetMessage(), why)
	}
	_, err = ledgers.ChangeMap(ctx, 1, func(*nodev1.ClusterMap) error { return nil })
	require.ErrorContains(t, err, "which is at version 2; nothing was changed")
	require.Equal(t, second.Changes, mapOf(0).Changes)
	a.result(a.create(echo("r", 0)).ID)
}
