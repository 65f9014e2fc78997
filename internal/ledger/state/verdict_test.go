package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// extend asks as a worker does that can hear its ledger.
func (w *testWorker) extend() bool {
	req := w.next.CloneVT()
	if !w.deaf {
		req.HeardClockMs = w.cell.ClockMs(w.cell.now)
	}
	return w.cell.AskedToExtend(req, w.cell.now) && w.cell.Extends(req)
}

// stall lets time go by with nothing committed, and requires that the worker's lease is extended each second.
func (w *testWorker) stall(t *testing.T, d time.Duration) {
	for range d / time.Second {
		w.cell.now = w.cell.now.Add(time.Second)
		require.True(t, w.extend())
		require.Empty(t, append(w.cell.silences(w.cell.now, true), w.cell.verdicts(w.cell.now, true)...))
	}
}

// passInSilence lets time go by with silences logged, and nothing else.
func (c *testCell) passInSilence(d time.Duration) {
	const tick = 100 * time.Millisecond
	for ; d > 0; d -= tick {
		c.now = c.now.Add(min(d, tick))
		if silences := c.silences(c.now, true); len(silences) > 0 {
			c.apply(silences...)
		}
	}
}

// untilLost returns how long it takes for a silent worker's first sandbox to read lost.
func (w *testWorker) untilLost(each func()) time.Duration {
	c, began := w.cell, w.cell.now
	w.silent = true
	for w.status(1).Sandbox.GetState() != apiv1.State_lost && c.now.Sub(began) < time.Minute {
		c.now = c.now.Add(100 * time.Millisecond)
		if commands := c.Chores(c.now, true, 0); len(commands) > 0 {
			c.apply(commands...)
		}
		each()
	}
	return c.now.Sub(began)
}

// rejoin is the next incarnation of a worker that has been fenced or restarted.
func (w *testWorker) rejoin(hasResults bool) *testWorker {
	c := w.cell
	next := &testWorker{cell: c, info: w.info}
	req := &nodev1.JoinRequest{Worker: w.info, Nonce: uint64(100 + len(c.workers)), Previous: w.next.Incarnation}
	c.apply(&ledgerv1.Command{Join: req, Retires: true})
	next.next.Incarnation, next.next.Name, next.next.EarlierNews = c.Joined(req).Incarnation, w.info.Name, hasResults
	w.silent, c.workers = true, append(c.workers, next)
	return next
}

func joinWith(changes ...*nodev1.Change) (*testCell, *testWorker) {
	c := newCell()
	w := c.join("a")
	w.publish(changes...)
	return c, w
}

func TestALeaseIsExtendedThroughAStallButNotForEver(t *testing.T) {
	c, w := joinWith(change(1, apiv1.State_running))
	w.stall(t, timing.ExtendWithin)
	c.now = c.now.Add(time.Second)
	require.False(t, w.extend())
	w.next.HeardClockMs = c.ClockMs(c.now)
	w.publish()
	require.True(t, w.extend())
}

func TestAVerdictWaitsOutTheLastExtensionAcrossRestarts(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c, w := joinWith(change(1, apiv1.State_running))
		w.stall(t, 20*time.Second)
		c.apply(c.silences(c.now.Add(timing.SuspectAfter), true)...) // by a replica that the worker does not reach
		ticks := 0
		took := w.untilLost(func() {
			if ticks++; restarts && ticks%25 == 0 {
				c.restore(t)
			}
			require.False(t, c.Extends(&w.next))
		})
		require.GreaterOrEqual(t, took, timing.SuspectFor)
		require.Less(t, took, timing.LostWithin)
	}
}

func TestOnlyAFullRenewalLiftsASuspicion(t *testing.T) {
	c, w := joinWith(change(1, apiv1.State_running))
	w.deaf = true
	c.now = c.now.Add(timing.EchoAge + time.Second)
	require.False(t, w.extend(), "a worker that cannot hear does not put its suspicion off")
	c.apply(c.silences(c.now, true)...)
	w.publish()
	require.False(t, c.Extends(&w.next))
	w.deaf, w.next.HeardClockMs = false, c.ClockMs(c.now)
	w.publish()
	require.True(t, w.extend())
}

func TestAWorkerThatDoesNotPublishToAWorkingLedgerGetsNoExtension(t *testing.T) {
	c, w := joinWith(change(1, apiv1.State_running))
	c.join("b")
	w.silent = true
	c.pass(timing.QuietAfter + time.Second)
	require.False(t, c.AskedToExtend(&nodev1.PublishRequest{Incarnation: w.next.Incarnation, Name: w.info.Name, HeardClockMs: c.ClockMs(c.now)}, c.now))
}

