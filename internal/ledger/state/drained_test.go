package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
)

func (w *testWorker) sayGoodbye(drained bool) {
	w.next.Leaving, w.next.Draining, w.next.EarlierNews, w.silent = true, drained, false, true
	w.publish()
}

func TestACellIsVacatedOnlyOnceEveryWorkerHasDrained(t *testing.T) {
	for name, test := range map[string]struct {
		then    func(c *testCell, w *testWorker)
		missing []string
	}{
		"it drains": {func(_ *testCell, w *testWorker) { w.ship(2, 2, 3); w.sayGoodbye(true) }, nil},
		"an earlier version is stopped as it drains": {func(_ *testCell, w *testWorker) { w.sayGoodbye(true) }, []string{"w1"}},
		"it is down":                 {func(*testCell, *testWorker) {}, []string{"w1"}},
		"it goes down as it drains":  {func(_ *testCell, w *testWorker) { w.next.Draining = true; w.publish() }, []string{"w1"}},
		"it is stopped":              {func(_ *testCell, w *testWorker) { w.sayGoodbye(false) }, []string{"w1"}},
		"only another drains":        {func(c *testCell, _ *testWorker) { c.join("b").sayGoodbye(true) }, []string{"w1"}},
		"it is back, and down again": {func(c *testCell, w *testWorker) { c.rejoin(w).silent = true }, []string{"w1"}},
		"it is back, and drains":     {func(c *testCell, w *testWorker) { c.rejoin(w).sayGoodbye(true) }, nil},
		"its name drains on a new disk": {func(c *testCell, w *testWorker) {
			c.pass(timing.LostWithin)
			c.joinAs(w.info.Name, "a").sayGoodbye(true)
		}, nil},
		"it drains, is started again and goes down": {func(c *testCell, w *testWorker) {
			w.ship(2, 2, 3)
			w.sayGoodbye(true)
			c.joinAs(w.info.Name, "a").silent = true
		}, []string{"w1"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell()
			w := c.join("a")
			w.goAway()
			require.False(t, c.Digest().Vacated)
			test.then(c, w)
			for range 2 {
				c.pass(timing.LostWithin)
				c.restart(t)
				require.Equal(t, test.missing, c.Digest().MissingWorkers)
				require.Equal(t, test.missing == nil, c.Digest().Vacated)
				c.leap(keptWholeFor)
			}
		})
	}
}

func TestARepairedCellIsNotVacatedWhileAWorkerIsAway(t *testing.T) {
	forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
		w.silent = true
		c := repair()
		require.False(t, c.Digest().Vacated)
		c.reindexAll(w.cell.unsweptNotes()...)
		c.pass(2 * listsWaitForNews)
		require.Equal(t, []string{w.info.Name}, c.Digest().MissingWorkers)
	})
}
