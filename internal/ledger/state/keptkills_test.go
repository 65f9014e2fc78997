package state

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestAKeptKillSparesWhatItsCellRecordedAfterItWasLastHeard(t *testing.T) {
	c, w := joinWith()
	c.pass(time.Second)
	w.publish(change(1, apiv1.State_running), change(2, apiv1.State_exited))
	c.pass(2 * time.Second)
	kill := &nodev1.KeptKill{Run: "run", Life: c.Life(), SteadyMs: c.Digest().SteadyMs}
	w.publish(change(3, apiv1.State_running))
	c.restore(t)
	c.pass(3 * time.Second)
	victims := func() []*apiv1.Sandbox {
		return c.List(&nodev1.ListRequest{Run: "run", ForKill: kill}, new(Walk), c.now)
	}
	require.Len(t, victims(), 1)
	require.Equal(t, w.status(1).Sandbox.Id, victims()[0].Id)
	kill.Life++
	require.Empty(t, victims(), "another life has another clock")
}

func TestALateCopyOfAKillThatHasSucceededIsKeptForNothing(t *testing.T) {
	c, w := joinWith()
	c.pass(time.Second)
	c.apply(&ledgerv1.Command{CancelRun: &nodev1.CancelRunRequest{Run: "run", Nonce: 7, Began: c.Now(c.now)}})
	w.publish(change(1, apiv1.State_running))
	c.pass(2 * time.Second)
	for _, nonce := range []uint64{8, 7} {
		kill := &nodev1.KeptKill{Run: "run", Nonce: nonce, Life: c.Life(), SteadyMs: c.Digest().SteadyMs}
		c.apply(&ledgerv1.Command{KeepKills: &nodev1.KeptKills{Kills: []*nodev1.KeptKill{kill}}})
	}
	kept := c.KillsKeptFor(0)
	require.Len(t, kept, 2, "nor does it take another call's place")
	require.Len(t, c.List(&nodev1.ListRequest{Run: "run", ForKill: kept[0]}, new(Walk), c.now), 1)
	require.Empty(t, c.List(&nodev1.ListRequest{Run: "run", ForKill: kept[1]}, new(Walk), c.now))
}

func TestACallKeepsItsEarliestTimeEvenAfterItHasBeenCarriedOut(t *testing.T) {
	c := newCell()
	at := func(ms int64) *nodev1.KeptKills {
		return &nodev1.KeptKills{Kills: []*nodev1.KeptKill{{Cell: 1, Run: "run", SteadyMs: ms}}}
	}
	c.apply(&ledgerv1.Command{KeepKills: at(2)}, &ledgerv1.Command{KeepKills: at(1)}, &ledgerv1.Command{KeepKills: at(3)})
	c.restore(t)
	require.Len(t, c.KillsKeptFor(1), 1)
	require.Equal(t, []uint32{1}, c.Digest().KeepsKillsFor)
	require.EqualValues(t, 1, c.KillsKeptFor(1)[0].SteadyMs)
	c.apply(&ledgerv1.Command{DropKills: at(1)}, &ledgerv1.Command{KeepKills: at(4)})
	require.Empty(t, c.Digest().KeepsKillsFor)
	require.EqualValues(t, 1, c.FindKills(at(0).Kills).Kills[0].SteadyMs)
}

func TestTheSummaryOfKeysKeptNeverSaysMoreThanIsSo(t *testing.T) {
	c, _ := joinWith(change(1, apiv1.State_running))
	for range 8 {
		all := c.KeysKept()
		slices.Sort(all.Runs)
		for _, run := range []string{"run", "new"} {
			require.InDelta(t, c.keysKept(run)-time.Second/2, all.Of(feedindex.Fingerprint(run)), float64(time.Second/2))
		}
		c.pass(c.Retention() / 6)
	}
}

func TestAKeptKillIsForExactlyTheSandboxesThatItsDigestFollowed(t *testing.T) {
	c, w := joinWith()
	c.pass(time.Second)
	w.publish(change(1, apiv1.State_running))
	kill := &nodev1.KeptKill{Run: "run", Life: c.Life(), SteadyMs: c.Digest().SteadyMs, Entries: c.Digest().Entries}
	w.publish(change(2, apiv1.State_running))
	c.pass(3 * time.Second)
	victims := c.List(&nodev1.ListRequest{Run: "run", ForKill: kill}, new(Walk), c.now)
	require.Len(t, victims, 1)
	require.Equal(t, w.status(1).Sandbox.Id, victims[0].Id)
}

func TestACellKnowsWhetherAKeptKillReachedItHoweverLongAgo(t *testing.T) {
	c, w := joinWith()
	c.pass(time.Second)
	c.kill(7)
	w.next.Cancels = c.Cancels()
	w.publish(change(1, apiv1.State_running))
	c.pass(2 * time.Second)
	kill := &nodev1.KeptKill{Run: "run", Life: c.Life(), SteadyMs: c.Digest().SteadyMs}
	c.pass(3 * c.Retention())
	require.Empty(t, c.head.Cancels)
	for nonce, victims := range map[uint64]int{7: 0, 8: 1} {
		kill.Nonce = nonce
		require.Len(t, c.List(&nodev1.ListRequest{Run: "run", ForKill: kill}, new(Walk), c.now), victims)
	}
}
