package placement

import (
	"slices"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Patch takes the new room of one worker.
func (v *View) Patch(number uint32, update *nodev1.Digest) {
	c := v.cells[number]
	c.mu.Lock()
	defer c.mu.Unlock()
	i, found := slices.BinarySearchFunc(c.workers, update.UpdateOf, func(w *worker, n uint32) int { return int(w.info.Incarnation) - int(n) })
	if !found {
		return
	}
	set := func(column *nodev1.Digest_Column, amount int64, most *int64) {
		if amount%column.Unit != 0 {
			for j := range column.Amounts {
				column.Amounts[j] *= uint32(column.Unit)
			}
			column.Unit = 1
		}
		column.Amounts[i], *most = uint32(amount/column.Unit), max(*most, amount)
	}
	set(c.digest.Slots, update.UpdateFree.GetSlots(), &c.most.Slots)
	set(c.digest.CpuMillis, update.UpdateFree.GetCpuMillis(), &c.most.CPUMillis)
	set(c.digest.MemoryMib, update.UpdateFree.GetMemoryMib(), &c.most.MemoryMiB)
}
