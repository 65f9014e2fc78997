package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	"github.com/swarmbox/swarmbox/internal/timing"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// beginCancel dates a request, which takes no effect until it is sent.
func (c *testCell) beginCancel(run string, nonce uint64) *nodev1.CancelRunRequest {
	return &nodev1.CancelRunRequest{Run: run, Nonce: nonce, Began: c.Now(c.now)}
}

func (c *testCell) sendCancel(req *nodev1.CancelRunRequest) (number uint64) {
	c.apply(&ledgerv1.Command{CancelRun: req})
	return c.CancelNumber(req)
}

func (c *testCell) CarriedOut(run string, number uint64) bool {
	return c.KillProgress().CarriedOut(run, number)
}

// hearCancels returns the runs that the worker is told to kill, and publishes that it has.
func (w *testWorker) hearCancels() []string {
	resp := w.cell.Published(&w.next)
	w.next.Cancels = resp.Cancels
	w.publish()
	return resp.CancelledRuns
}

func TestACancellationWaitsForASilentWorkerOrItsVerdict(t *testing.T) {
	c := newCell()
	back, gone := c.join("a"), c.join("b")
	back.silent, gone.silent = true, true
	c.pass(4 * time.Second)
	number := c.sendCancel(c.beginCancel("run", 1))
	require.False(t, c.CarriedOut("run", number), "both may still be accepting sandboxes")

	back.silent = false
	require.Equal(t, []string{"run"}, back.hearCancels())
	c.pass(6 * time.Second)
	require.False(t, c.CarriedOut("run", number))
	c.pass(3 * time.Second)
	require.True(t, c.CarriedOut("run", number))
}

func TestACancellationWaitsOnlyForItsOwnRun(t *testing.T) {
	c := newCell()
	w := c.join("a")
	stuck, other := c.sendCancel(c.beginCancel("stuck", 1)), c.sendCancel(c.beginCancel("other", 2))
	w.next.KillingRuns = []uint32{feedindex.Fingerprint("stuck")}
	w.hearCancels()
	require.False(t, c.CarriedOut("stuck", stuck))
	require.True(t, c.CarriedOut("other", other))
}

func TestARequestThatComesLateKillsNothing(t *testing.T) {
	c := newCell()
	w := c.join("a")
	first, heldUp, forgotten := c.beginCancel("run", 1), c.beginCancel("run", 2), c.beginCancel("other", 3)
	number := c.sendCancel(first)
	require.Equal(t, []string{"run"}, w.hearCancels())

	require.Equal(t, number, c.sendCancel(first), "the same request again")
	require.NotZero(t, c.sendCancel(heldUp), "an attempt with no key, which another has overtaken")
	require.Empty(t, w.hearCancels())
	c.pass(30 * time.Second)
	require.Equal(t, number, c.sendCancel(c.beginCancel("run", 1)), "an attempt with the same key, begun long after")
	require.NotZero(t, c.sendCancel(c.beginCancel("run", 2)), "and one with the key of the overtaken")
	require.Zero(t, c.sendCancel(forgotten), "one whose caller has been told that it failed")
	require.Empty(t, w.hearCancels())

	c.pass(2 * cancelMemory)
	require.Empty(t, c.head.Cancels)
	require.Zero(t, c.sendCancel(first))
	require.Empty(t, w.hearCancels())

	c.sendCancel(c.beginCancel("run", 4))
	require.Equal(t, []string{"run"}, w.hearCancels(), "a new call still kills")
}

func TestAListOfRunsThatIsTooLongIsNotKeptAndHoldsCancellationsUp(t *testing.T) {
	c := newCell()
	w := c.join("a")
	number := c.sendCancel(c.beginCancel("run", 1))
	w.next.KillingRuns = make([]uint32, maxKillingRuns+1)
	w.hearCancels()
	require.Empty(t, c.killing)
	require.False(t, c.CarriedOut("run", number))

	w.next.KillingRuns = []uint32{feedindex.Fingerprint("run")}
	w.publish()
	c.restore(t)
	require.False(t, c.CarriedOut("run", number))
	w.silent = true
	c.pass(15 * time.Second)
	require.True(t, c.CarriedOut("run", number))
	require.Empty(t, c.killing)
}

func TestAWorkerKeepsItsLeaseThoughEveryStepOfACancellationIsAsSlowAsItMayBe(t *testing.T) {
	c := newCell()
	w := c.join("a")
	c.apply(&ledgerv1.Command{CancelRun: &nodev1.CancelRunRequest{Run: "run", Began: c.Now(c.now)}})
	w.next.Bare = true
	c.pass(2 * timing.BulkTimeout) // one that was on its way, and one to fetch the cancellation
	w.next.Cancels = 1
	c.pass(timing.KillAllAfter + timing.DeathWait)
	c.pass(2 * timing.BulkTimeout) // one that was on its way, and one to report
	w.next.Bare = false
	c.pass(time.Second)
	require.True(t, c.Published(&w.next).Renewed)
	require.True(t, c.KillProgress().CarriedOut("run", 1))
}

func TestNoWorkerKeepsACancellationWaitingForEver(t *testing.T) {
	run := feedindex.Fingerprint("run")
	for name, test := range map[string]struct {
		stall func(*nodev1.PublishRequest)
		given time.Duration
	}{
		"it never hears":         {func(*nodev1.PublishRequest) {}, hearWithin},
		"it only renews":         {func(req *nodev1.PublishRequest) { req.Bare = true }, timing.CancelWithin},
		"it is for ever killing": {func(req *nodev1.PublishRequest) { req.Cancels, req.KillingRuns = 1, []uint32{run} }, timing.CancelWithin},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCell()
			honest, w := c.join("a"), c.join("b")
			c.apply(&ledgerv1.Command{CancelRun: &nodev1.CancelRunRequest{Run: "run", Began: c.Now(c.now)}})
			honest.next.Cancels = 1
			test.stall(&w.next)
			c.pass(test.given)
			require.True(t, c.Published(&w.next).Renewed)
			c.restart(t)
			c.pass(timing.FenceWithin)
			require.False(t, c.KillProgress().CarriedOut("run", 1), "its fence may be yet to come")
			c.pass(timing.LostWithin - timing.FenceWithin)

			again := c.join("b")
			again.next.KillingRuns = []uint32{run}
			c.pass(time.Second)
			require.True(t, c.KillProgress().CarriedOut("run", 1), "nor can it take over as another worker")
			require.True(t, c.Published(&honest.next).Renewed)
		})
	}
}
