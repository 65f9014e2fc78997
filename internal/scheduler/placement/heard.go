package placement

import (
	"slices"
	"time"
)

// Heard is what a cell's latest digest said of the cell itself.
type Heard struct {
	At            time.Time // zero if there has been none
	Life          uint64
	SteadyMs      int64
	Entries       uint64
	KeepsKillsFor []uint32
}

// LastHeard returns that of one cell.
func (v *View) LastHeard(number uint32) Heard {
	v.mu.Lock()
	defer v.mu.Unlock()
	c := v.cells[number]
	return Heard{c.heardAt, c.life, c.digest.GetSteadyMs(), c.digest.GetEntries(), c.digest.GetKeepsKillsFor()}
}

// HearsAny reports whether some cell is not silent.
func (v *View) HearsAny(now time.Time) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return slices.ContainsFunc(v.cells, func(c *cell) bool { return !c.silent(now) })
}
