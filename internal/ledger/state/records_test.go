package state

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// restore replaces the state with what its checkpoint holds, as a restart of the whole ledger does.
func (c *testCell) restore(t *testing.T) {
	t.Helper()
	checkpoint := c.Checkpoint()
	restored, err := Restore(testConfig, checkpoint, c.now)
	require.NoError(t, err)
	c.State = restored
	c.now = c.now.Add(time.Millisecond)
	c.CaughtUp(c.now)
}

// commit commits a segment of these exits, back to back.
func (w *testWorker) commit(nonce uint64, exits ...*nodev1.Change) {
	req := &nodev1.CommitRequest{Segment: &nodev1.Segment{BornMs: w.cell.ClockMs(w.cell.now), Nonce: nonce, Folder: w.cell.Folder()}}
	for i, exit := range exits {
		req.Entries = append(req.Entries, &nodev1.CommitRequest_Entry{
			Incarnation: w.next.Incarnation, Worker: w.info.Name, Exit: exit, Offset: uint32(10 * i), Length: 10,
		})
	}
	w.cell.apply(&ledgerv1.Command{Commit: req})
}

func TestTheMarkPassesOnlyNumbersThatHaveARecordOrWereVoided(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.next.Voided = 1
	w.publish(change(1, apiv1.State_running), change(4, apiv1.State_running)) // 2 was voided, and 3 is left out
	c.pass(2 * testConfig.Retention)
	require.Equal(t, apiv1.State_accepted, w.status(3).Sandbox.GetState())

	w.ship(7, 3)
	require.Equal(t, []string{"segment 7 at 0+10"}, c.feed())
	w.publish()
	require.Equal(t, apiv1.Error_expired, w.status(2).Error.GetCode(), "the mark goes on once nothing is missing")

	w.next.Settled = 1
	w.publish()
	require.Equal(t, apiv1.Error_expired, w.status(2).Error.GetCode(), "and never goes back")
}

func TestAResultThatWasGivenUpStillCountsAfterItsStatusHasExpired(t *testing.T) {
	c := newCell()
	w := c.join("a")
	unreadable := change(1, apiv1.State_exited)
	unreadable.ResultLost = true
	w.publish(unreadable)
	c.pass(2 * testConfig.Retention)
	w.ship(7, 1)
	require.Equal(t, []string{"result lost 1", "segment 7 at 0+10"}, c.feed())
}

func TestAnExitThatSaysResultLostHidesNoResultOfItsSegment(t *testing.T) {
	c := newCell()
	forged := change(2, apiv1.State_exited)
	forged.ResultLost = true
	c.join("a").commit(7, change(1, apiv1.State_exited), forged, change(3, apiv1.State_exited))
	require.Equal(t, []string{"segment 7 at 0+30"}, c.feed())
}

func TestAFalseAdoptionTakesNothingFromASandboxsOwnRun(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.silent = true
	c.pass(15 * time.Second)
	id := func(seq uint64) *nodev1.ID { return &nodev1.ID{Incarnation: w.next.Incarnation, Seq: seq} }
	adopt := func(seq uint64, run string) {
		c.apply(&ledgerv1.Command{Adopt: &nodev1.AdoptRequest{Winners: []*nodev1.Binding{{Id: id(seq), Run: run}}}})
	}
	fate := func(seq uint64) nodev1.AuditResponse_Fate {
		return c.Audit(&nodev1.AuditRequest{Ids: []*nodev1.ID{id(seq)}, Runs: []string{"run"}}).Fates[0]
	}
	adopt(1, "stolen")
	adopt(2, "stolen")
	c.restore(t)

	require.Equal(t, nodev1.AuditResponse_ORPHANED, fate(1), "so its witnesses still report it")
	adopt(1, "run")
	c.restore(t)
	adopt(1, "stolen")
	adopt(1, "run")
	require.Equal(t, nodev1.AuditResponse_KEPT, fate(1))

	w.ship(7, 2)
	adopt(2, "stolen")
	c.restore(t)
	require.Equal(t, []string{"lost 1", "segment 7 at 0+10"}, c.feed())
	require.Equal(t, "run", w.status(2).Sandbox.Run)
	counts := c.ListRuns(&apiv1.ListRunsRequest{Run: "run"}).Runs[0].Counts
	require.EqualValues(t, 2, counts.Lost)
	require.EqualValues(t, 1, counts.Stored)
}

