package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func unfoundedCell() *testCell {
	c := &testCell{State: New(testConfig), now: time.Unix(1000, 0)}
	c.CaughtUp(c.now)
	return c
}

func TestOnlyTheFirstCellIDCountsAndNothingBeforeIt(t *testing.T) {
	c := unfoundedCell()
	c.now = c.now.Add(3 * time.Second)
	c.apply(&ledgerv1.Command{Found: 1, Generation: 1})
	require.Zero(t, c.Life())
	c.apply(c.Founding("first", false, 1, 5), c.Founding("second", true, 1, 7))
	require.Equal(t, "first", c.CellID())
	require.EqualValues(t, 5, c.Life())
	require.Equal(t, "first", c.acceptLossIn(t, 2).CellID())
}

// acceptLossIn returns the cell once its log has gone on in a later generation.
func (c *testCell) acceptLossIn(t *testing.T, generation uint64) *testCell {
	restored, err := Restore(testConfig, c.Checkpoint(), c.now)
	require.NoError(t, err)
	next := &testCell{State: restored, now: c.now}
	next.apply(&ledgerv1.Command{Found: c.Life() + 2, Generation: generation})
	return next
}

func TestAWorkerOfAnotherCellGetsNoIncarnation(t *testing.T) {
	c := newCell()
	for cellID, joins := range map[string]bool{"": true, testCellID: true, nodev1.NewCellID(9, 9): false} {
		req := &nodev1.JoinRequest{Worker: &nodev1.WorkerInfo{Name: "w" + cellID}, CellId: cellID}
		c.apply(&ledgerv1.Command{Join: req})
		require.Equal(t, joins, c.Joined(req).GetCellId() == testCellID, cellID)
	}
}

func TestARebuiltCellWaitsThoughAFreshWorkerJoinsFirst(t *testing.T) {
	for _, rebuilt := range []bool{false, true} {
		c := unfoundedCell()
		c.apply(c.Founding(testCellID, rebuilt, 1, 1<<40))
		c.join("a")
		c.pass(9 * time.Second)
		require.Equal(t, rebuilt, len(c.Panel().Seats) == 0)
	}
}

func TestACopyOfAWorkersDirectoryDoesNotEndItsIncarnation(t *testing.T) {
	for mayLive, want := range map[bool]apiv1.State{true: apiv1.State_running, false: apiv1.State_lost} {
		c := newCell()
		w := c.join("a")
		w.publish(change(1, apiv1.State_running))
		c.apply(&ledgerv1.Command{Join: &nodev1.JoinRequest{Worker: w.info, Nonce: 99, Previous: w.next.Incarnation, PreviousMayLive: mayLive}})
		require.Equal(t, want, w.status(1).Sandbox.GetState())
	}
}

func TestACloneAtAnotherAddressDoesNotEndItsOriginal(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.publish(change(1, apiv1.State_running))
	clone := w.info.CloneVT()
	clone.Address = "elsewhere:10000"
	c.apply(&ledgerv1.Command{Join: &nodev1.JoinRequest{Worker: clone, Nonce: 99, Previous: w.next.Incarnation}})
	require.Equal(t, apiv1.State_running, w.status(1).Sandbox.GetState())
}

func TestANewCellLetsNoWitnessForgetAnEarlierCellsKeyEarly(t *testing.T) {
	c := newCell()
	audit := &nodev1.AuditRequest{Ids: []*nodev1.ID{{Incarnation: c.join("a").next.Incarnation + 1000}}}
	require.Equal(t, nodev1.AuditResponse_PENDING, c.Audit(audit).Fates[0])
	c.pass(c.Retention())
	require.Equal(t, nodev1.AuditResponse_EXPIRED, c.Audit(audit).Fates[0])
}
