package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const nextLife = 77<<seqBits | 5

// forEachRepair runs a test after an accepted loss, and after a rebuild. The old cell has one worker, and the disk that survives an
// accepted loss knows only that its sandbox 1 runs.
func forEachRepair(t *testing.T, test func(t *testing.T, w *testWorker, repair func() *testCell)) {
	for _, how := range []string{"accepted loss", "rebuild"} {
		t.Run(how, func(t *testing.T) {
			old := newCell()
			w := old.join("a")
			w.publish(change(1, apiv1.State_running))
			checkpoint := old.Checkpoint()
			old.pass(3 * time.Second)
			test(t, w, func() *testCell {
				if how == "rebuild" {
					return old.rebuild(nextLife)
				}
				return old.acceptLoss(t, checkpoint, nextLife)
			})
		})
	}
}

// rebuild returns the cell that follows this one on empty disks.
func (c *testCell) rebuild(life uint64) *testCell {
	next := &testCell{State: New(testConfig), now: c.now}
	next.CaughtUp(c.now)
	next.apply(next.Founding(c.CellID(), true, 0, life))
	return next
}

// rejoin brings a worker of an earlier life to this one, with all that it remembers. It has yet to hand its news in.
func (c *testCell) rejoin(old *testWorker) *testWorker {
	w := &testWorker{cell: c, info: old.info}
	req := &nodev1.JoinRequest{Worker: w.info, Nonce: 9, Previous: old.next.Incarnation, LastPanel: old.cell.Panel(), HasMap: true}
	c.apply(&ledgerv1.Command{Join: req})
	w.next.Incarnation, w.next.Name, w.next.EarlierNews = c.Joined(req).Incarnation, w.info.Name, true
	c.workers = append(c.workers, w)
	w.publish()
	return w
}

// commitOf returns the commit of a segment in some cell's folder, with results of this worker's incarnation.
func (w *testWorker) commitOf(c *testCell, nonce uint64, seqs ...uint64) *nodev1.CommitRequest {
	req := &nodev1.CommitRequest{Segment: &nodev1.Segment{BornMs: c.ClockMs(c.now), Nonce: nonce, Folder: c.Folder()}}
	for i, seq := range seqs {
		req.Entries = append(req.Entries, &nodev1.CommitRequest_Entry{
			Incarnation: w.next.Incarnation, Worker: w.info.Name, Exit: change(seq, apiv1.State_exited), Offset: uint32(10 * i), Length: 10,
		})
	}
	return req
}

func (c *testCell) recommit(commits ...*nodev1.CommitRequest) {
	for _, req := range commits {
		req.Reindex = true
		c.apply(&ledgerv1.Command{Commit: req})
	}
}

// reindexAll does a collector's work.
func (c *testCell) reindexAll(commits ...*nodev1.CommitRequest) {
	c.recommit(commits...)
	c.apply(&ledgerv1.Command{Reindexed: c.Life()})
}

// reads says in a word what one of an earlier life's sandboxes reads.
func (c *testCell) reads(old *testWorker, seq uint64) string {
	status := c.Status(sandbox.ID{Incarnation: old.next.Incarnation, Seq: seq}, c.now)
	if status.Error != nil {
		return status.Error.Code.String()
	}
	return status.Sandbox.State.String()
}

func (c *testCell) restart(t *testing.T) {
	restored, err := Restore(testConfig, c.Checkpoint(), c.now)
	require.NoError(t, err)
	restored.CaughtUp(c.now)
	c.State = restored
}

func TestAnEarlierLifesSegmentIsDeletedOnlyOnceItHasBeenIndexedAndHasExpired(t *testing.T) {
	forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
		indexed, unseen := w.commitOf(w.cell, 1, 1), w.commitOf(w.cell, 2, 2)
		both := &nodev1.Segments{Segments: []*nodev1.Segment{indexed.Segment, unseen.Segment}}
		c := repair()
		c.pass(2 * commitWindow)
		require.Empty(t, c.Garbage(both).Segments)

		c.reindexAll(indexed)
		c.pass(testConfig.ResultRetention - time.Minute)
		require.Empty(t, c.Garbage(both).Segments)
		c.pass(2 * time.Minute)
		c.restart(t)
		require.Equal(t, both.Segments[:1], c.Garbage(both).Segments)
	})
}

