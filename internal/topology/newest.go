package topology

import (
	"sync/atomic"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Newest holds the newest map that a node has heard. It is safe for concurrent use.
type Newest struct {
	given, first Ledgers
	m            atomic.Pointer[nodev1.ClusterMap]
}

// NewNewest is for a node that was given this list, which ends in so many cells that the first map did not have.
func NewNewest(given Ledgers, added int) *Newest {
	return &Newest{given: given, first: given[:len(given)-added]}
}

// Map is nil until one has been heard. It is shared, and must not be changed.
func (n *Newest) Map() *nodev1.ClusterMap { return n.m.Load() }

// Homes places keys, whether or not a map has been heard.
func (n *Newest) Homes() *nodev1.ClusterMap {
	if m := n.Map(); m != nil {
		return m
	}
	return FirstHomes(n.FirstCells())
}

// FirstCells is how many cells the cluster was founded with.
func (n *Newest) FirstCells() int { return len(n.first) }

// GivenCells is how many the node's own list has. The last of them may have yet to be added.
func (n *Newest) GivenCells() int { return len(n.given) }

// CellCount is how many it is known to have now.
func (n *Newest) CellCount() int { return max(len(n.first), len(n.Map().GetCells())) }

// Listed returns the addresses of a cell's replicas, before any moved. The node's own list comes first, since a change of addresses reaches the map later.
func (n *Newest) Listed(cell int) []string {
	if cell < len(n.given) {
		return n.given[cell]
	}
	return n.Map().Cells[cell].Members
}

// Hear takes a map from a ledger, or nil. It returns an error if the node cannot follow that map.
func (n *Newest) Hear(m *nodev1.ClusterMap) error {
	if err := n.first.CheckMap(m); err != nil {
		return err
	}
	for {
		if held := n.m.Load(); m.GetVersion() <= held.GetVersion() || n.m.CompareAndSwap(held, m) {
			return nil
		}
	}
}
