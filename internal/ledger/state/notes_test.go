package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// storeNotes does a collector's work.
func (c *testCell) storeNotes() {
	for !c.storeIsDown && c.NotesDue() {
		id := &nodev1.Segment{BornMs: c.ClockMs(c.now), Nonce: 1<<32 + uint64(len(c.notes)), Notes: true, Folder: c.Folder()}
		req := &nodev1.CommitRequest{Segment: id, Notes: c.DueNotes()}
		c.apply(&ledgerv1.Command{Commit: req})
		if c.Committed(req).TooOld {
			return
		}
		c.notes = append(c.notes, req)
	}
}

// comeBack rejoins a worker that has no news, and lets the last life end.
func (c *testCell) comeBack(old *testWorker) {
	c.rejoin(old).next.EarlierNews = false
	c.pass(lastLifeEndsWithin + time.Second)
}

func TestASandboxThatReadLostStaysLostThoughItsResultCameLate(t *testing.T) {
	for _, notesComeFirst := range []bool{true, false} {
		forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
			w.publish(change(2, apiv1.State_exited))
			w.silent = true
			w.cell.pass(timing.LostWithin)
			late := w.commitOf(w.cell, 1, 1, 3)
			w.cell.apply(&ledgerv1.Command{Commit: late})
			w.cell.pass(time.Second)

			c := repair()
			if !notesComeFirst {
				late.Reindex = true
				c.apply(&ledgerv1.Command{Commit: late}, &ledgerv1.Command{PartlyReindexed: &nodev1.ReindexRequest{Life: c.Life(), DoneInPart: true}})
				require.Equal(t, "unavailable", c.reads(w, 1))
			}
			c.reindexAll(append(w.cell.notes, late)...)
			c.pass(lastLifeEndsWithin + time.Second) // its worker never comes back
			c.restart(t)
			require.Equal(t, []string{"lost", "exited", "lost", "lost"}, []string{c.reads(w, 1), c.reads(w, 2), c.reads(w, 3), c.reads(w, 4)})
			require.Subset(t, c.feed(), []string{"result lost 2", "segment 1 at 0+20"})
			require.Equal(t, w.cell.head.Counts.String(), c.head.Counts.String())
		})
	}
}

func TestWhatHadExpiredStaysExpiredAndItsLossReturnsToTheFeed(t *testing.T) {
	for _, backwards := range []bool{true, false} {
		forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
			stored := w.commitOf(w.cell, 1, 2)
			w.publish(change(2, apiv1.State_exited))
			w.cell.apply(&ledgerv1.Command{Commit: stored})
			w.silent = true
			w.cell.pass(2 * testConfig.Retention)

			c := repair()
			if backwards {
				slices.Reverse(w.cell.notes)
			}
			c.reindexAll(append(w.cell.notes, stored)...)
			c.comeBack(w)
			c.restart(t)
			require.Equal(t, []string{"expired", "expired"}, []string{c.reads(w, 1), c.reads(w, 2)})
			require.Equal(t, []string{"lost 1", "segment 1 at 0+10"}, c.feed())
		})
	}
}

func TestALossDoesNotExpireUntilItHasBeenNoted(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.publish(change(1, apiv1.State_running))
	w.silent, c.storeIsDown = true, true
	c.pass(2 * testConfig.Retention)
	c.restart(t)
	require.Equal(t, "lost", c.reads(w, 1), "or its witnesses would forget it too")
	c.storeIsDown = false
	c.pass(testConfig.Retention / 4)
	require.Equal(t, "expired", c.reads(w, 1))
	require.False(t, c.NotesDue())
}

func TestManyLossesAreNotedInBoundedPieces(t *testing.T) {
	const losses = 20_000
	old := newCell()
	w := old.join("a")
	var running []*nodev1.Change
	for seq := range uint64(losses) {
		running = append(running, change(seq+1, apiv1.State_running))
	}
	w.publish(running...)
	w.silent = true
	old.pass(timing.LostWithin)
	for _, req := range old.notes {
		require.Less(t, req.SizeVT(), 2*maxNotesBytes)
	}
	c := old.rebuild(nextLife)
	c.reindexAll(old.notes...)
	require.EqualValues(t, losses, c.FeedHead())
}

