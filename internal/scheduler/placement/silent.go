package placement

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// The workers of a cell whose ledger is silent may be about to be fenced, which loses their sandboxes. So they get no offer while
// another cell has room, even if that one's workers have just refused: the create had better wait for those.

func (c *cell) silent(now time.Time) bool { return now.Sub(c.heardAt) >= SilentAfter }

// canSpareSilent reports whether some cell is silent, and one that is heard has room for a spec.
func (v *View) canSpareSilent(now time.Time, spec *sandbox.Spec) bool {
	if v.current(now) {
		return false
	}
	shape := sandbox.Shape(spec)
	return slices.ContainsFunc(v.cells, func(c *cell) bool {
		hasRoom := func(w *worker) bool { return w.spare(c.room(w), shape).Fits(shape) && w.suits(spec) }
		return !c.silent(now) && (slices.ContainsFunc(c.pool, hasRoom) || c.most.Fits(shape) && slices.ContainsFunc(c.workers, hasRoom))
	})
}
