package state

import (
	"maps"
	"slices"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/topology"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// This file is the state's part in a move of keys, which package claim describes. The keys that a cell decides follow from its map alone.

// share is nil for as long as no keys can have moved.
func (s *State) share() *nodev1.KeyShare {
	if s.head.Map.GetFeatureLevel() < topology.ReshapedLevel {
		return nil
	}
	return topology.ShareOf(s.head.Map, s.cfg.Cells, uint32(s.cfg.Cell))
}

// followShare begins an epoch if a new map has changed the cell's share. A life's first witnesses get theirs as they are seated.
func (s *State) followShare() {
	cell, share, last := uint32(s.cfg.Cell), s.share(), s.head.Panel.Share
	if share == nil {
		return
	}
	if last == nil {
		last = topology.ShareOf(topology.FirstHomes(s.cfg.Cells), s.cfg.Cells, cell)
	}
	if !s.AwaitsFirstPanel() && !slices.Equal(share.Bounds, last.Bounds) {
		s.nextEpoch(func(*nodev1.Panel) {})
	}
	maps.DeleteFunc(s.logged, func(key sandbox.Key, _ *nodev1.Binding) bool { return !concerns(s.head.Map, cell, key) })
}

// concerns reports whether a key is a cell's, or is on its way to or from it.
func concerns(m *nodev1.ClusterMap, cell uint32, key sandbox.Key) bool {
	return key.Home(m) == cell || m.IsMoving(key[:]) && m.Move.From == cell
}

// Imports reports whether the state takes the keys of such a command.
func (s *State) Imports(keys *ledgerv1.ImportKeys) bool {
	return keys.Life == s.Life() && !s.RolledBack() && keys.Move == s.head.Map.GetMove().GetVersion()
}

// importKeys replaces whatever is logged from when the keys were last here.
func (s *State) importKeys(keys *ledgerv1.ImportKeys) {
	if !s.Imports(keys) {
		return
	}
	for _, b := range keys.Bindings {
		b.Imported = true
		s.logged[sandbox.KeyFrom(b.Key)] = b
	}
}

// forgetImported is called as the fast path opens. Every witness then holds what was imported for the epoch's share, just as it
// would a fast winner. So the log never has more than one move's keys.
func (s *State) forgetImported() {
	if share := s.head.Panel.Share; share != nil {
		maps.DeleteFunc(s.logged, func(key sandbox.Key, b *nodev1.Binding) bool { return b.Imported && share.Has(key[:]) })
	}
}

// LoggedAtHome leaves the keys that are moving out of Logged, since what is logged for those need not be their winner.
func (s *State) LoggedAtHome() []*nodev1.Binding {
	homes := s.homes()
	return slices.DeleteFunc(s.Logged(), func(b *nodev1.Binding) bool { return homes.IsMoving(b.Key) })
}

// hasLeft reports whether a key is now another cell's. The witnesses still hold it, and so hand it over when the last of them leave.
func (s *State) hasLeft(key sandbox.Key) bool {
	return s.head.Panel.Share != nil && !concerns(s.head.Map, uint32(s.cfg.Cell), key)
}