func TestNothingReadsLostWhilePartOfTheStoreIsUnread(t *testing.T) {
	forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
		unread := w.commitOf(w.cell, 1, 1)
		c := repair()
		c.apply(&ledgerv1.Command{PartlyReindexed: &nodev1.ReindexRequest{Life: c.Life(), NotesRead: true, DoneInPart: true}})
		c.apply(&ledgerv1.Command{Adopt: &nodev1.AdoptRequest{Winners: []*nodev1.Binding{w.binding(1), w.binding(2)}}})
		c.apply(&ledgerv1.Command{Adopt: &nodev1.AdoptRequest{Winners: []*nodev1.Binding{w.binding(3)}, Fenced: true}})
		c.comeBack(w)
		c.restart(t)
		reads := func() []string { return []string{c.reads(w, 1), c.reads(w, 2), c.reads(w, 3), c.reads(w, 4)} }
		require.Equal(t, []string{"unavailable", "unavailable", "lost", "unavailable"}, reads())
		require.Equal(t, []string{"lost 3", "lost 1", "lost 2"}, c.feed(), "no reader waits for the store")
		walk := &Walk{}
		require.Len(t, c.List(&nodev1.ListRequest{Run: "run"}, walk, c.now), 1)
		require.True(t, walk.Unsure)

		c.reindexAll(unread)
		require.Equal(t, []string{"exited", "lost", "lost", "lost"}, reads())
		require.EqualValues(t, 2, c.head.Counts.Lost)
	})
}

func TestASandboxThatReadExitedNeverReadsLostThoughItsSegmentIsMissing(t *testing.T) {
	forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
		missing := w.commitOf(w.cell, 1, 1, 2)
		w.cell.apply(&ledgerv1.Command{Commit: missing})
		w.cell.pass(time.Second)

		c := repair()
		c.reindexAll(w.cell.notes...)
		c.apply(&ledgerv1.Command{Adopt: &nodev1.AdoptRequest{Winners: []*nodev1.Binding{w.binding(1), w.binding(3)}}})
		c.comeBack(w)
		c.restart(t)
		reads := func() []string { return []string{c.reads(w, 1), c.reads(w, 2), c.reads(w, 3)} }
		require.Equal(t, []string{"unavailable", "unavailable", "lost"}, reads())
		c.reindexAll(missing)
		require.Equal(t, []string{"exited", "exited", "lost"}, reads())
	})
}

func TestAGuessedLossIsStillAGuessAfterASecondRepair(t *testing.T) {
	forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
		between := repair()
		between.reindexAll()
		between.apply(&ledgerv1.Command{Adopt: &nodev1.AdoptRequest{Winners: []*nodev1.Binding{w.binding(1)}}})
		between.pass(absentWorkerWait + time.Second)

		c := between.rebuild(nextLife + 1<<50)
		c.reindexAll(between.notes...)
		c.pass(absentWorkerWait + time.Second)
		require.Equal(t, []string{"lost 1"}, c.feed())
		require.Equal(t, "unavailable", c.reads(w, 1))
		c.hearAnotherWitness()
		c.apply(&ledgerv1.Command{Commit: w.commitOf(c, 1, 1)})
		require.Equal(t, "exited", c.reads(w, 1))
	})
}

func (w *testWorker) binding(seq uint64) *nodev1.Binding {
	return &nodev1.Binding{Id: &nodev1.ID{Incarnation: w.next.Incarnation, Seq: seq}, Key: []byte{byte(seq)}, Run: "run", Worker: w.info.Name}
}

// joinWithSecret joins as a real worker does.
func (c *testCell) joinWithSecret(name string) *testWorker {
	w := &testWorker{cell: c, info: &nodev1.WorkerInfo{Name: name}, silent: true}
	req := &nodev1.JoinRequest{Worker: w.info, Secret: []byte(name)}
	c.apply(&ledgerv1.Command{Join: req})
	w.next.Incarnation, w.next.Name = c.Joined(req).Incarnation, name
	return w
}

func TestAWorkerCannotTakeAnothersEarlierIncarnation(t *testing.T) {
	old := newCell()
	honest := old.joinWithSecret("honest")
	old.pass(time.Second)
	thief := &testWorker{cell: old, info: &nodev1.WorkerInfo{Name: "thief"}}
	thief.next.Incarnation = honest.next.Incarnation

	c := old.rebuild(nextLife)
	c.rejoin(thief)
	early := thief.commitOf(c, 1, 1)
	c.apply(&ledgerv1.Command{Commit: early})
	require.True(t, c.Committed(early).TooOld)

	c.reindexAll(old.notes...)
	forged, own := thief.commitOf(c, 2, 1), honest.commitOf(c, 3, 1)
	c.apply(&ledgerv1.Command{Commit: forged}, &ledgerv1.Command{Commit: own})
	require.Len(t, c.Committed(forged).Refused, 1)
	require.Equal(t, []string{"segment 3 at 0+10"}, c.feed())
}

