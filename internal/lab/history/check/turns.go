package check

import (
	"cmp"
	"slices"

	"github.com/swarmbox/swarmbox/internal/lab/history"
)

// turnsHold excuses no fault, since a turn whose sandbox was lost is not recorded.
func (j *judge) turnsHold(turns []*history.Turn) {
	slices.SortFunc(turns, func(a, b *history.Turn) int { return cmp.Compare(a.From, b.From) })
	last := map[string]*history.Turn{} // by worker
	for _, turn := range turns {
		if j.require(packingTurns, !turn.Stuck, "a command never got its turn", turn); turn.Stuck {
			continue
		}
		j.require(packingTurns, turn.Reserved, "a command ran without its sandbox's full request", turn)
		j.require(packingTurns, turn.RanOnce, "a command that waited ran twice", turn)
		if earlier := last[turn.Worker]; earlier != nil {
			j.require(packingTurns, earlier.Until <= turn.From, "a worker granted more raises than it has room for", earlier, turn)
		}
		last[turn.Worker] = turn
	}
}
