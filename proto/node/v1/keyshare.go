package nodev1

import (
	"encoding/binary"
	"slices"
)

// RangeOf returns which of so many ranges a key's hash falls in.
func RangeOf(key []byte, ranges int) uint32 {
	var hash [8]byte
	copy(hash[:], key)
	return uint32(binary.BigEndian.Uint64(hash[:]) % uint64(ranges))
}

// RangeAt returns the range that has a rank.
func (s *KeyShare) RangeAt(rank uint32) uint32 {
	each := s.Ranges / s.FirstCells
	return rank%each*s.FirstCells + rank/each
}

// Has reports whether a key's hash is in the share.
func (s *KeyShare) Has(key []byte) bool {
	if s.Ranges == 0 || s.FirstCells == 0 { // any worker can send a panel
		return false
	}
	r := RangeOf(key, int(s.Ranges))
	return s.hasRank(r%s.FirstCells*(s.Ranges/s.FirstCells) + r/s.FirstCells)
}

func (s *KeyShare) hasRank(rank uint32) bool {
	below, _ := slices.BinarySearch(s.Bounds, rank+1)
	return below%2 == 1
}

// Has reports whether a range is in the move, which may be nil.
func (m *ClusterMap_Move) Has(r uint32) bool {
	_, found := slices.BinarySearch(m.GetRanges(), r)
	return found
}

// IsMoving reports whether a key's hash is between two cells.
func (m *ClusterMap) IsMoving(key []byte) bool {
	return m.Move != nil && m.Move.Has(RangeOf(key, len(m.Homes)))
}

// Overlaps reports whether two shares of one cluster have a range in common.
func (s *KeyShare) Overlaps(other *KeyShare) bool {
	return slices.ContainsFunc(slices.Concat(s.Bounds, other.Bounds), func(rank uint32) bool { return s.hasRank(rank) && other.hasRank(rank) })
}
