package scheduler

import (
	"context"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/topology"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Map returns the newest map of the cluster that the scheduler has heard, or nil. It must not be changed.
func (s *Scheduler) Map() *nodev1.ClusterMap { return s.clusterMap.Map() }

// hearMap takes a digest's map, if it has one. If a repair has taken versions from the cell that makes them, it gives them back,
// since a cluster of one cell has no other copy.
func (s *Scheduler) hearMap(ctx context.Context, cell uint32, m *nodev1.ClusterMap) error {
	if held := s.Map(); cell == topology.MapCell && m != nil && m.Id == held.GetId() && m.Version < held.GetVersion() {
		go func() { _, _ = ledgerclient.Call(ctx, s.ledgers[cell], nodev1.LedgerClient.CopyMap, held) }() // it tries while the digests last
	}
	return s.clusterMap.Hear(m)
}
