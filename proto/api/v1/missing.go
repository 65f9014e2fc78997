package apiv1

import "slices"

// With adds a cell to a list, which may be nil, of a cluster that has so many.
func (m *Missing) With(cell uint32, of int) *Missing {
	return &Missing{Cells: append(m.GetCells(), cell), Of: uint32(of)}
}

// Union returns the cells of both lists, or nil if both are nil.
func (m *Missing) Union(other *Missing) *Missing {
	for _, cell := range other.GetCells() {
		if !slices.Contains(m.GetCells(), cell) {
			m = m.With(cell, int(other.Of))
		}
	}
	return m
}