func TestAWitnessCannotMakeUpAnothersSandbox(t *testing.T) {
	for _, repaired := range []bool{false, true} {
		c := newCell()
		w := c.joinWithSecret("honest")
		c.pass(timing.LostWithin)
		if repaired {
			notes := c.notes
			c = c.rebuild(nextLife)
			c.reindexAll(notes...)
			c.pass(lastLifeEndsWithin + time.Second)
		}
		sealed := func(seq uint64) *nodev1.Binding { return w.binding(seq).Sealed([]byte("honest")) }
		otherID, otherRun, otherKey := sealed(1), sealed(1), sealed(1)
		otherID.Id.Seq, otherRun.Run, otherKey.Key = 2, "another", []byte("another")
		lies := []*nodev1.Binding{w.binding(3), w.binding(4).Sealed([]byte("guess")), otherID, otherRun, otherKey}
		c.apply(&ledgerv1.Command{Adopt: &nodev1.AdoptRequest{Winners: lies}})
		require.Zero(t, c.FeedHead())
		c.apply(&ledgerv1.Command{Adopt: &nodev1.AdoptRequest{Winners: []*nodev1.Binding{sealed(1)}}})
		require.Equal(t, []string{"lost 1"}, c.feed())
	}
}

func TestScatteredFallingNumbersDoNotMakeNotesCostly(t *testing.T) {
	const changes = 100_000
	c := newCell()
	w := c.join("a")
	var falling []*nodev1.Change
	for n := range uint64(changes) {
		falling = append(falling, change((changes-n)<<10, apiv1.State_lost))
	}
	w.publish(falling...)
	require.Less(t, len(c.incarnations[w.next.Incarnation].UnnotedLosses.Words), changes/4, "each new word moves those after it")
}

func TestAKeyWhoseSandboxExpiredJustBeforeARepairIsStillKeptForAWhile(t *testing.T) {
	forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
		w.ship(1, 1)
		for w.cell.reads(w, 1) != "expired" {
			w.cell.pass(time.Second)
		}
		c := repair()
		c.reindexAll(w.cell.notes...)
		audit := &nodev1.AuditRequest{Ids: []*nodev1.ID{w.binding(1).Id}}
		require.Equal(t, nodev1.AuditResponse_JUST_EXPIRED, c.Audit(audit).Fates[0])
		c.pass(2 * timing.KeyKept)
		require.Equal(t, nodev1.AuditResponse_EXPIRED, c.Audit(audit).Fates[0])
	})
}

func TestALossWhoseLateResultOutranItsNotesIsStillALossAfterASecondRepair(t *testing.T) {
	forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
		w.silent = true
		w.cell.pass(timing.LostWithin)

		between := repair()
		between.apply(&ledgerv1.Command{PartlyReindexed: &nodev1.ReindexRequest{Life: between.Life(), DoneInPart: true}})
		late := w.commitOf(between, 1000, 1)
		between.apply(&ledgerv1.Command{Commit: late})
		between.pass(time.Second)
		between.reindexAll(w.cell.notes...)
		between.comeBack(w)
		require.Equal(t, "lost", between.reads(w, 1))

		for _, notes := range [][]*nodev1.CommitRequest{slices.Concat(w.cell.notes, between.notes), slices.Concat(between.notes, w.cell.notes)} {
			c := between.rebuild(nextLife + 1<<50)
			c.reindexAll(append(notes, late)...)
			c.comeBack(w)
			require.Equal(t, "lost", c.reads(w, 1))
		}
	})
}

// unsweptNotes returns those that the store still has.
func (c *testCell) unsweptNotes() []*nodev1.CommitRequest {
	return slices.DeleteFunc(slices.Clone(c.notes), func(req *nodev1.CommitRequest) bool {
		return len(c.Garbage(&nodev1.Segments{Segments: []*nodev1.Segment{req.Segment}}).Segments) > 0
	})
}

