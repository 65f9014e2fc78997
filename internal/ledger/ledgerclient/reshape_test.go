package ledgerclient

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A repairedCell gives the map of its old disk, if it has one, to a caller that does not insist on the current one.
type repairedCell struct {
	nodev1.UnimplementedLedgerServer
	old, current atomic.Pointer[nodev1.ClusterMap]
}

func (c *repairedCell) ReadMap(_ context.Context, known *nodev1.MapNews) (*nodev1.MapNews, error) {
	m := c.old.Swap(nil)
	if m == nil || known.OnlyIfCurrent {
		m = c.current.Load()
	}
	return &nodev1.MapNews{Version: m.Version, Map: m}, nil
}

func (c *repairedCell) ChangeMap(_ context.Context, next *nodev1.ClusterMap) (*apiv1.Empty, error) {
	c.current.Store(next)
	return &apiv1.Empty{}, nil
}

func operateRepairedCell(t *testing.T) (Operator, *repairedCell) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ledgers := topology.Ledgers{{listener.Addr().String()}, {rpctest.Dead}}
	cell, server := &repairedCell{}, rpc.Network{}.NewServer(topology.MapCell)
	cell.current.Store(ledgers.FirstMap([]string{"a", "b"}))
	nodev1.RegisterLedgerServer(server, cell)
	go func() { _ = rpc.Serve(t.Context(), server, listener) }()

	directory := NewDirectory(rpc.Network{}, topology.NewNewest(ledgers, 0))
	t.Cleanup(directory.Close)
	return Operator{Directory: directory, Waiting: func(why error) { require.NotContains(t, why.Error(), "the map is changing") }}, cell
}

func withDraining(m *nodev1.ClusterMap, draining bool) *nodev1.ClusterMap {
	next := topology.Next(m, m.Version)
	next.Cells[1].Draining = draining
	return next
}

func TestAnOperatorDoesNotGoByAMapThatARepairHasLost(t *testing.T) {
	for name, draining := range map[string]bool{"the same change": true, "another change": false} {
		t.Run(name, func(t *testing.T) {
			operator, cell := operateRepairedCell(t)
			require.NoError(t, operator.Hear(withDraining(cell.current.Load(), draining)))
			require.NoError(t, operator.SetDraining(t.Context(), 1, true))
			require.True(t, cell.current.Load().Cells[1].Draining)
		})
	}
}

func TestAnOperatorDoesNotGoByTheMapOfAnOldDisk(t *testing.T) {
	operator, cell := operateRepairedCell(t)
	old := withDraining(cell.current.Load(), true)
	cell.old.Store(old)
	cell.current.Store(withDraining(old, false))
	require.NoError(t, operator.SetDraining(t.Context(), 1, true))
	require.True(t, cell.current.Load().Cells[1].Draining)
}