func TestANewLifeCountsEachResultOfTheStoreAndTheSpoolsOnce(t *testing.T) {
	forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
		stored, repeated := w.commitOf(w.cell, 1, 1, 2), w.commitOf(w.cell, 2, 2)
		c := repair()
		require.True(t, c.NeedsReindex())
		c.reindexAll(stored, stored, repeated)
		require.False(t, c.NeedsReindex())

		spooled := w.commitOf(c, 3, 2, 3)
		c.apply(&ledgerv1.Command{Commit: spooled})
		require.Empty(t, c.Committed(spooled).Refused)
		want := []string{"segment 1 at 0+20", "segment 3 at 10+10"}
		require.Equal(t, want, c.feed())

		c.pass(3 * testConfig.Retention)
		c.restart(t)
		require.Empty(t, c.incarnations[w.next.Incarnation].records)
		require.Equal(t, "expired", c.reads(w, 2))
		c.apply(&ledgerv1.Command{Commit: w.commitOf(c, 4, 1, 2, 3)})
		require.Equal(t, want, c.feed(), "even after their records have gone")

		forged := w.commitOf(c, 5, 4)
		forged.Entries[0].Worker = "another"
		c.apply(&ledgerv1.Command{Commit: forged})
		require.Len(t, c.Committed(forged).Refused, 1)
	})
}

func TestASegmentThatWasIndexedWhileItWasBeingWrittenIsNotAcknowledged(t *testing.T) {
	forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
		whole, begun := w.commitOf(w.cell, 1, 1, 2), w.commitOf(w.cell, 1, 1)
		c := repair()
		c.reindexAll(begun)
		c.apply(&ledgerv1.Command{Commit: whole})
		require.Equal(t, []string{"segment 1 at 0+10"}, c.feed())
		require.True(t, c.Committed(whole).TooOld, "or the worker would delete the only copy of the second result")

		c.apply(&ledgerv1.Command{Commit: w.commitOf(c, 2, 1, 2)})
		require.Equal(t, []string{"segment 1 at 0+10", "segment 2 at 10+10"}, c.feed())
	})
}

func TestASegmentThatTurnsUpLateStillCounts(t *testing.T) {
	forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
		unread := w.commitOf(w.cell, 1, 1)
		c := repair()
		c.rejoin(w).next.EarlierNews = false
		c.reindexAll()
		c.pass(2 * commitWindow)
		c.restart(t)
		require.False(t, c.Recovering())
		require.Len(t, c.Unindexed([]*nodev1.Segment{unread.Segment}).Segments, 1)
		require.Empty(t, c.Garbage(&nodev1.Segments{Segments: []*nodev1.Segment{unread.Segment}}).Segments)

		c.reindexAll(unread)
		require.Contains(t, c.feed(), "segment 1 at 0+10")
	})
}

func TestASecondRepairDuringTheIndexingCountsEachResultOnce(t *testing.T) {
	forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
		first, second := w.commitOf(w.cell, 1, 1), w.commitOf(w.cell, 2, 1, 2)
		first.Reindex = true
		between := repair()
		between.apply(&ledgerv1.Command{Commit: first})
		c := between.acceptLossIn(t, 2)
		spooled := w.commitOf(between, 3, 2, 3) // only the lost entries had its commit

		c.apply(&ledgerv1.Command{Reindexed: between.Life()})
		require.True(t, c.NeedsReindex())
		c.reindexAll(first, second, spooled)
		require.Equal(t, []string{"segment 1 at 0+10", "segment 2 at 10+10", "segment 3 at 10+10"}, c.feed())
	})
}

func TestAnOldResultReturnsToTheFeedWithoutARecord(t *testing.T) {
	forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
		old, repeated := w.commitOf(w.cell, 1, 5, 6), w.commitOf(w.cell, 2, 6)
		old.AgeMs = time.Hour.Milliseconds()
		c := repair()
		c.reindexAll(old, repeated)
		c.restart(t)
		require.Equal(t, []string{"segment 1 at 0+20"}, c.feed())
		require.Equal(t, "expired", c.reads(w, 5))
	})
}

