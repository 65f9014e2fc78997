package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
