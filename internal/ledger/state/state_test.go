package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

var testCellID = nodev1.NewCellID(1, 2)

var testConfig = Config{Cells: 1, Retention: time.Minute, ResultRetention: time.Hour}

// A testCell is a ledger of one replica, with a clock that the test moves.
type testCell struct {
	*State
	now     time.Time
	workers []*testWorker
	// notes is what its store has, unless that is down.
	notes       []*nodev1.CommitRequest
	storeIsDown bool
}

type testWorker struct {
	cell   *testCell
	info   *nodev1.WorkerInfo
	next   nodev1.PublishRequest
	silent bool
	deaf   bool
	// Its witness finds no map.
	unsettled bool
}

func newCell() *testCell {
	c := &testCell{State: New(testConfig), now: time.Unix(1000, 0)}
	c.CaughtUp(c.now)
	c.apply(c.Founding(testCellID, false, 0, 1<<40))
	return c
}

func (c *testCell) apply(commands ...*ledgerv1.Command) {
	c.Apply(c.Batch(commands, c.now), c.now)
}

// pass lets time go by, with the workers publishing each second and the chores done.
func (c *testCell) pass(d time.Duration) {
	for range d / time.Second {
		c.now = c.now.Add(time.Second)
		for _, w := range c.workers {
			if !w.silent {
				w.publish()
			}
		}
		c.apply(c.Chores(c.now, true, 0)...)
		c.storeNotes()
	}
}

func (c *testCell) join(host string) *testWorker {
	return c.joinAs(fmt.Sprint("w", len(c.workers)+1), host)
}

func (c *testCell) joinAs(name, host string) *testWorker {
	return c.joinIn("", name, host)
}

func (c *testCell) joinIn(zone, name, host string) *testWorker {
	n := len(c.workers) + 1
	w := &testWorker{cell: c, info: &nodev1.WorkerInfo{Name: name, Host: host, Zone: zone, Boot: uint64(n)}}
	req := &nodev1.JoinRequest{Worker: w.info, Nonce: uint64(n)}
	c.apply(&ledgerv1.Command{Join: req}, &ledgerv1.Command{Join: req})
	w.next.Incarnation, w.next.Name = c.Joined(req).Incarnation, w.info.Name
	c.workers = append(c.workers, w)
	w.publish()
	return w
}

func (w *testWorker) publish(changes ...*nodev1.Change) {
	w.next.Number++
	for _, change := range changes {
		w.next.Settled = max(w.next.Settled, change.Seq+1)
	}
	req := w.next.CloneVT()
	req.Changes = changes
	if w.unsettled {
		req.SettledEpoch = 0
	}
	w.cell.apply(w.cell.Publish(req, w.cell.now))
	if resp := w.cell.Published(req); !w.deaf {
		w.next.Echo, w.next.SettledEpoch = req.Number, resp.Panel.Epoch
	}
}

func (w *testWorker) status(seq uint64) *nodev1.Status {
	return w.cell.Status(sandbox.ID{Incarnation: w.next.Incarnation, Seq: seq}, w.cell.now)
}

func (w *testWorker) ship(nonce uint64, seqs ...uint64) {
	req := &nodev1.CommitRequest{Segment: &nodev1.Segment{BornMs: w.cell.ClockMs(w.cell.now), Nonce: nonce, Folder: w.cell.Folder()}}
	for i, seq := range seqs {
		req.Entries = append(req.Entries, &nodev1.CommitRequest_Entry{
			Incarnation: w.next.Incarnation, Worker: w.info.Name, Exit: change(seq, apiv1.State_exited), Offset: uint32(10 * i), Length: 10,
		})
	}
	w.cell.apply(&ledgerv1.Command{Commit: req})
}

func change(seq uint64, state apiv1.State) *nodev1.Change {
	return &nodev1.Change{Seq: seq, Key: []byte{byte(seq)}, Run: "run", State: state}
}

// feed describes each entry of the run's feed in a few words.
func (c *testCell) feed() (entries []string) {
	for _, e := range c.Feed(&nodev1.FeedRequest{Run: "run", MaxBytes: 1 << 20}).Entries {
		switch {
		case e.Results != nil:
			entries = append(entries, fmt.Sprintf("segment %d at %d+%d", e.Results.Segment.Nonce, e.Results.Offset, e.Results.Length))
		case e.Lost != nil:
			entries = append(entries, fmt.Sprint("lost ", e.Lost[0].Seq))
		default:
			entries = append(entries, fmt.Sprint("result lost ", e.ResultLost[0].Seq))
		}
	}
	return entries
}