func TestNeitherAJoinNorAGoodbyeBringsAVerdictBeforeTheLeaseIsOver(t *testing.T) {
	for name, giveUp := range map[string]func(*testWorker){
		"join":    func(w *testWorker) { w.rejoin(false) },
		"goodbye": func(w *testWorker) { w.next.Leaving = true; w.publish() },
	} {
		c, w := joinWith(change(1, apiv1.State_running))
		giveUp(w)
		require.True(t, c.Published(&w.next).Ended, "%s: an original that can hear is fenced at once", name)
		require.False(t, w.extend(), name)
		require.Len(t, c.Digest().Joined, len(c.workers)-1, name)
		require.Equal(t, timing.HurriedLostAfter, w.untilLost(func() {}), name)
	}
}

func TestTheGoodbyeOfADrainedWorkerKeepsNobodyWaiting(t *testing.T) {
	c, w := joinWith(change(1, apiv1.State_exited))
	w.ship(7, 1)
	w.next.Leaving = true
	w.publish()
	require.Zero(t, c.Workers())
}

func TestAWorkerThatIsBackWithItsSpoolLosesNoResult(t *testing.T) {
	c, w := joinWith(change(1, apiv1.State_running), change(2, apiv1.State_exited), change(3, apiv1.State_exited))
	next := w.rejoin(true)
	c.pass(30 * time.Second)
	c.restore(t)
	next = next.rejoin(true)
	c.pass(30 * time.Second)
	require.Equal(t, []string{"lost 1"}, c.feed())
	w.ship(7, 2)
	next.next.EarlierNews = false
	next.publish()
	require.Equal(t, []string{"lost 1", "segment 7 at 0+10", "result lost 3"}, c.feed(), "its spool did not have the last")
	require.Zero(t, c.Digest().Backlog)
}

func TestSpooledResultsAreGivenUpOnceTheirWorkerHasGoneForGood(t *testing.T) {
	c, w := joinWith(change(1, apiv1.State_exited))
	next := w.rejoin(true)
	c.pass(20 * time.Second)
	next.silent = true
	c.pass(timing.LostWithin)
	require.Equal(t, []string{"result lost 1"}, c.feed())
}

func TestAFencedWorkerThatIsStillShippingLosesNoResult(t *testing.T) {
	c, w := joinWith(change(1, apiv1.State_exited), change(2, apiv1.State_exited), change(3, apiv1.State_exited))
	w.silent = true
	for seq := range uint64(2) {
		c.pass(8 * time.Second)
		w.ship(7+seq, 1+seq)
	}
	require.Equal(t, []string{"segment 7 at 0+10", "segment 8 at 0+10"}, c.feed())
	c.pass(timing.LostWithin)
	require.Equal(t, "result lost 3", c.feed()[2])
}

func TestTheVerdictsAndJoinsOfALogOf040EndAnIncarnationAtOnce(t *testing.T) {
	for _, end := range []func(*testWorker) *ledgerv1.Command{
		func(w *testWorker) *ledgerv1.Command {
			return &ledgerv1.Command{Verdict: &ledgerv1.Verdict{Incarnation: w.next.Incarnation, Renewed: w.next.Number}}
		},
		func(w *testWorker) *ledgerv1.Command {
			return &ledgerv1.Command{Join: &nodev1.JoinRequest{Worker: w.info, Nonce: 9, Previous: w.next.Incarnation}}
		},
		func(w *testWorker) *ledgerv1.Command {
			w.next.Number, w.next.Leaving = w.next.Number+1, true
			return &ledgerv1.Command{Publish: &ledgerv1.Publish{Request: &w.next}}
		},
	} {
		c, w := joinWith(change(1, apiv1.State_exited), change(2, apiv1.State_running))
		c.apply(end(w))
		require.Equal(t, []string{"result lost 1", "lost 2"}, c.feed())
	}
}

func TestARestartedLedgerDoesNotWaitForAWorkerThatSaidGoodbye(t *testing.T) {
	c, w := joinWith(change(1, apiv1.State_running))
	w.next.Leaving = true
	w.publish()
	c.restore(t)
	require.False(t, c.AwaitsEarlierWorker())
}

