package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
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
	require.LessOrEqual(t, c.KeysMissingFor(), 15*time.Second)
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

func TestAPanelSaysHowFarEachSourcesLogHadGot(t *testing.T) {
	c := newCell()
	witness := c.join("a")
	witness.next.WitnessWritten = 700
	c.pass(3 * time.Second)
	witness.silent = true
	restarted := c.joinAs(witness.info.Name, "a")
	restarted.unsettled, restarted.next.WitnessWritten = true, 900
	c.pass(15 * time.Second)
	require.True(t, c.missingMap())
	require.EqualValues(t, 700, c.Panel().Sources[0].Written)
}

func TestASandboxWhoseStartIsSlowHasItsKeyPublishedAndReachesItsFeed(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.publish(change(1, apiv1.State_accepted))
	require.Len(t, c.PublishedBindings(0, &Walk{}), 1)
	require.Equal(t, apiv1.State_accepted, w.status(1).Sandbox.GetState())
	w.silent = true
	c.pass(15 * time.Second)
	require.Equal(t, []string{"lost 1"}, c.feed())
}

func TestAWitnessThatIsOnlyReplacedElsewhereMayStillBeVoting(t *testing.T) {
	c := cellMissingItsMap(t)
	namesake := &nodev1.WorkerInfo{Name: c.workers[0].info.Name, Address: "elsewhere:1", Boot: 99}
	c.apply(&ledgerv1.Command{Join: &nodev1.JoinRequest{Worker: namesake, Nonce: 99}})
	require.Positive(t, c.OldWitnessesMayVoteFor())
}
