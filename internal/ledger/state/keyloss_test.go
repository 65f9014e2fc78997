package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// cellMissingItsMap returns a cell whose only witness has gone silent, and whose next cannot settle.
func cellMissingItsMap(t *testing.T) *testCell {
	c := newCell()
	witness := c.join("a")
	c.pass(3 * time.Second)
	require.True(t, c.Panel().Fast)
	witness.silent = true
	c.join("b").unsettled = true
	c.pass(15 * time.Second)
	require.True(t, c.missingMap())
	return c
}

func TestAMapIsNotGivenUpWhileItsWitnessesMayBeVoting(t *testing.T) {
	c := cellMissingItsMap(t)
	require.Nil(t, c.AbandonBase())
	c.apply(&ledgerv1.Command{AbandonBase: c.Panel().Base})
	require.False(t, c.Panel().Rebuild, "they may only be cut off")

	c.pass(c.OldWitnessesMayVoteFor() - time.Second)
	require.Nil(t, c.AbandonBase())
	c.pass(2 * time.Second)
	c.apply(c.AbandonBase())
	require.True(t, c.Panel().Rebuild)
}

func TestAMapIsGivenUpAtOnceIfOneOfItsWitnessesHasRestarted(t *testing.T) {
	c := cellMissingItsMap(t)
	c.joinAs(c.workers[0].info.Name, "a").unsettled = true
	c.apply(c.AbandonBase())
	require.True(t, c.Panel().Rebuild)
}