func TestANewLifeCallsNothingLostUntilItHasAskedEveryone(t *testing.T) {
	forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
		stored := w.commitOf(w.cell, 1, 1, 2)
		stored.Entries[1].Damaged = true
		c := repair()
		reads := func() []string { return []string{c.reads(w, 1), c.reads(w, 2), c.reads(w, 3), c.reads(w, 4)} }
		const wait = "unavailable"
		require.Equal(t, []string{wait, wait, wait, wait}, reads())

		back := c.rejoin(w)
		late := &nodev1.PublishRequest{Incarnation: w.next.Incarnation, Name: w.info.Name, Number: 1}
		c.apply(c.Publish(late, c.now))
		require.True(t, c.Published(late).Ended)
		running := &nodev1.Binding{Id: &nodev1.ID{Incarnation: w.next.Incarnation, Seq: 4}, Run: "run", Worker: w.info.Name}
		exited := &nodev1.Binding{Id: &nodev1.ID{Incarnation: w.next.Incarnation, Seq: 3}, Run: "run", Worker: w.info.Name}
		c.apply(&ledgerv1.Command{PartlyReindexed: &nodev1.ReindexRequest{Life: c.Life(), NotesRead: true}})
		c.apply(&ledgerv1.Command{Adopt: &nodev1.AdoptRequest{Winners: []*nodev1.Binding{running, exited}}})
		c.pass(absentWorkerWait + time.Second)
		require.Equal(t, []string{wait, wait, wait, wait}, reads(), "the store has not been read")

		c.reindexAll(stored)
		c.restart(t)
		c.pass(time.Second)
		require.Equal(t, []string{"exited", wait, wait, wait}, reads(), "its worker has more")
		require.True(t, c.Recovering())

		c.hearAnotherWitness()
		c.apply(&ledgerv1.Command{Commit: w.commitOf(c, 2, 3)})
		back.next.EarlierNews = false
		c.pass(time.Second)
		require.Equal(t, []string{"exited", "exited", "exited", "lost"}, reads())
		require.Equal(t, []string{"segment 1 at 0+10", "segment 2 at 0+10", "result lost 2", "lost 4"}, c.feed())
		require.False(t, c.Recovering())
	})
}

func TestANewLifeCallsNothingLostWhileItsWorkerStaysAway(t *testing.T) {
	forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
		c := repair()
		c.reindexAll()
		c.apply(&ledgerv1.Command{Adopt: &nodev1.AdoptRequest{Winners: []*nodev1.Binding{w.binding(1), w.binding(2)}}})
		c.pass(absentWorkerWait - time.Second)
		require.Empty(t, c.feed())
		c.pass(2 * time.Second)
		c.restart(t)
		require.Equal(t, []string{"lost 1", "lost 2"}, c.feed(), "no reader waits for ever")
		require.False(t, c.Recovering())
		reads := func() []string { return []string{c.reads(w, 1), c.reads(w, 2), c.reads(w, 3), c.reads(w, 4)} }
		require.Equal(t, []string{"unavailable", "unavailable", "unavailable", "unavailable"}, reads(), "each may have read exited")

		back := c.rejoin(w)
		c.hearAnotherWitness()
		c.apply(&ledgerv1.Command{Commit: w.commitOf(c, 1, 1, 3)})
		require.Contains(t, c.feed(), "segment 1 at 0+20", "a late result is still delivered")
		back.next.EarlierNews = false
		c.pass(time.Second)
		require.Equal(t, []string{"exited", "lost", "exited", "lost"}, reads())
	})
}

func TestANewLifeSeatsNobodyWhileTheLastWitnessesMayVote(t *testing.T) {
	for _, witnessIsBack := range []bool{true, false} {
		forEachRepair(t, func(t *testing.T, witness *testWorker, repair func() *testCell) {
			bystander := &testWorker{cell: witness.cell, info: &nodev1.WorkerInfo{Name: "bystander", Boot: 99}}
			c := repair()
			c.reindexAll(witness.cell.notes...)
			c.rejoin(bystander)
			c.pass(20 * time.Second)
			wait := deafWitnessGrace - 20*time.Second
			if witnessIsBack {
				c.rejoin(witness)
				wait = lastLifeEndsWithin
			}
			c.pass(wait - time.Second)
			require.Empty(t, c.Panel().Seats)
			c.pass(time.Second)
			require.NotEmpty(t, c.Panel().Seats)
			require.Len(t, c.Panel().EarlierMaps, len(c.workers))
		})
	}
}

func TestARunIsNotKilledUntilTheLastLifeIsFenced(t *testing.T) {
	forEachRepair(t, func(t *testing.T, _ *testWorker, repair func() *testCell) {
		c := repair()
		req := &nodev1.CancelRunRequest{Run: "run", Began: c.Now(c.now)}
		c.apply(&ledgerv1.Command{CancelRun: req})
		c.pass(lastLifeEndsWithin - time.Second)
		require.False(t, c.KillProgress().CarriedOut("run", c.CancelNumber(req)))
		c.pass(time.Second)
		require.True(t, c.KillProgress().CarriedOut("run", c.CancelNumber(req)))
	})
}