func TestASilentWorkerGoesStaleAndThenLostForGood(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.publish(change(1, apiv1.State_running), change(2, apiv1.State_exited))
	require.Equal(t, apiv1.State_accepted, w.status(3).Sandbox.State)

	w.silent = true
	c.pass(5 * time.Second)
	require.True(t, w.status(1).Sandbox.Stale)
	c.pass(6 * time.Second)
	require.Equal(t, apiv1.State_running, w.status(1).Sandbox.State, "no verdict until the fence has fired")
	c.pass(time.Second)
	require.Equal(t, apiv1.State_lost, w.status(3).Sandbox.State)
	require.Equal(t, []string{"lost 1", "result lost 2"}, c.feed())

	w.publish(change(1, apiv1.State_exited))
	w.ship(7, 1, 2)
	require.Equal(t, apiv1.State_lost, w.status(1).Sandbox.State)
	require.Equal(t, []string{"lost 1", "result lost 2", "segment 7 at 0+20"}, c.feed(), "late results are delivered")
}

func TestAWorkerThatCannotHearDoesNotPutOffItsVerdict(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.deaf = true
	c.pass(timing.LostWithin - time.Second) // for EchoAge it looks like one on a slow link
	require.Equal(t, apiv1.State_lost, w.status(1).Sandbox.State)
}

func TestAWorkerWhoseAnswersComeLateKeepsItsLeaseAndIsFlagged(t *testing.T) {
	c := newCell()
	w := c.join("a")
	for range 2 * maxArrivals {
		c.now = c.now.Add(time.Second)
		w.next.Echo = max(w.next.Number, 3) - 2
		w.publish()
		require.True(t, c.Published(&w.next).Renewed)
	}
	require.False(t, w.status(1).Sandbox.Stale)
	c.now = c.now.Add(2 * time.Second)
	require.True(t, w.status(1).Sandbox.Stale, "its state is only as recent as what it echoed")
}

func TestALateEchoRenewsOnlyAsLongAsTheVerdictWaits(t *testing.T) {
	for _, hearsClock := range []bool{false, true} {
		c := newCell()
		w := c.join("a")
		w.deaf = true
		c.now = c.now.Add(timing.EchoAge + 2*time.Second)
		if hearsClock {
			w.next.HeardClockMs = c.ClockMs(c.now.Add(-time.Second))
		}
		w.publish()
		resp, lease := c.Published(&w.next), timing.Lease
		require.Equal(t, hearsClock, resp.Renewed)
		if !hearsClock {
			lease = time.Duration(resp.PartMs) * time.Millisecond
			require.Equal(t, timing.Lease-2*time.Second, lease)
			require.EqualValues(t, 1, resp.PartAfter)
		}
		deadBy := c.now.Add(lease + timing.FenceWithin - timing.Lease)
		c.passInSilence(deadBy.Sub(c.now))
		require.Empty(t, c.verdicts(deadBy, true))
		require.NotEmpty(t, c.verdicts(deadBy.Add(timing.LostAfter-timing.FenceWithin), true))
	}
}

func TestAPublishThatWasHeldUpDoesNotLookRecent(t *testing.T) {
	c := newCell()
	w := c.join("a")
	req := w.next.CloneVT()
	req.Number++
	held := c.Publish(req, c.now)
	c.now = c.now.Add(5 * time.Second)
	c.apply(held)
	require.True(t, w.status(1).Sandbox.Stale)
}

func TestAVerdictComesAfterTheFenceAndBeforeStateIsOverdue(t *testing.T) {
	const tick, commit, deadBy = 100 * time.Millisecond, 300 * time.Millisecond, 10 * time.Second
	for late := tick; late < deadBy; late += tick {
		for _, repeated := range []bool{false, true} {
			// The worker's last publish is late: it was held up, or the answers to the one before were lost.
			c := newCell()
			w := c.join("a")
			before, renewedAt := w.next.CloneVT(), c.now
			c.passInSilence(late)
			if repeated {
				c.apply(c.Publish(before, c.now))
			}
			w.publish()
			if c.Published(&w.next).Renewed {
				renewedAt = c.now
			}

			for len(c.verdicts(c.now, true)) == 0 {
				c.passInSilence(tick)
			}
			require.Greater(t, c.now.Sub(renewedAt), deadBy)
			c.now = c.now.Add(commit)
			require.Nil(t, w.status(1).Error, "%v late, repeated %v", late, repeated)
		}
	}
}