func TestAWorkerWithAWitnesssBootDoesNotHoldItsSeat(t *testing.T) {
	c := newCell()
	honest := c.join("a")
	c.pass(3 * time.Second)
	join := &nodev1.JoinRequest{Worker: &nodev1.WorkerInfo{Name: "intruder", Boot: honest.info.Boot}, Nonce: 99}
	c.apply(&ledgerv1.Command{Join: join})
	intruder := &testWorker{cell: c, info: join.Worker}
	intruder.next.Incarnation, intruder.next.Name = c.Joined(join).Incarnation, "intruder"
	c.workers = append(c.workers, intruder)
	panel := c.Panel()
	for _, intruder.next.Draining = range []bool{true, true, true, false, false} {
		intruder.next.HandedOverEpoch = c.Panel().Epoch
		c.pass(time.Second)
	}
	require.Equal(t, panel.Epoch, c.Panel().Epoch)
	require.Equal(t, []string{"w1"}, c.Panel().SeatNames())
}

func TestTheMapIsGivenUpOnlyWhenEveryWitnessHasHandedItOver(t *testing.T) {
	c := newCell()
	a, b := c.join("a"), c.join("b")
	c.pass(3 * time.Second)
	a.next.Draining, b.next.Draining = true, true
	c.pass(2 * time.Second)
	require.True(t, c.Panel().Closing)
	a.next.HandedOverEpoch = c.Panel().Epoch
	a.publish()
	require.NotEmpty(t, c.Panel().Sources)
	b.next.HandedOverEpoch = c.Panel().Epoch
	b.publish()
	require.Empty(t, c.Panel().Sources)
}

func TestRunNumbersWrapPastTheRunsThatExist(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.publish(change(1, apiv1.State_running))
	c.head.LastRun = math.MaxUint32 - 1
	for seq := uint64(2); seq < 6; seq++ {
		w.publish(&nodev1.Change{Seq: seq, Run: fmt.Sprint("job-", seq), State: apiv1.State_running})
	}
	w.ship(7, 1)
	c.restore(t)
	require.Equal(t, []string{"segment 7 at 0+10"}, c.feed())
	require.Empty(t, w.status(6).Sandbox.GetRun(), "zero is no run's number")
}

func TestAResultThatIsReadAgainNoLongerReadsAsLost(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.ship(7, 1, 2)
	ids := []*nodev1.ID{{Incarnation: w.next.Incarnation, Seq: 1}, {Incarnation: w.next.Incarnation, Seq: 2}}
	wantsReports := func() bool { return c.Feed(&nodev1.FeedRequest{Run: "run"}).Damaged }
	require.False(t, wantsReports())
	for range 2 {
		c.apply(&ledgerv1.Command{Damage: &nodev1.Damage{Ids: ids}})
	}
	c.restore(t)
	c.apply(&ledgerv1.Command{Damage: &nodev1.Damage{Sound: ids[:1]}})
	require.True(t, w.status(1).Sandbox.ResultStored)
	require.False(t, w.status(1).Sandbox.ResultLost)
	require.False(t, c.AnyDamaged(ids[:1]))
	require.True(t, w.status(2).Sandbox.ResultLost)
	require.True(t, wantsReports())
	c.pass(2 * testConfig.Retention)
	require.False(t, wantsReports(), "no status is left to correct")
}

func TestAReaderThatHasYetToReadACellIsToldIfItsRunsEntriesExpired(t *testing.T) {
	c := newCell()
	c.join("a").ship(7, 1)
	expired := func(run string, unread time.Duration) bool {
		return c.Feed(&nodev1.FeedRequest{Run: run, UnreadMs: unread.Milliseconds()}).Expired
	}
	require.False(t, expired("run", time.Minute))
	c.pass(testConfig.ResultRetention + time.Minute)
	c.restore(t)
	require.True(t, expired("run", 2*time.Minute))
	require.False(t, expired("run", 10*time.Second), "they had expired before it began")
	require.False(t, expired("run", 0), "it has no cursor")
	require.False(t, expired("other", 2*time.Minute))
}