func TestAWorkerThatAlwaysHasMoreNewsDoesNotStopListsForEver(t *testing.T) {
	forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
		c := repair()
		c.reindexAll()
		c.rejoin(w)
		c.apply(&ledgerv1.Command{Adopt: &nodev1.AdoptRequest{Winners: []*nodev1.Binding{w.binding(1)}}})
		c.pass(listsWaitForNews)
		require.False(t, c.Recovering())
		walk := &Walk{}
		require.Empty(t, c.List(&nodev1.ListRequest{Run: "run"}, walk, c.now))
		require.True(t, walk.Unsure)
	})
}

func TestALossDoesNotWaitForOldSegments(t *testing.T) {
	old := newCell()
	w, unnoted := old.joinWithSecret("a"), &testWorker{cell: old, info: &nodev1.WorkerInfo{Name: "unnoted"}}
	unnoted.next.Incarnation = w.next.Incarnation + 1
	old.pass(time.Second)
	recent, outlived := w.commitOf(old, 1, 2), w.commitOf(old, 2, 1)
	outlived.AgeMs = time.Hour.Milliseconds()

	c := old.rebuild(nextLife)
	c.recommit(old.notes...)
	c.apply(&ledgerv1.Command{PartlyReindexed: &nodev1.ReindexRequest{Life: c.Life(), NotesRead: true}})
	held := []*nodev1.Binding{w.binding(2).Sealed([]byte("a")), w.binding(3).Sealed([]byte("a")), unnoted.binding(4)}
	c.apply(&ledgerv1.Command{Adopt: &nodev1.AdoptRequest{Winners: held}})
	c.comeBack(w)
	c.comeBack(unnoted)
	require.Empty(t, c.feed())

	c.recommit(recent)
	c.apply(&ledgerv1.Command{PartlyReindexed: &nodev1.ReindexRequest{Life: c.Life(), RecentRead: true}})
	c.restart(t)
	require.Equal(t, []string{"segment 1 at 0+10", "lost 3"}, c.feed())
	require.Equal(t, []string{"exited", "lost", "unavailable"}, []string{c.reads(w, 2), c.reads(w, 3), c.reads(unnoted, 4)})

	c.pass(listsWaitForNews)
	require.False(t, c.Recovering())
	walk := &Walk{}
	c.List(&nodev1.ListRequest{Run: "only in old segments"}, walk, c.now)
	require.True(t, walk.Unsure)

	c.reindexAll(outlived)
	require.Equal(t, []string{"segment 1 at 0+10", "lost 3", "segment 2 at 0+10", "lost 4"}, c.feed())
}

func TestALifeWithAShorterRetentionThanTheLastWaitsForOldSegments(t *testing.T) {
	old := newCell()
	old.head.Retentions = retentions(2*time.Hour, 24*time.Hour)
	w := old.joinWithSecret("a")
	stored := w.commitOf(old, 1, 1)
	old.apply(&ledgerv1.Command{Commit: stored})
	old.pass(2 * time.Second)
	stored.AgeMs = time.Hour.Milliseconds()

	c := old.rebuild(nextLife)
	c.recommit(old.notes...)
	c.apply(&ledgerv1.Command{PartlyReindexed: &nodev1.ReindexRequest{Life: c.Life(), NotesRead: true, RecentRead: true}})
	c.apply(&ledgerv1.Command{Adopt: &nodev1.AdoptRequest{Winners: []*nodev1.Binding{w.binding(1).Sealed([]byte("a"))}}})
	c.comeBack(w)
	c.reindexAll(stored)
	require.Equal(t, []string{"segment 1 at 0+10"}, c.feed())
}

func TestASandboxThatItsWorkerSawExitNeverReadsLostThoughTheStoreWentBackToo(t *testing.T) {
	forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
		c := repair()
		c.reindexAll(append(w.cell.notes, w.commitOf(w.cell, 1, 4))...)
		exits := &nodev1.Exits{Incarnations: []*nodev1.Exits_Incarnation{{Number: w.next.Incarnation, Seqs: new(nodev1.SeqSet).With(1).With(2)}}}
		c.apply(&ledgerv1.Command{Join: &nodev1.JoinRequest{Worker: w.info, Nonce: 9, Previous: w.next.Incarnation + 1, PreviousExits: exits}})
		c.comeBack(w)
		require.Equal(t, []string{"unavailable", "unavailable", "lost"}, []string{c.reads(w, 1), c.reads(w, 2), c.reads(w, 3)})
	})
}