func TestWhatExpiredLongAgoStaysExpiredThoughItsFirstNotesAreGone(t *testing.T) {
	for name, first := range map[string]*nodev1.Change{
		"idle":       change(1, apiv1.State_lost),
		"long-lived": change(1, apiv1.State_running),
		"abandoned":  {Seq: 1, Abandoned: true},
		"unsettled":  {Seq: 3, Abandoned: true}, // and nothing was ever heard of 1
	} {
		for _, dies := range []bool{false, true} {
			old := newCell()
			w := old.join("a")
			w.publish(first, change(2, apiv1.State_exited))
			w.ship(1, 2)
			w.silent = dies
			old.pass(testConfig.ResultRetention + commitWindow + 2*testConfig.Retention)
			require.Equal(t, "expired", old.reads(w, 2))

			c := old.rebuild(nextLife)
			c.reindexAll(old.unsweptNotes()...)
			c.apply(&ledgerv1.Command{Adopt: &nodev1.AdoptRequest{Winners: []*nodev1.Binding{w.binding(1)}}})
			c.comeBack(w)
			c.restart(t)
			require.Equal(t, "expired", c.reads(w, 2), name)
			require.Equal(t, old.reads(w, 1) == "expired", c.reads(w, 1) == "expired", name)
		}
	}
}

func TestAnExceptionInOneNoteExpiresByAnother(t *testing.T) {
	for _, backwards := range []bool{false, true} {
		old := newCell()
		w := old.join("a")
		notes := []*nodev1.Notes_Incarnation{
			{Number: w.next.Incarnation, ExpiredBelow: 4, Unexpired: new(nodev1.SeqSet).With(1).With(2)},
			{Number: w.next.Incarnation, ExpiredBelow: 6, Unexpired: new(nodev1.SeqSet).With(2).With(5)},
		}
		if backwards {
			slices.Reverse(notes)
		}
		c := old.rebuild(nextLife)
		c.reindexAll(&nodev1.CommitRequest{Segment: &nodev1.Segment{Notes: true}, Notes: &nodev1.Notes{Incarnations: notes}})
		for seq := uint64(1); seq < 7; seq++ {
			require.Equal(t, seq == 1 || seq == 3 || seq == 4, c.reads(w, seq) == "expired", seq)
		}
	}
}

func TestNothingReadsLostOfAnIncarnationThatOnlyItsWorkerRemembers(t *testing.T) {
	old := newCell()
	w := old.join("a")
	c := old.rebuild(nextLife)
	c.reindexAll()
	c.comeBack(w)
	require.Equal(t, "unavailable", c.reads(w, 1))
}

func TestNobodyCanMakeUpAnothersLossBeforeTheNotesAreRead(t *testing.T) {
	for _, fenced := range []bool{false, true} {
		old := newCell()
		honest := old.joinWithSecret("honest")
		old.pass(time.Second)
		lie := honest.binding(1)
		lie.Worker = "thief"

		c := old.rebuild(nextLife)
		c.apply(&ledgerv1.Command{Adopt: &nodev1.AdoptRequest{Winners: []*nodev1.Binding{lie}, Fenced: fenced}})
		c.reindexAll(old.notes...)
		c.comeBack(honest)
		require.Empty(t, c.feed())
	}
}

func TestAKeyThatOnlyItsWorkerKnowsIsTakenBeforeWitnessesAreSeatedThoughTheStoreIsDown(t *testing.T) {
	old := newCell()
	w := old.join("a")
	c := old.rebuild(nextLife)
	c.rejoin(w)
	report := &nodev1.AdoptRequest{Winners: []*nodev1.Binding{w.binding(1)}, Fenced: true}
	c.pass(deafWitnessGrace - lastLifeEndsWithin)
	require.False(t, c.PutsOff(report))
	c.apply(&ledgerv1.Command{Adopt: report})
	require.Empty(t, c.Panel().Seats)
	require.Len(t, c.PublishedBindings(0, &Walk{}), 1)
}

func TestNothingReadsExpiredUntilThatHasBeenNoted(t *testing.T) {
	forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
		old, stored := w.cell, w.commitOf(w.cell, 1, 1)
		old.apply(&ledgerv1.Command{Commit: stored})
		old.storeIsDown = true
		old.pass(2 * testConfig.Retention)
		old.restart(t)
		c := repair()
		c.reindexAll(append(old.notes, stored)...)
		require.Equal(t, []string{"exited", "exited"}, []string{old.reads(w, 1), c.reads(w, 1)})

		old.storeIsDown = false
		old.storeNotes()
		require.Equal(t, "expired", old.reads(w, 1))
	})
}

