package state

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// beginPause dates a call, which takes no effect until it is sent. Its order is also its nonce.
func (c *testCell) beginPause(run string, paused bool, order uint64) *nodev1.SetRunPausedRequest {
	return &nodev1.SetRunPausedRequest{Run: run, Paused: paused, Nonce: order, Order: order, BeganMs: c.ClockMs(c.now)}
}

func (c *testCell) sendPause(req *nodev1.SetRunPausedRequest) *nodev1.SetRunPausedRequest {
	c.apply(&ledgerv1.Command{SetRunPaused: req})
	return req
}

func TestTheLatestCallHoldsInWhateverOrderTheyArrive(t *testing.T) {
	for range 50 {
		c, last := newCell(), 2+rand.IntN(5)
		for _, n := range append(rand.Perm(last), rand.Perm(last)...) {
			c.sendPause(c.beginPause("run", (n+1)%2 == 0, uint64(n+1)))
		}
		require.Equal(t, last%2 == 0, c.isPaused("run"))
	}
}

func TestAPauseOutlastsKeysAndCheckpointsAndNoCopyUndoesItsResume(t *testing.T) {
	c := newCell()
	w, paused := c.join("a"), change(1, apiv1.State_running)
	paused.Paused = true
	w.publish(paused)
	heldUp := c.beginPause("run", true, 50)
	c.sendPause(c.beginPause("run", true, 10))
	c.pass(2 * max(cancelMemory, c.Retention()))
	var err error
	c.State, err = Restore(testConfig, c.Checkpoint(), c.now)
	require.NoError(t, err)
	c.CaughtUp(c.now)
	c.pass(3 * time.Second)
	require.True(t, w.status(1).Sandbox.Paused)
	require.Equal(t, []uint64{sandbox.RunHash("run")}, c.Published(&c.join("b").next).PausedRuns.Runs, "a new worker is told")

	resume := c.beginPause("run", false, 20)
	resume.Abandoned = []uint64{15}
	c.sendPause(resume)
	c.sendPause(heldUp)
	for _, nonce := range []uint64{10, 15} {
		again := c.beginPause("run", true, 30)
		again.Nonce = nonce
		require.Less(t, c.PauseOrder(c.sendPause(again)), resume.Order)
	}
	require.False(t, c.isPaused("run"))
	c.pass(2 * max(cancelMemory, c.Retention()))
	require.Empty(t, c.head.RunPauses)
}

func TestAPauseWaitsForEveryWorkerOrItsVerdict(t *testing.T) {
	c, run := newCell(), []uint64{sandbox.RunHash("run")}
	w, gone := c.join("a"), c.join("b")
	gone.silent = true
	pause := c.sendPause(c.beginPause("run", true, 1))
	w.next.Pauses = &nodev1.PauseProgress{Version: c.Published(&w.next).PausedRuns.Version}
	c.pass(5 * time.Second)
	require.Nil(t, c.Published(&w.next).PausedRuns)
	require.Nil(t, c.PauseOutcome(pause), "the silent one may still be running its sandboxes")
	w.next.Pauses.BusyRuns = run
	c.pass(10 * time.Second)
	require.Nil(t, c.PauseOutcome(pause))
	w.next.Pauses.BusyRuns, w.next.Pauses.HeldUpRuns = nil, run
	w.publish()
	require.True(t, c.PauseOutcome(pause).HeldUp)
	w.next.Pauses.HeldUpRuns = nil
	w.publish()
	c.sendPause(c.beginPause("other", true, 2))
	require.False(t, c.PauseOutcome(pause).HeldUp)
}

func TestOnlySoManyRunsArePausedAndAKillEndsAPause(t *testing.T) {
	c := newCell()
	for n := range MaxPausedRuns {
		c.sendPause(c.beginPause(fmt.Sprint(n), true, 1))
	}
	extra := c.sendPause(c.beginPause("extra", true, 1))
	require.Nil(t, c.DatePause(extra, c.now))
	require.False(t, c.isPaused("extra"))
	require.NotNil(t, c.DatePause(c.beginPause("0", false, 2), c.now))
	c.sendCancel(c.beginCancel("0", 1))
	require.False(t, c.isPaused("0"))
	require.NotNil(t, c.DatePause(extra, c.now))
}

func TestAnInheritedPauseUndoesNoResumeAndNoKill(t *testing.T) {
	other, c := newCell(), newCell()
	for _, run := range []string{"paused", "resumed", "killed"} {
		other.sendPause(other.beginPause(run, true, 10))
	}
	c.sendPause(c.beginPause("resumed", false, 20))
	c.sendCancel(c.beginCancel("killed", 1))
	for _, call := range other.PauseCalls().Calls {
		call.BeganMs, call.Inherited = c.ClockMs(c.now), true
		c.sendPause(call)
	}
	c.sendPause(c.beginPause("paused", false, 5))
	require.Equal(t, []uint64{sandbox.RunHash("paused")}, c.head.PausedRuns.Runs)
}

func TestAKeptKillEndsOnlyThePauseBeforeIt(t *testing.T) {
	keeper, absent := newCell(), newCell()
	for _, run := range []string{"run", "again"} {
		absent.sendPause(keeper.sendPause(keeper.beginPause(run, true, 10)))
		keeper.sendCancel(keeper.beginCancel(run, 1))
		keeper.apply(&ledgerv1.Command{KeepKills: &nodev1.KeptKills{Kills: []*nodev1.KeptKill{{Cell: 1, Run: run, Nonce: 1}}}})
	}
	absent.sendPause(absent.beginPause("again", true, 20))
	for _, kill := range keeper.KillsKeptFor(1) {
		kill.Resume.BeganMs = absent.ClockMs(absent.now)
		absent.sendPause(kill.Resume)
	}
	require.Equal(t, []uint64{sandbox.RunHash("again")}, absent.head.PausedRuns.Runs)
}

func TestATenantCannotKeepOthersFromPausing(t *testing.T) {
	c := newCell()
	for n := range maxRunPauses {
		c.sendPause(c.beginPause(sandbox.Scoped("greedy", fmt.Sprint(n)), n%2 == 0, 1))
	}
	require.Len(t, c.head.PausedRuns.Runs, MaxPausedRuns/TenantPauseShares)
	for _, run := range []string{"run", sandbox.Scoped("greedy2", "run")} {
		c.sendPause(c.beginPause(run, true, 1))
		require.True(t, c.isPaused(run))
	}
}
