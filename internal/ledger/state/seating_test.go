package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestWitnessesThatCannotWriteLoseTheirSeats(t *testing.T) {
	c := newCell()
	for i := range panelSeats {
		c.join(fmt.Sprint(i))
	}
	c.pass(3 * time.Second)
	require.Empty(t, c.Digest().KeyTrouble)
	for _, w := range c.workers {
		w.next.DiskFailing = true
	}
	c.pass(time.Second)
	require.Contains(t, c.Digest().KeyTrouble, "full or failing")

	for range panelSeats {
		c.join("one host")
	}
	c.pass(6 * time.Second)
	require.ElementsMatch(t, []string{"w4", "w5", "w6"}, c.Panel().SeatNames())
	require.Empty(t, c.Digest().KeyTrouble)
}

func TestAWitnessKeepsItsSeatWhileItsCopyMakesProgress(t *testing.T) {
	c := newCell()
	c.join("a")
	c.join("b")
	c.pass(3 * time.Second)
	slow := c.join("c")
	slow.unsettled, slow.next.CatchingUp = true, true
	c.pass(time.Second)
	c.join("d")
	c.pass(3 * settleWithin)
	require.True(t, slices.Contains(c.Panel().SeatNames(), slow.info.Name))
	slow.next.CatchingUp = false
	c.pass(3 * time.Second)
	require.NotContains(t, c.Panel().SeatNames(), slow.info.Name)
}

func TestAWitnessCannotKeepItsSeatForEverBySayingThatItIsCatchingUp(t *testing.T) {
	c := newCell()
	c.join("a")
	c.join("b")
	c.pass(3 * time.Second)
	liar := c.join("c")
	liar.unsettled, liar.next.CatchingUp = true, true
	c.pass(time.Second)
	c.join("d")
	c.pass(catchUpWithin + 5*time.Second)
	require.NotContains(t, c.Panel().SeatNames(), liar.info.Name)
	require.True(t, c.Panel().Fast)
}

// cellWithSpares returns a cell of eight workers, and its witnesses. The others take for ever to copy the keys.
func cellWithSpares(t *testing.T) (c *testCell, witnesses []*testWorker) {
	c = newCell()
	for i := range 8 {
		c.join(fmt.Sprint(i)).unsettled = i >= panelSeats
		c.pass(3 * time.Second)
	}
	c.pass(settlingGrace)
	require.ElementsMatch(t, []string{"w1", "w2", "w3"}, c.Panel().SeatNames())
	require.True(t, c.Panel().Fast)
	return c, c.workers[:panelSeats:panelSeats]
}

func TestAHarmlessCutOrFreezeUnseatsNobody(t *testing.T) {
	for cutOff := 1; cutOff <= panelSeats; cutOff++ {
		c, witnesses := cellWithSpares(t)
		epoch := c.Panel().Epoch
		for _, w := range witnesses[:cutOff] {
			w.silent, w.next.Stalled = true, true // as it says when it wakes
		}
		c.pass(timing.PublishEvery + timing.HarmlessCut + timing.Spare)
		for _, w := range witnesses {
			w.silent = false
		}
		c.pass(2 * time.Second)
		require.Equal(t, epoch, c.Panel().Epoch)
	}
}

func TestTheLastWitnessWithTheKeysStaysUntilANewcomerHasThem(t *testing.T) {
	for trouble, begin := range map[string]func(*testWorker){
		"draining": func(w *testWorker) { w.next.Draining = true },
		"stalled":  func(w *testWorker) { w.next.Stalled = true },
	} {
		t.Run(trouble, func(t *testing.T) {
			c, witnesses := cellWithSpares(t)
			oldSeats := func() int {
				return len(slices.DeleteFunc(c.Panel().SeatNames(), func(name string) bool { return name > "w3" }))
			}
			for _, w := range witnesses {
				begin(w)
			}
			c.pass(stalledAfter + 4*time.Second)
			epoch := c.Panel().Epoch
			c.pass(10 * time.Second)
			require.Contains(t, []int{1, 2}, oldSeats())
			require.Equal(t, epoch, c.Panel().Epoch, "a new epoch would begin the copies again")

			for _, w := range c.workers {
				w.unsettled = false
			}
			c.pass(8 * time.Second)
			require.Zero(t, oldSeats())
			require.True(t, c.Panel().Fast)
		})
	}
}

func TestWitnessesThatComeBackFromALongCutTakeTheirSeatsWithNoCopy(t *testing.T) {
	c, witnesses := cellWithSpares(t)
	for _, w := range witnesses {
		w.silent = true
	}
	c.pass(timing.LostWithin)
	require.NotContains(t, c.Panel().SeatNames(), "w1")
	for i, w := range witnesses {
		req := &nodev1.JoinRequest{Worker: w.info, Nonce: uint64(100 + i)}
		c.apply(&ledgerv1.Command{Join: req})
		w.next.Incarnation, w.silent = c.Joined(req).Incarnation, false
		c.pass(2 * time.Second)
	}
	c.pass(3 * time.Second)
	require.ElementsMatch(t, []string{"w1", "w2", "w3"}, c.Panel().SeatNames())
	require.True(t, c.Panel().Fast)
}

func TestAnOverloadThatStallsEveryWorkerByTurnsMovesNoSeat(t *testing.T) {
	c, _ := cellWithSpares(t)
	epoch := c.Panel().Epoch
	for second := range 120 {
		for i, w := range c.workers {
			w.unsettled, w.next.Stalled = false, (second+i)%12 < 9
		}
		c.pass(time.Second)
	}
	require.Equal(t, epoch, c.Panel().Epoch)
}

func TestAWitnessThatHasRestartedIsNotWaitedFor(t *testing.T) {
	c, witnesses := cellWithSpares(t)
	witnesses[0].silent = true
	c.joinAs("w1", "0")
	c.pass(timing.QuietAfter + time.Second)
	require.False(t, slices.ContainsFunc(c.Panel().Seats, func(seat *nodev1.Seat) bool { return seat.Boot == witnesses[0].info.Boot }))
}