func TestALedgerThatWasAwayDoesNotSayRunning(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.publish(change(1, apiv1.State_running))
	c.now = c.now.Add(15 * time.Second)
	require.True(t, w.status(1).Error.Retryable, "after a pause")
	require.True(t, w.status(1).HeldUp, "so a retry of its create waits for the verdict")

	c.State, _ = Restore(testConfig, c.Checkpoint(), c.now)
	c.CaughtUp(c.now.Add(time.Millisecond))
	require.True(t, w.status(1).Error.Retryable, "after a restart")
	c.pass(time.Second)
	require.True(t, w.status(1).Error.Retryable, "its first publish may have been held up for any time")
	c.pass(time.Second)
	require.Equal(t, apiv1.State_running, w.status(1).Sandbox.State)
}

func TestAfterARestartASilentWorkersVerdictIsNearFromFourSecondsOn(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.publish(change(1, apiv1.State_running))
	c.State, _ = Restore(testConfig, c.Checkpoint(), c.now)
	c.CaughtUp(c.now.Add(time.Millisecond))
	req := &nodev1.StatusRequest{Ids: []*nodev1.ID{sandbox.ID{Incarnation: w.next.Incarnation, Seq: 1}.Proto()}}

	require.Nil(t, c.Statuses(req, c.now.Add(time.Second)), "another replica may know more")
	require.False(t, c.Statuses(req, c.now.Add(4*time.Second)).VerdictNear)
	require.True(t, c.Statuses(req, c.now.Add(4100*time.Millisecond)).VerdictNear)
	c.passInSilence(timing.HurriedLostAfter)
	c.apply(c.verdicts(c.now, true)...)
	resp := c.Statuses(req, c.now.Add(timing.HurriedLostAfter))
	require.False(t, resp.VerdictNear)
	require.Equal(t, apiv1.State_lost, resp.Statuses[0].Sandbox.State)
}

func TestAVerdictLosesToARenewalThatWasLoggedFirst(t *testing.T) {
	c := newCell()
	w := c.join("a")
	c.passInSilence(timing.LostAfter)
	verdicts := c.verdicts(c.now, true)
	require.Len(t, verdicts, 1)
	w.next.HeardClockMs = c.ClockMs(c.now)
	w.publish()
	c.apply(verdicts...)
	require.Equal(t, apiv1.State_accepted, w.status(1).Sandbox.State)
}

func TestAResultCountsOnceEvenAfterItsRecordHasExpired(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.ship(1, 2) // ahead of its publish
	w.publish(change(1, apiv1.State_running), change(2, apiv1.State_running), change(3, apiv1.State_running), change(4, apiv1.State_running))
	w.ship(2, 1, 2, 3)
	want := []string{"segment 1 at 0+10", "segment 2 at 0+10", "segment 2 at 20+10"}
	require.Equal(t, want, c.feed())

	c.pass(2 * time.Minute)
	require.Equal(t, apiv1.Error_expired, w.status(1).Error.Code)
	require.Equal(t, apiv1.State_running, w.status(4).Sandbox.State)
	w.ship(3, 1, 2, 3)
	require.Equal(t, want, c.feed())
	require.Zero(t, c.Digest().Backlog)
}

func TestASegmentIsGarbageOnlyOnceItCanNeverBeCommitted(t *testing.T) {
	c := newCell()
	c.join("a").ship(1, 1)
	segments := &nodev1.Segments{Segments: []*nodev1.Segment{{Nonce: 1, Folder: c.Folder()}, {Nonce: 2, Folder: c.Folder()}}}
	require.Empty(t, c.Garbage(segments).Segments)

	c.pass(commitWindow + time.Second)
	require.Equal(t, segments.Segments[1:], c.Garbage(segments).Segments)
	late := &nodev1.CommitRequest{Segment: segments.Segments[1]}
	c.apply(&ledgerv1.Command{Commit: late})
	require.True(t, c.Committed(late).TooOld)

	c.pass(testConfig.ResultRetention)
	require.Len(t, c.Garbage(segments).Segments, 2)
	require.Empty(t, c.feed())
}

