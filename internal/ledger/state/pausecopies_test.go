package state

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// kill sends a kill whose order is also its nonce.
func (c *testCell) kill(order uint64, abandoned ...uint64) {
	req := c.beginCancel("run", order)
	req.Resume = c.beginPause("run", false, order)
	req.Resume.Kill, req.Resume.Abandoned, req.Resume.AbandonedKills = true, abandoned, abandoned
	c.sendCancel(req)
}

func (c *testCell) copyPauses(from *testCell) {
	for _, call := range from.ComparePauses(&nodev1.ReadPausesRequest{Paused: c.PauseCalls().Calls}, true).Calls {
		call.BeganMs = c.ClockMs(c.now)
		c.sendPause(call)
	}
}

func TestCellsComeToARunsLatestCallWhicheverCallsEachHasMissed(t *testing.T) {
	for seed := range uint64(500) {
		random, cells, paused := rand.New(rand.NewPCG(seed, 0)), []*testCell{newCell(), newCell(), newCell()}, false
		var deliveries []func()
		for order := range uint64(1 + random.IntN(5)) {
			kind, sure := random.IntN(3), random.IntN(len(cells))
			paused = kind == 0
			for i, c := range cells {
				switch {
				case i != sure && random.IntN(3) == 0:
				case kind == 2:
					deliveries = append(deliveries, func() { c.kill(order + 1) })
				default:
					deliveries = append(deliveries, func() { c.sendPause(c.beginPause("run", kind == 0, order+1)) })
				}
			}
		}
		for _, i := range random.Perm(len(deliveries)) {
			deliveries[i]()
			cells[random.IntN(len(cells))].restart(t)
		}
		for turn := range 18 {
			cells[turn/3%3].copyPauses(cells[turn%3])
		}
		for _, c := range cells {
			require.Equal(t, paused, c.isPaused("run"), "seed %d", seed)
		}
	}
}

func TestCellsThatGaveOneCallTwoOrdersAgreeOnTheEarlier(t *testing.T) {
	a, b := newCell(), newCell()
	b.sendPause(a.sendPause(a.beginPause("run", true, 6)))
	again := a.sendPause(a.beginPause("run", false, 5)).CloneVT()
	again.Order = 7
	b.sendPause(again)
	a.copyPauses(b)
	b.copyPauses(a)
	require.True(t, a.isPaused("run") && b.isPaused("run"))
}

func TestAKillVoidsThePausesAndKillsThatItNames(t *testing.T) {
	c := newCell()
	w := c.join("a")
	c.kill(10, 20, 30)
	c.sendPause(c.beginPause("run", true, 20))
	c.kill(30)
	require.False(t, c.isPaused("run"))
	require.Len(t, c.Published(&w.next).CancelledRuns, 1)
}

func TestAnotherCellsKillWakesNoSandboxThatItIsFor(t *testing.T) {
	absent, _ := joinWith(change(1, apiv1.State_running))
	absent.pass(3 * time.Second)
	keeper := newCell()
	absent.sendPause(keeper.sendPause(keeper.beginPause("run", true, 1)))
	keeper.kill(2)
	absent.copyPauses(keeper)
	keeper.copyPauses(absent)
	require.True(t, absent.isPaused("run"))
	require.False(t, keeper.isPaused("run"))
}

func TestARepairKeepsEachRunAsItsLastCallLeftIt(t *testing.T) {
	old := newCell()
	old.sendPause(old.beginPause("resumed", true, 1))
	old.pass(time.Second)
	backup := old.Checkpoint()
	for order, run := range []string{"briefly", "paused"} {
		old.sendPause(old.beginPause(run, true, uint64(2+order)))
		old.pass(time.Second)
	}
	old.sendPause(old.beginPause("resumed", false, 4))
	old.sendPause(old.beginPause("briefly", false, 5))
	old.pass(time.Second)
	for range 10 {
		for _, c := range []*testCell{old.rebuild(nextLife), old.acceptLoss(t, backup, nextLife)} {
			for _, i := range rand.Perm(len(old.notes)) {
				c.recommit(old.notes[i])
			}
			require.Equal(t, []uint64{sandbox.RunHash("paused")}, c.head.PausedRuns.GetRuns())
		}
	}
}
