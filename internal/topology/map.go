package topology

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// FeatureLevel is the highest that this version can serve. At level 1, cells and keys' homes never change.
	FeatureLevel = ReshapedLevel
	// ReshapedLevel is that of a cluster in which a cell has been added or drained, or a replica moved.
	ReshapedLevel = 2
	// MinRanges is rounded up to a multiple of the cells, so that a key's first home is its hash modulo the cells.
	MinRanges = 4096
)

var firstHomes sync.Map // by the number of cells

// FirstHomes returns the part of a first map that places keys. It follows from the number of cells, so no node waits for it.
// It is shared, and must not be changed.
func FirstHomes(cells int) *nodev1.ClusterMap {
	if known, ok := firstHomes.Load(cells); ok {
		return known.(*nodev1.ClusterMap)
	}
	m := &nodev1.ClusterMap{Homes: make([]uint32, (MinRanges+cells-1)/cells*cells)}
	for i := range m.Homes {
		m.Homes[i] = uint32(i % cells)
	}
	firstHomes.Store(cells, m)
	return m
}

// FirstMap is the same whichever ledger makes it, so they need not agree on who does.
func (l Ledgers) FirstMap(cellIDs []string) *nodev1.ClusterMap {
	sum := sha256.Sum256([]byte(strings.Join(cellIDs, "/")))
	m := &nodev1.ClusterMap{Id: binary.BigEndian.Uint64(sum[:]), Version: 1, FeatureLevel: 1, Homes: FirstHomes(len(l)).Homes}
	for cell, id := range cellIDs {
		m.Cells = append(m.Cells, &nodev1.ClusterMap_Cell{Id: id, Members: l[cell]})
	}
	return m
}

// AreIn reports whether a map has these addresses for the cells that both list.
func (l Ledgers) AreIn(m *nodev1.ClusterMap) bool {
	n := min(len(l), len(m.Cells))
	return slices.EqualFunc(m.Cells[:n], l[:n], func(cell *nodev1.ClusterMap_Cell, members []string) bool { return slices.Equal(cell.Members, members) })
}

// Readdress puts these addresses in a map that is being made, and returns it.
func (l Ledgers) Readdress(next *nodev1.ClusterMap) *nodev1.ClusterMap {
	for i := range min(len(l), len(next.Cells)) {
		next.Cells[i].Members = l[i]
	}
	listed := slices.Concat(LedgersOf(next)...)
	maps.DeleteFunc(next.Moved, func(address, _ string) bool { return !slices.Contains(listed, address) })
	return next
}

// CheckLevel says whether this version can serve a cluster at a feature level.
func CheckLevel(level uint32) error {
	if level > FeatureLevel {
		return fmt.Errorf("the cluster is at feature level %d, and this version of Swarmbox knows only level %d: upgrade this node", level, FeatureLevel)
	}
	return nil
}

// CheckMap says whether a node with this list of the first cells can serve the cluster that a map describes. No map is no obstacle.
func (l Ledgers) CheckMap(m *nodev1.ClusterMap) error {
	if err := CheckLevel(m.GetFeatureLevel()); err != nil || m == nil {
		return err
	}
	first := FirstHomes(len(l)).Homes
	fits := len(m.Cells) == len(l) && slices.Equal(m.Homes, first)
	if m.FeatureLevel >= ReshapedLevel {
		fits = len(m.Cells) >= len(l) && len(m.Homes) == len(first) && int(slices.Max(m.Homes)) < len(m.Cells)
	}
	if !fits {
		return fmt.Errorf("version %d of the cluster's map, which has %d cells, does not place keys as this node's --ledgers does", m.Version, len(m.Cells))
	}
	return nil
}