func TestStateLevelsOffUnderChurn(t *testing.T) {
	c := newCell()
	w := c.join("a")
	var sizes []int
	for seq := uint64(1); seq <= 3*3600; seq++ {
		w.ship(seq, seq)
		w.publish(change(seq, apiv1.State_exited))
		c.pass(time.Second)
		if seq%3600 == 0 {
			sizes = append(sizes, len(c.Checkpoint()))
		}
	}
	require.InEpsilon(t, sizes[1], sizes[2], 0.05)
}

func TestACheckpointRestoresEverything(t *testing.T) {
	c := newCell()
	w := c.join("a")
	c.pass(3 * time.Second)
	labelled := change(2, apiv1.State_exited)
	labelled.Labels, labelled.ExitCode, labelled.Reason = map[string]string{"a": "b"}, -3, apiv1.Reason_timeout
	w.publish(change(1, apiv1.State_running), labelled)
	w.ship(1, 2)
	c.apply(&ledgerv1.Command{Decide: &nodev1.DecideRequest{Life: c.Life(), Epoch: c.Panel().Epoch, Fast: c.Panel().Fast, Candidates: []*nodev1.Binding{{Key: []byte{1}, Id: &nodev1.ID{Seq: 1}}}}})
	before, checkpoint := w.status(2), c.Checkpoint()

	var err error
	c.State, err = Restore(testConfig, checkpoint, c.now)
	require.NoError(t, err)
	require.True(t, proto.Equal(before, w.status(2)))
	require.Equal(t, checkpoint, c.Checkpoint())
	require.Len(t, c.Logged(), 1)
}

func TestWitnessesSpreadOverHostsAndAQuietOneIsReplaced(t *testing.T) {
	c := newCell()
	for _, host := range []string{"a", "a", "a", "b", "c"} {
		c.join(host)
		c.pass(3 * time.Second)
	}
	require.Subset(t, c.Panel().SeatNames(), []string{"w4", "w5"})
	require.True(t, c.Panel().Fast)
	epoch := c.Panel().Epoch

	c.now = c.now.Add(5 * time.Second) // the ledger was paused, which is no fault of the witnesses
	c.pass(5 * time.Second)
	require.Equal(t, epoch, c.Panel().Epoch)

	c.workers[4].silent = true
	c.pass(timing.FenceWithin) // before its verdict, which would unseat it anyway
	require.NotContains(t, c.Panel().SeatNames(), "w5")
	c.pass(2 * time.Second)
	require.Len(t, c.Panel().Seats, 3)
	require.True(t, c.Panel().Fast)
}

func TestWitnessesKeepTheirSeatsWhileAllTheWorkersAreCutOff(t *testing.T) {
	c := newCell()
	for _, host := range []string{"a", "b", "c", "d"} {
		c.join(host)
		c.pass(3 * time.Second)
	}
	panel := c.Panel()
	require.NotContains(t, panel.SeatNames(), "w4")
	for _, w := range c.workers[:3] {
		w.silent = true
	}
	c.pass(time.Second) // so w4 is the last to go quiet, and the first to be back
	c.workers[3].silent = true
	c.pass(4 * time.Second)
	c.workers[3].silent = false
	c.pass(time.Second)
	require.Equal(t, panel.Epoch, c.Panel().Epoch)

	c.pass(3 * time.Second)
	require.Contains(t, c.Panel().SeatNames(), "w4")
	c.pass(settlingGrace)
	require.Equal(t, []string{"w4"}, c.Panel().SeatNames(), "now the silence is their own")
}

func TestTheSlowPathKeepsTheFirstWinnerAndRefusesAnOldEpoch(t *testing.T) {
	c := newCell()
	c.join("a")
	c.pass(time.Second)
	decide := func(epoch uint32, seq uint64) []*nodev1.Binding {
		req := &nodev1.DecideRequest{Life: c.Life(), Epoch: epoch, Candidates: []*nodev1.Binding{{Key: []byte{1}, Id: &nodev1.ID{Seq: seq}}}}
		c.apply(&ledgerv1.Command{Decide: req})
		return c.Decided(req).Winners
	}
	epoch := c.Panel().Epoch
	require.Empty(t, decide(epoch-1, 1))
	require.EqualValues(t, 2, decide(epoch, 2)[0].Id.Seq)
	require.EqualValues(t, 2, decide(epoch, 3)[0].Id.Seq)
}

