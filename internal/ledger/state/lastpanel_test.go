package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// joinReporting joins a worker that says who the last witnesses were.
func (c *testCell) joinReporting(name string, last *nodev1.Panel) {
	w := &testWorker{cell: c, info: &nodev1.WorkerInfo{Name: name, Boot: uint64(100 + len(c.workers))}}
	req := &nodev1.JoinRequest{Worker: w.info, Nonce: w.info.Boot, LastPanel: last}
	c.apply(&ledgerv1.Command{Join: req})
	w.next.Incarnation, w.next.Name = c.Joined(req).Incarnation, name
	c.workers = append(c.workers, w)
}

func (c *testCell) joinLiar(life uint64) {
	c.joinReporting("liar", &nodev1.Panel{Life: life, Epoch: 99, Base: 99, Seats: []*nodev1.Seat{{Name: "liar"}}})
}

func (c *testCell) requireFullWait(t *testing.T) {
	c.restart(t)
	c.pass(deafWitnessGrace - time.Second)
	require.Empty(t, c.Panel().Seats, "the last witnesses may still be voting")
	c.pass(time.Second)
	require.NotEmpty(t, c.Panel().Seats)
}

func TestAWorkerCannotShortenTheWaitForTheLastWitnesses(t *testing.T) {
	for _, notes := range []string{"read", "unread", "missing"} {
		forEachRepair(t, func(t *testing.T, witness *testWorker, repair func() *testCell) {
			c := repair()
			c.joinLiar(witness.cell.Life())
			switch notes {
			case "read":
				c.reindexAll(witness.cell.notes...)
			case "missing":
				c.reindexAll()
			}
			c.requireFullWait(t)
		})
	}
}

func TestAWorkerCannotHideAWitnessThatWasNeverNoted(t *testing.T) {
	for _, witnessRemembers := range []bool{true, false} {
		forEachRepair(t, func(t *testing.T, witness *testWorker, repair func() *testCell) {
			old := witness.cell
			old.storeIsDown = true
			old.join("b")
			old.pass(3 * time.Second)
			require.Len(t, old.Panel().Seats, 2)
			var remembered *nodev1.Panel
			if witnessRemembers {
				remembered = old.Panel()
			}

			c := repair()
			c.reindexAll(old.notes...)
			c.joinReporting(witness.info.Name, remembered)
			c.joinLiar(old.Life())
			c.requireFullWait(t)
		})
	}
}

func TestAReportThatIsOlderThanTheNotesDoesNotLengthenTheWait(t *testing.T) {
	forEachRepair(t, func(t *testing.T, witness *testWorker, repair func() *testCell) {
		c := repair()
		c.joinReporting("behind", &nodev1.Panel{Life: witness.cell.Life(), Epoch: 1, Seats: []*nodev1.Seat{{Name: "long gone"}}})
		c.reindexAll(witness.cell.notes...)
		c.comeBack(witness)
		require.NotEmpty(t, c.Panel().Seats)
	})
}

func TestNotedWitnessesAreStillAwaitedAfterASecondRepair(t *testing.T) {
	forEachRepair(t, func(t *testing.T, witness *testWorker, repair func() *testCell) {
		between := repair()
		between.reindexAll(witness.cell.notes...)
		c := between.acceptLossIn(t, 2)
		c.restart(t)
		c.reindexAll(witness.cell.notes...)
		c.comeBack(witness)
		require.NotEmpty(t, c.Panel().Seats)
	})
}

func TestKeysWaitForTheStoreAndTheSpoolsUnlessEveryLastWitnessHasItsMap(t *testing.T) {
	forEachRepair(t, func(t *testing.T, witness *testWorker, repair func() *testCell) {
		c := repair()
		c.recommit(witness.cell.notes...)
		c.apply(&ledgerv1.Command{PartlyReindexed: &nodev1.ReindexRequest{Life: c.Life(), NotesRead: true}})
		require.True(t, c.MayLackKeys(0))
		back := c.rejoin(witness)
		require.False(t, c.MayLackKeys(0))

		c.pass(2 * listsWaitForNews)
		require.True(t, c.MayLackKeys(1), "its witnesses know nothing of another cell's keys")
		c.reindexAll()
		require.True(t, c.MayLackKeys(1), "a spool has yet to be shipped")
		back.next.EarlierNews = false
		c.pass(time.Second)
		require.False(t, c.MayLackKeys(1))
	})
}
