package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// acceptLoss returns the cell that goes on from a checkpoint, in a later generation of its log.
func (c *testCell) acceptLoss(t *testing.T, checkpoint []byte, life uint64) *testCell {
	restored, err := Restore(testConfig, checkpoint, c.now)
	require.NoError(t, err)
	restored.CaughtUp(c.now)
	next := &testCell{State: restored, now: c.now}
	next.apply(&ledgerv1.Command{Found: life, Generation: 1}, &ledgerv1.Command{Found: life + 2, Generation: 1})
	require.Equal(t, life, next.Life(), "a generation begins one life")
	return next
}

func TestALifeAfterAnAcceptedLossSharesNothingWithTheLostEntries(t *testing.T) {
	old := newCell()
	known := old.join("a")
	known.publish(change(1, apiv1.State_running))
	checkpoint := old.Checkpoint()
	known.ship(1, 1)
	forgotten := old.join("b")
	old.pass(3 * time.Second)
	cursor := old.Feed(&nodev1.FeedRequest{Run: "run"})

	c := old.acceptLoss(t, checkpoint, 77<<seqBits|5)
	require.NotEqual(t, old.Folder(), c.Folder(), "or a segment that only the lost entries knew would be swept")
	known.cell = c
	known.publish()
	require.True(t, c.Published(&known.next).Ended, "some of its publishes are lost")
	require.NotEqual(t, apiv1.State_lost, known.status(1).Sandbox.GetState(), "its fence may be yet to come")

	c.workers = append(c.workers, known)
	w := c.join("b")
	require.Greater(t, w.next.Incarnation, forgotten.next.Incarnation)
	require.EqualValues(t, 5, c.Joined(&nodev1.JoinRequest{Worker: w.info, Nonce: 2}).FirstSeq)
	w.ship(2, 1, 2)
	require.True(t, c.Feed(&nodev1.FeedRequest{Run: "run", After: cursor.Position, Origin: cursor.Origin}).Foreign, "or it would skip a result")

	steps, listed := 0, 0
	for walk := new(Walk); !walk.Done; steps++ {
		listed += len(c.List(&nodev1.ListRequest{Run: "run"}, walk, c.now))
	}
	require.Equal(t, []int{1, 2}, []int{steps, listed}, "the earlier sandbox has no status yet")

	c.pass(lastLifeEndsWithin - time.Second)
	require.Empty(t, c.Panel().Seats, "the last life's witnesses may still be voting")
	c.reindexAll()
	c.pass(deafWitnessGrace)
	require.True(t, c.Panel().Fast)
	require.Equal(t, "unavailable", c.reads(known, 1), "it has exited, as only its worker may know")
	c.comeBack(known)
	require.Equal(t, apiv1.State_lost, known.status(1).Sandbox.GetState())
}

func TestNoKeyIsDecidedInAnotherLifeOrBeforeTheFirstPanel(t *testing.T) {
	c := newCell()
	decide := func(life uint64) []*nodev1.Binding {
		p := c.Panel()
		req := &nodev1.DecideRequest{Life: life, Epoch: p.Epoch, Fast: p.Fast, Term: p.Term, Candidates: []*nodev1.Binding{{Id: &nodev1.ID{Seq: 1}}}}
		c.apply(&ledgerv1.Command{Decide: req})
		return c.Decided(req).Winners
	}
	require.Empty(t, decide(c.Life()), "the key may have a sandbox in another cell")
	c.join("a")
	c.pass(time.Second)
	require.True(t, c.Panel().Rebuild)
	require.Empty(t, decide(c.Life()+1))
	require.Len(t, decide(c.Life()), 1)
}

func TestACommitAcknowledgesNothingThatItIgnored(t *testing.T) {
	c := newCell()
	w := c.join("a")
	entry := func(incarnation uint32, worker string) *nodev1.CommitRequest_Entry {
		return &nodev1.CommitRequest_Entry{Incarnation: incarnation, Worker: worker, Exit: change(1, apiv1.State_exited)}
	}
	own := entry(w.next.Incarnation, w.info.Name)
	req := &nodev1.CommitRequest{
		Segment: &nodev1.Segment{Folder: c.Folder()},
		Entries: []*nodev1.CommitRequest_Entry{entry(3, w.info.Name), own, entry(own.Incarnation, "another"), own},
	}
	c.apply(&ledgerv1.Command{Commit: req})
	require.Equal(t, []uint32{0, 2}, c.Committed(req).Refused)

	req.Segment = &nodev1.Segment{Folder: c.Folder() + 1}
	c.apply(&ledgerv1.Command{Commit: req})
	require.True(t, c.Committed(req).TooOld, "nobody would look for it in that folder")
	c.pass(commitWindow + time.Minute)
	require.Empty(t, c.Garbage(&nodev1.Segments{Segments: []*nodev1.Segment{req.Segment}}).Segments)
}