func TestAVoteFromBeforeTheFastPathOpenedIsRefused(t *testing.T) {
	c := newCell()
	c.join("a")
	c.pass(3 * time.Second)
	require.True(t, c.Panel().Fast)
	c.apply(&ledgerv1.Command{Decide: &nodev1.DecideRequest{Life: c.Life(), Epoch: c.Panel().Epoch, Candidates: []*nodev1.Binding{{Id: &nodev1.ID{Seq: 1}}}}})
	require.Empty(t, c.Logged())
}

func TestALeapOfTheClockExpiresNothing(t *testing.T) {
	s := busyCell(time.Unix(1000, 0))
	s.incarnations[1].Last.Settled = 2
	expire := &ledgerv1.Command{Expire: &ledgerv1.Expire{}}
	s.Apply(&ledgerv1.Batch{ClockMs: time.Hour.Milliseconds(), Commands: []*ledgerv1.Command{expire}}, time.Unix(1001, 0))
	require.NotNil(t, s.Status(sandbox.ID{Incarnation: 1, Seq: 1}, time.Unix(1001, 0)).Result)
}

func TestOnlyASandboxThatHasExitedHasAnExitCode(t *testing.T) {
	w := newCell().join("a")
	w.publish(change(1, apiv1.State_running), change(2, apiv1.State_lost), change(3, apiv1.State_exited))
	for seq, want := range map[uint64]*int32{1: nil, 2: nil, 3: new(int32(0)), 4: nil} {
		require.Equal(t, want, w.status(seq).Sandbox.ExitCode, seq)
	}
}

func TestALostSandboxExpiresAndItsLateResultIsStillDeliveredOnce(t *testing.T) {
	c := newCell()
	w, stays := c.join("a"), c.join("b")
	w.publish(change(1, apiv1.State_running), change(2, apiv1.State_exited))
	stays.publish(change(3, apiv1.State_lost))
	w.silent = true
	c.pass(testConfig.Retention - time.Second)
	require.Equal(t, apiv1.State_lost, stays.status(3).Sandbox.GetState())
	c.pass(timing.LostAfter)
	require.Equal(t, apiv1.State_lost, w.status(1).Sandbox.GetState())

	c.pass(testConfig.Retention / 2)
	require.Equal(t, apiv1.Error_expired, w.status(1).Error.GetCode())
	c.pass(timing.KeyKept + maxClockStep)
	var err error
	c.State, err = Restore(testConfig, c.Checkpoint(), c.now)
	require.NoError(t, err)
	w.ship(1, 1, 2)
	for _, status := range []*nodev1.Status{w.status(1), w.status(2), stays.status(3)} {
		require.Equal(t, apiv1.Error_expired, status.Error.GetCode())
	}
	require.Empty(t, c.PublishedBindings(0, new(Walk)), "their keys may have other sandboxes by now")
	w.ship(2, 1, 2)
	c.pass(testConfig.Retention)
	w.ship(3, 1, 2)
	require.Equal(t, []string{"lost 3", "lost 1", "result lost 2", "segment 1 at 0+20"}, c.feed())
}

func TestALossThatWaitedForAQuorumIsKeptForAWholeRetention(t *testing.T) {
	c := newCell()
	w := c.join("host")
	c.pass(10 * time.Second)
	w.publish(change(1, apiv1.State_running))

	var stalled []*ledgerv1.Batch
	for range 2 * testConfig.Retention / time.Second {
		c.now = c.now.Add(time.Second)
		stalled = append(stalled, c.Batch(c.Chores(c.now, true, 0), c.now))
	}
	c.now = c.now.Add(maxClockStep)
	for _, batch := range stalled {
		c.Apply(batch, c.now)
	}

	w.silent = true
	c.pass(testConfig.Retention)
	require.Equal(t, apiv1.State_lost, w.status(1).Sandbox.GetState())
	c.pass(testConfig.Retention / 4)
	require.Equal(t, apiv1.Error_expired, w.status(1).Error.GetCode())
}
