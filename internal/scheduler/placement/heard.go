package placement

import "time"

// Heard is what a cell's latest digest said of the cell itself.
type Heard struct {
	At            time.Time // zero if there has been none
	Life          uint64
	SteadyMs      int64
	KeepsKillsFor []uint32
}

// LastHeard returns that of one cell.
func (v *View) LastHeard(number uint32) Heard {
	c := v.cells[number]
	v.mu.Lock()
	defer v.mu.Unlock()
	return Heard{c.heardAt, c.life, c.digest.GetSteadyMs(), c.digest.GetKeepsKillsFor()}
}