func TestALateSuspicionDelaysNoVerdictOnceEveryReplicaHasSaidWhenItWasAsked(t *testing.T) {
	const pause = 17 * time.Second
	for name, test := range map[string]struct {
		others []time.Duration
		want   time.Duration
	}{
		"all were paused":      {[]time.Duration{pause, pause}, 0},
		"one was asked lately": {[]time.Duration{pause, 2 * time.Second}, timing.SuspectFor - 2*time.Second},
		"one says nothing":     {[]time.Duration{pause}, timing.SuspectFor},
	} {
		c, w := joinWith(change(1, apiv1.State_running))
		c.cfg.Replicas, c.now = 3, c.now.Add(pause)
		c.apply(c.silences(c.now, true)...)
		for i, unasked := range test.others {
			said := &ledgerv1.Unasked{Replica: uint32(1 + i), Ms: unasked.Milliseconds()}
			c.apply(&ledgerv1.Command{Silence: &ledgerv1.Silence{Incarnation: w.next.Incarnation, Renewed: w.next.Number, Unasked: said}})
		}
		require.InDelta(t, test.want+100*time.Millisecond, w.untilLost(func() {}), float64(100*time.Millisecond), name)
	}
}

func TestAnEntryThatEndsExtensionsShowsThatBeforeItIsApplied(t *testing.T) {
	for name, command := range map[string]func(*testWorker) *ledgerv1.Command{
		"suspicion": func(w *testWorker) *ledgerv1.Command {
			return w.cell.silences(w.cell.now.Add(timing.SuspectAfter), true)[0]
		},
		"new life": func(*testWorker) *ledgerv1.Command { return &ledgerv1.Command{Found: nextLife, Generation: 2} },
		"join": func(w *testWorker) *ledgerv1.Command {
			return &ledgerv1.Command{Join: &nodev1.JoinRequest{Worker: w.info, Nonce: 9, Previous: w.next.Incarnation}, Retires: true}
		},
		"goodbye": func(w *testWorker) *ledgerv1.Command {
			w.next.Number, w.next.Leaving = w.next.Number+1, true
			return w.cell.Publish(&w.next, w.cell.now)
		},
	} {
		c, w := joinWith(change(1, apiv1.State_running))
		other, ending := c.join("b"), command(w)
		entry, err := c.Batch([]*ledgerv1.Command{ending}, c.now).MarshalVT()
		require.NoError(t, err)
		c.apply(ending)
		require.False(t, c.Extends(&w.next), name)
		require.True(t, SuspicionsIn(entry).Include(w.next.Incarnation), name)
		require.Equal(t, !c.Extends(&other.next), SuspicionsIn(entry).Include(other.next.Incarnation), name)
	}
}

func TestListsAreStaleUntilWitnessesCanHaveReportedWhatALostWorkerNeverPublished(t *testing.T) {
	c := newCell()
	c.join("witness")
	w := c.join("a")
	w.silent = true
	for w.status(1).Sandbox.GetState() != apiv1.State_lost {
		c.pass(time.Second)
	}
	require.True(t, c.ListIsStale(&nodev1.ListRequest{}, c.now) && c.AnyStale(c.now))
	c.pass(orphansComeWithin + time.Second)
	require.False(t, c.ListIsStale(&nodev1.ListRequest{}, c.now) || c.AnyStale(c.now))
}

func TestListsStayStaleWhileNoWitnessCanReport(t *testing.T) {
	c := newCell()
	onlyWitness := c.join("a")
	c.pass(3 * time.Second)
	onlyWitness.silent = true
	for range 2 {
		c.pass(time.Minute)
		require.True(t, c.ListIsStale(&nodev1.ListRequest{}, c.now))
		c.restart(t)
	}
	c.join("a")
	c.pass(15 * time.Second)
	require.False(t, c.ListIsStale(&nodev1.ListRequest{}, c.now))
}

func TestAVerdictComesThoughReplicasKeepRestarting(t *testing.T) {
	for _, upFor := range []time.Duration{500 * time.Millisecond, time.Second, 1500 * time.Millisecond} {
		c := newCell()
		w := c.join("a")
		w.publish(change(1, apiv1.State_running))
		diedAt := c.now
		for c.WorkerOf(w.next.Incarnation) != nil {
			require.Less(t, c.now.Sub(diedAt), 2*timing.LostWithin, "with replicas that stay up for %v", upFor)
			c.restore(t)
			c.now = c.now.Add(upFor)
			c.apply(c.Chores(c.now, true, 0)...)
		}
		require.GreaterOrEqual(t, c.now.Sub(diedAt), timing.HurriedLostAfter)
		require.Equal(t, apiv1.State_lost, w.status(1).Sandbox.GetState())
	}
}
