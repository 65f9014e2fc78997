package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func abandoned(seq uint64) *nodev1.Change { return &nodev1.Change{Seq: seq, Abandoned: true} }

func TestAnAbandonedCandidateReadsLostAndReachesTheFeedOnlyIfItWon(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.publish(abandoned(3), abandoned(1), abandoned(2), change(4, apiv1.State_running))
	require.EqualValues(t, 5, c.incarnations[w.next.Incarnation].Last.Settled)
	c.pass(3 * testConfig.Retention) // its witnesses are down
	restored, err := Restore(testConfig, c.Checkpoint(), c.now)
	require.NoError(t, err)
	winner := sandbox.ID{Incarnation: w.next.Incarnation, Seq: 2}
	require.Equal(t, nodev1.AuditResponse_ORPHANED, restored.Audit(&nodev1.AuditRequest{Ids: []*nodev1.ID{winner.Proto()}}).Fates[0])
	require.Equal(t, apiv1.State_lost, w.status(2).Sandbox.State)
	require.Len(t, c.PublishedBindings(0, &Walk{}), 1)
	require.Zero(t, c.head.FeedHead)

	adopt := func(seq uint64) {
		id := sandbox.ID{Incarnation: w.next.Incarnation, Seq: seq}
		c.apply(&ledgerv1.Command{Adopt: &nodev1.AdoptRequest{Winners: []*nodev1.Binding{{Id: id.Proto(), Key: []byte{2}, Run: "run"}}}})
	}
	adopt(2)
	adopt(4)
	adopt(5)
	require.EqualValues(t, 1, c.head.FeedHead, "a live worker's other sandboxes are not orphans")
	require.Equal(t, apiv1.State_running, w.status(4).Sandbox.State)

	c.pass(3 * testConfig.Retention)
	w.publish(abandoned(2))
	adopt(2)
	require.EqualValues(t, 1, c.head.FeedHead, "it is adopted once")
	require.Equal(t, apiv1.Error_expired, w.status(2).Error.GetCode())
	for _, loser := range []uint64{1, 3} {
		require.Equal(t, apiv1.State_lost, w.status(loser).Sandbox.State)
	}
}

func TestOnlySoManyOldAbandonedCandidatesAreKept(t *testing.T) {
	c := newCell()
	w := c.join("a")
	for seq := uint64(1); seq < 4*keptAbandoned; seq += 2 {
		w.publish(abandoned(seq), change(seq+1, apiv1.State_running))
	}
	inc := c.incarnations[w.next.Incarnation]
	c.pass(testConfig.Retention - time.Second)
	require.EqualValues(t, 2*keptAbandoned, inc.abandoned.between(0, 4*keptAbandoned))
	c.pass(testConfig.Retention)
	require.EqualValues(t, keptAbandoned, inc.abandoned.between(0, 4*keptAbandoned))
}
