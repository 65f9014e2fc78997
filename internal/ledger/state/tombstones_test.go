package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// leap is pass for days. It moves the clock on with no entries, but for some at each end.
func (c *testCell) leap(d time.Duration) {
	c.pass(timing.LostWithin + 2*testConfig.Retention)
	c.head.LeaptMs -= d.Milliseconds()
	c.head.CommitFromMs = c.head.ClockMs
	c.pass(2 * testConfig.Retention)
}

// goAway leaves sandbox 1 stored, 2 exited, 3 running and 4 unpublished. 5 is stored before it has been published.
func (w *testWorker) goAway() {
	w.cell.pass(time.Second)
	w.publish(change(1, apiv1.State_exited), change(2, apiv1.State_exited), change(3, apiv1.State_running))
	w.ship(1, 1, 5)
	w.silent = true
}

func TestAResultIsStoredOnceHoweverLongItsWorkerWasAway(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.goAway()
	c.leap(keptWholeFor)
	c.leap(50 * keptWholeFor)
	c.restart(t)
	require.Empty(t, c.Absent())
	require.Empty(t, c.runs, "a tombstone keeps no run")

	for nonce := range uint64(2) {
		w.ship(2+nonce, 1, 2, 3, 4, 5)
		c.pass(maxExpireEvery)
		require.Equal(t, []string{"segment 2 at 10+30"}, c.feed())
		require.Equal(t, "expired", c.reads(w, 3))
	}
	c.comeBack(w)
	c.pass(maxExpireEvery)
	require.NotContains(t, c.Incarnations(), w.next.Incarnation)
}

func TestATombstoneOutlivesARepair(t *testing.T) {
	forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
		w.silent = true
		w.cell.leap(keptWholeFor)
		w.cell.leap(keptWholeFor)
		c := repair()
		c.reindexAll(w.cell.unsweptNotes()...)
		c.leap(keptWholeFor)
		c.leap(2 * keptWholeFor)
		require.Nil(t, c.head.Recovery)
		for nonce := range uint64(2) {
			c.apply(&ledgerv1.Command{Commit: w.commitOf(c, 1+nonce, 1, 2)})
			c.pass(maxExpireEvery)
			require.Equal(t, []string{"segment 1 at 0+20"}, c.feed())
		}
	})
}

func TestOnlyAnIncarnationWhoseSpoolWasShippedIsForgotten(t *testing.T) {
	for name, test := range map[string]struct {
		then      func(c *testCell, w *testWorker)
		forgotten bool
	}{
		"it is back with an empty spool":      {func(c *testCell, w *testWorker) { c.comeBack(w) }, true},
		"it is back, and has yet to ship":     {func(c *testCell, w *testWorker) { c.rejoin(w) }, false},
		"its name is back on another disk":    {func(c *testCell, w *testWorker) { c.joinAs(w.info.Name, "a") }, false},
		"it said goodbye with a result to go": {func(_ *testCell, w *testWorker) { w.next.Leaving = true; w.publish() }, false},
		"it was drained": {func(_ *testCell, w *testWorker) {
			w.ship(2, 2, 3)
			w.next.Leaving = true
			w.publish()
		}, true},
	} {
		c := newCell()
		w := c.join("a")
		w.goAway()
		test.then(c, w)
		c.leap(keptWholeFor)
		require.Equal(t, test.forgotten, c.incarnations[w.next.Incarnation] == nil, name)
	}
}

func TestEntriesOfTheLastReleaseReplayByItsRules(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.goAway()
	c.pass(timing.LostWithin)
	c.head.Upgraded = false
	c.head.LeaptMs -= 2 * keptWholeFor.Milliseconds()
	c.apply(&ledgerv1.Command{Expire: &ledgerv1.Expire{}})
	require.Empty(t, c.Incarnations(), "a replica that made its checkpoint just after this has none")
	c.pass(time.Second)
	require.True(t, c.head.Upgraded)
}