func TestAnExpiryThatWasNotedAheadComesWhenItIsDue(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.publish(change(1, apiv1.State_exited))
	w.ship(1, 1)
	expire := &ledgerv1.Command{Expire: &ledgerv1.Expire{}}
	c.pass(testConfig.Retention + 2*time.Second)
	c.apply(expire)
	c.storeNotes()
	c.restart(t)
	require.Equal(t, "exited", c.reads(w, 1))
	c.storeIsDown = true
	c.pass(2 * time.Second)
	c.apply(expire)
	require.Equal(t, "expired", c.reads(w, 1))
}

func TestAnExitThatOutlastsItsResultAndItsFirstNotesDoesNotReadLost(t *testing.T) {
	old := newCell()
	old.head.Retentions = retentions(time.Hour, time.Minute)
	w := old.joinWithSecret("a")
	w.publish(change(1, apiv1.State_exited))
	w.ship(1, 1)
	old.pass(5 * time.Minute)

	c := old.rebuild(nextLife)
	c.reindexAll(old.unsweptNotes()...)
	c.comeBack(w)
	require.Equal(t, []string{"exited", "unavailable"}, []string{old.reads(w, 1), c.reads(w, 1)})
}

func TestAnOldIDStaysExpiredWhenOnlyTheNextLifesNotesAreLeft(t *testing.T) {
	old := newCell()
	w := old.joinWithSecret("a")
	w.publish(change(1, apiv1.State_exited))
	w.ship(1, 1)
	old.pass(2 * testConfig.Retention)

	between := old.rebuild(nextLife)
	between.reindexAll(old.notes...)
	between.apply(&ledgerv1.Command{Commit: w.commitOf(between, 2, 2)})
	between.comeBack(w)

	c := between.rebuild(nextLife + 1<<50)
	c.reindexAll(between.notes...)
	c.comeBack(w)
	require.Equal(t, "expired", c.reads(w, 1))
}

func TestWhatAnEarlierLifeKnewOutlastsItsNotes(t *testing.T) {
	old := newCell()
	w := old.joinWithSecret("a")
	w.silent, old.workers = false, append(old.workers, w)
	w.publish(change(1, apiv1.State_running), change(2, apiv1.State_exited))
	w.ship(1, 2)
	old.pass(2 * testConfig.Retention)
	w.publish(change(3, apiv1.State_exited), change(4, apiv1.State_exited))
	stored := w.commitOf(old, 2, 3)
	old.pass(time.Second)

	between := old.rebuild(nextLife)
	between.reindexAll(append(old.notes, stored)...)
	between.comeBack(w)
	between.pass(testConfig.ResultRetention / 2)
	between.apply(&ledgerv1.Command{Commit: w.commitOf(between, 3, 1)})
	between.pass(testConfig.ResultRetention/2 + commitWindow)

	c := between.rebuild(nextLife + 1<<50)
	c.reindexAll(between.unsweptNotes()...)
	c.comeBack(w)
	for _, life := range []*testCell{between, c} {
		require.Equal(t, []string{"expired", "expired", "unavailable"}, []string{life.reads(w, 2), life.reads(w, 3), life.reads(w, 4)})
	}
}

func TestASlowStoreKeepsNoWorkersSandboxesFromExpiring(t *testing.T) {
	c := newCell()
	c.storeIsDown = true // so that only this test stores notes
	var workers []*testWorker
	for i := range 8 {
		workers = append(workers, c.joinAs(fmt.Sprint(i, strings.Repeat("x", maxNotesBytes/4)), "a")) // a few fill an object, as hundreds do
	}
	last := workers[len(workers)-1]
	last.publish(change(1, apiv1.State_exited))
	last.ship(1, 1)
	for n := range uint64(2 * testConfig.Retention / time.Second) {
		for _, w := range workers[:len(workers)-1] {
			w.publish(change(n+1, apiv1.State_exited))
		}
		c.pass(time.Second)
		id := &nodev1.Segment{BornMs: c.ClockMs(c.now), Nonce: 1<<32 + n, Notes: true, Folder: c.Folder()}
		c.apply(&ledgerv1.Command{Commit: &nodev1.CommitRequest{Segment: id, Notes: c.DueNotes()}})
	}
	require.Equal(t, "expired", c.reads(last, 1))
}
