package topology

import (
	"sync/atomic"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Newest holds the newest map that a node has heard. It is safe for concurrent use.
type Newest struct {
	ledgers Ledgers
	m       atomic.Pointer[nodev1.ClusterMap]
}

// NewNewest is for a node that was given this list.
func NewNewest(ledgers Ledgers) *Newest { return &Newest{ledgers: ledgers} }

// Map is nil until one has been heard. It is shared, and must not be changed.
func (n *Newest) Map() *nodev1.ClusterMap { return n.m.Load() }

// Hear takes a map from a ledger, or nil. It returns an error if the node cannot follow that map.
func (n *Newest) Hear(m *nodev1.ClusterMap) error {
	if err := n.ledgers.CheckMap(m); err != nil {
		return err
	}
	for {
		if held := n.m.Load(); m.GetVersion() <= held.GetVersion() || n.m.CompareAndSwap(held, m) {
			return nil
		}
	}
}