func TestTombstonesAreBounded(t *testing.T) {
	c := newCell()
	away := c.join("a")
	away.goAway()
	for nonce := range uint64(maxTombstones) {
		req := &nodev1.JoinRequest{Worker: &nodev1.WorkerInfo{Name: "replaced"}, Nonce: nonce}
		c.apply(&ledgerv1.Command{Join: req})
		c.end(c.incarnations[c.Joined(req).Incarnation])
	}
	c.pass(timing.LostWithin)
	c.joinAs("replaced", "b")
	c.head.LeaptMs -= 2 * keptWholeFor.Milliseconds()
	c.apply(&ledgerv1.Command{Expire: &ledgerv1.Expire{}}, &ledgerv1.Command{Expire: &ledgerv1.Expire{}})
	require.Len(t, c.Incarnations(), maxTombstones+1)
	require.Contains(t, c.Incarnations()[:1], away.next.Incarnation)
}

// A sandbox is running when a backup is taken, and another has exited. Long after their results have expired, it is restored.
func TestWhatHadExpiredStaysExpiredHoweverOldTheBackup(t *testing.T) {
	for _, age := range []time.Duration{3 * testConfig.ResultRetention, keptWholeFor} {
		old := newCell()
		w := old.join("a")
		w.publish(change(1, apiv1.State_running), change(2, apiv1.State_exited))
		old.pass(time.Second)
		backup := old.Checkpoint()
		w.publish(change(1, apiv1.State_exited), change(3, apiv1.State_exited))
		w.ship(1, 1, 2, 3)
		w.silent = true
		restarted := old.rejoin(w)
		restarted.next.EarlierNews = false
		old.leap(age)
		old.leap(2 * testConfig.ResultRetention)
		require.Equal(t, age == keptWholeFor, old.incarnations[w.next.Incarnation] == nil)

		c := old.acceptLoss(t, backup, nextLife)
		c.reindexAll(old.unsweptNotes()...)
		c.comeBack(restarted)
		c.restart(t)
		require.Equal(t, []string{"expired", "expired", "expired"}, []string{c.reads(w, 1), c.reads(w, 2), c.reads(w, 3)})
		require.Empty(t, c.feed())
		require.Zero(t, c.head.Counts.Lost)

		again := c.rebuild(nextLife + 1<<seqBits)
		again.reindexAll(c.notes...)
		again.comeBack(restarted)
		require.Empty(t, again.feed())
	}
}

func TestAnExpiredLossReachesItsFeedOnceItsNoteIsRead(t *testing.T) {
	old := newCell()
	w := old.join("a")
	w.publish(change(1, apiv1.State_running), change(2, apiv1.State_exited))
	old.pass(time.Second)
	backup := old.Checkpoint()
	w.silent = true
	old.pass(timing.LostWithin)
	losses := len(old.notes)
	old.pass(2 * testConfig.Retention)

	c := old.acceptLoss(t, backup, nextLife)
	c.reindexAll(old.notes[losses:]...) // the store is still being restored
	c.comeBack(w)
	require.Empty(t, c.feed())
	c.reindexAll(old.notes[:losses]...)
	require.Equal(t, []string{"lost 1", "result lost 2"}, c.feed())
}

func TestARunWhoseCountsWereDroppedGivesNone(t *testing.T) {
	c := newCell()
	w := c.join("a")
	c.pass(time.Second)
	w.publish(change(1, apiv1.State_exited))
	w.ship(1, 1)
	c.pass(2*testConfig.Retention + timing.KeyKept)
	var index feedindex.Builder
	index.Add(&nodev1.FeedEntry{Position: 1, Run: "run"})
	_, file := index.Pack(0, 1)
	file.Copies = []*nodev1.Segment{{BornMs: c.head.ClockMs, Index: true, Folder: c.Folder()}}
	c.apply(&ledgerv1.Command{File: file})
	for i := range maxIdleRuns {
		run := c.runNamed(fmt.Sprint(i))
		run.Last = 1
		c.noteIfIdle(run)
	}
	c.pass(maxExpireEvery)
	list := func(run string) *apiv1.ListRunsResponse {
		return c.ListRuns(&apiv1.ListRunsRequest{Run: run, Limit: 1})
	}
	require.Empty(t, list("run").Runs)
	require.True(t, list("run").GetIncomplete() && list("").GetIncomplete())
	require.False(t, list("new").GetIncomplete())

	w.publish(change(2, apiv1.State_running), &nodev1.Change{Seq: 3, Run: "new", State: apiv1.State_running})
	require.Nil(t, list("run").Runs[0].Counts)
	require.EqualValues(t, 1, list("run").Runs[0].GetRunning())
	require.EqualValues(t, 1, list("new").Runs[0].Counts.GetRunning())
}
