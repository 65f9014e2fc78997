package check

import (
	"math/bits"

	"github.com/swarmbox/swarmbox/internal/lab/history"
)

// partialAnswers requires a reason for each missing cell. The rules of kills and of resumed readers hold for all the others.
func (j *judge) partialAnswers() {
	explain := func(cell int, sent, returned history.Time, answer history.Record) {
		j.require(partial, j.during(sent, returned, j.toLedger[route{cell: cell}]), "an answer left out a cell that was within reach", answer)
	}
	for _, v := range j.partialVisits {
		for _, cell := range v.Missing {
			explain(int(cell), v.CaughtUp, v.At, v)
		}
	}
	for _, kills := range j.runKills {
		for _, k := range kills {
			for rest := k.Missing; rest != 0; rest &= rest - 1 {
				explain(bits.TrailingZeros32(rest), k.Sent, k.Returned, k)
			}
		}
	}
}
