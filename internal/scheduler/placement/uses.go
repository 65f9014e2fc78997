package placement

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Uses returns the fleet's free room, what each class holds, and when the oldest of that may have been true.
// It leaves out a cell that has been silent for so long that its sandboxes may all be dead.
func (v *View) Uses(now time.Time) (free sandbox.Resources, uses []*nodev1.Use, asOf time.Time) {
	var digests []*nodev1.Digest
	asOf = now
	v.mu.Lock()
	for _, c := range v.cells {
		if now.Sub(c.heardAt) < timing.FenceWithin {
			digests = append(digests, c.digest)
			if c.asOf.Before(asOf) {
				asOf = c.asOf
			}
		}
	}
	v.mu.Unlock()
	all := sandbox.Uses{}
	for _, d := range digests {
		free = free.Plus(sandbox.Resources{Slots: columnTotal(d.Slots), CPUMillis: columnTotal(d.CpuMillis), MemoryMiB: columnTotal(d.MemoryMib)})
		for _, use := range d.Uses {
			all.Add(use)
		}
	}
	return free, all.List(), asOf
}

// Unpublished returns what tells whether the present digests have yet to hear of a recent sandbox from its worker.
func (v *View) Unpublished() func(sandbox.ID) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	incarnations, marks := make([][]uint32, len(v.cells)), make([][]uint32, len(v.cells))
	for i, c := range v.cells {
		marks[i] = c.digest.GetSettled()
		for _, w := range c.workers {
			incarnations[i] = append(incarnations[i], w.incarnation)
		}
	}
	return func(id sandbox.ID) bool {
		if int(id.Cell) >= len(marks) {
			return false
		}
		i, found := slices.BinarySearch(incarnations[id.Cell], id.Incarnation)
		return found && i < len(marks[id.Cell]) && (id.Seq-uint64(marks[id.Cell][i]))%sandbox.SettledModulus < sandbox.SettledModulus/2
	}
}

func columnTotal(column *nodev1.Digest_Column) (total int64) {
	for _, amount := range column.GetAmounts() {
		total += int64(amount)
	}
	return total * column.GetUnit()
}

// FirstLeader returns the first cell that is being heard, and the address of its ledger's leader. That is empty if there is none.
func (v *View) FirstLeader(now time.Time) (cell uint32, address string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, c := range v.cells {
		if now.Sub(c.heardAt) < SilentAfter {
			return c.number, c.digest.Leader
		}
	}
	return 0, ""
}
