package topology

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// MapCell is the cell whose ledger makes each version of the map after the first.
	MapCell = 0
	// MaxMapBytes bounds what every node must fetch after a change.
	MaxMapBytes = 1 << 20
	// SkippedVersions is the least that the first change after a repair skips. It is far more than the repair can have lost.
	SkippedVersions = 1 << 20
	// changesKept is how many versions back a map can tell which change made each.
	changesKept = 64
)

// Next returns a copy of a map as its next version, to be edited. nonce is random, and names the change.
func Next(m *nodev1.ClusterMap, nonce uint64) *nodev1.ClusterMap {
	next := m.CloneVT()
	next.Version++
	next.Changes = append([]uint64{nonce}, inheritedChanges(m)...)
	return next
}

func inheritedChanges(m *nodev1.ClusterMap) []uint64 {
	return m.Changes[:min(len(m.Changes), changesKept-1)]
}

// Follows reports whether next was made from m.
func Follows(next, m *nodev1.ClusterMap) bool {
	return m != nil && next.Id == m.Id && next.Version == m.Version+1 && len(next.Changes) > 0 && slices.Equal(next.Changes[1:], inheritedChanges(m))
}

// CheckMade returns nil if a proposed map is the current one or one before it, and otherwise why it was refused.
func CheckMade(proposed, current *nodev1.ClusterMap) error {
	since := current.Version - proposed.Version
	switch {
	case proposed.Id != current.Id:
		return fmt.Errorf("the map is of cluster %016x, and this is cluster %016x; nothing was changed", proposed.Id, current.Id)
	case proposed.Version > current.Version || len(proposed.Changes) == 0:
		return fmt.Errorf("the change was not made from the cluster's map, which is at version %d; nothing was changed", current.Version)
	case since >= SkippedVersions && slices.Contains(current.Changes, proposed.Changes[0]):
	case since >= changesKept:
		return fmt.Errorf("the map is at version %d, and no longer says whether this change made version %d", current.Version, proposed.Version)
	case since >= uint64(len(current.Changes)) || current.Changes[since] != proposed.Changes[0]:
		return StaleError(proposed.Version-1, current)
	}
	return nil
}

// StaleError refuses a change that was meant for another version of the map.
func StaleError(version uint64, current *nodev1.ClusterMap) error {
	return fmt.Errorf("the change is for version %d of the cluster's map, which is at version %d; nothing was changed", version, current.Version)
}

// CheckChange says whether an operator may replace one map by the next.
func (l Ledgers) CheckChange(m, next *nodev1.ClusterMap) error {
	sameID := func(a, b *nodev1.ClusterMap_Cell) bool { return a.Id == b.Id }
	switch {
	case next.SizeVT() > MaxMapBytes:
		return fmt.Errorf("the cluster's map may have %d bytes, and would have %d", MaxMapBytes, next.SizeVT())
	case next.FeatureLevel < m.FeatureLevel:
		return errors.New("a cluster's feature level cannot be lowered")
	case len(next.Cells) < len(m.Cells) || !slices.EqualFunc(m.Cells, next.Cells[:len(m.Cells)], sameID):
		return errors.New("a cell cannot leave the map, or change its number or its ID")
	case !slices.Equal(next.Homes, m.Homes) || !proto.Equal(next.Move, m.Move):
		return errors.New("only ledgers move keys: add or drain a cell")
	case !slices.ContainsFunc(next.Cells, func(c *nodev1.ClusterMap_Cell) bool { return !c.Draining }):
		return errors.New("the last cell that takes keys cannot be drained")
	case len(next.Cells) > len(next.Homes):
		return fmt.Errorf("the cluster may have %d cells, which is one for each range of keys", len(next.Homes))
	}
	if _, err := Parse(LedgersOf(next).String()); err != nil {
		return err
	}
	return l.CheckMap(next)
}

// LedgersOf returns the addresses in a map.
func LedgersOf(m *nodev1.ClusterMap) (l Ledgers) {
	for _, cell := range m.GetCells() {
		l = append(l, cell.Members)
	}
	return l
}
