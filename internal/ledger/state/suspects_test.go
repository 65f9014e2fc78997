package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestALateResultDoesNotUndoALossThatWasNeverNoted(t *testing.T) {
	old := newCell()
	witness, w, sound := old.join("a"), old.join("b"), old.join("c")
	w.publish(change(1, apiv1.State_running))
	sound.publish(change(1, apiv1.State_running))
	old.pass(3 * time.Second)
	w.silent, old.storeIsDown = true, true
	var kept []uint32
	for old.reads(w, 1) != "lost" { // the witness may hear nothing of the verdict itself
		kept = old.SuspectsFor(witness.next.Incarnation)
		old.pass(time.Second)
	}
	require.Equal(t, []uint32{w.next.Incarnation}, kept)

	c := old.rebuild(nextLife)
	c.reindexAll(old.notes...)
	c.apply(&ledgerv1.Command{Commit: w.commitOf(c, 1, 1)}, &ledgerv1.Command{Commit: sound.commitOf(c, 2, 1)})
	require.Equal(t, "unavailable", c.reads(w, 1), "the witnesses have yet to join")
	c.apply(&ledgerv1.Command{Join: &nodev1.JoinRequest{Worker: witness.info, Suspects: kept}})
	c.comeBack(w)
	c.restart(t)
	require.Equal(t, "unavailable", c.reads(w, 1))
	require.Equal(t, "exited", c.reads(sound, 1))
	require.Len(t, c.feed(), 2, "both results are delivered")
}

func TestWitnessesKeepASuspectOnlyUntilItIsHeardOrItsEndIsNoted(t *testing.T) {
	c := newCell()
	witness, w := c.join("a"), c.join("b")
	for _, silence := range []time.Duration{5 * time.Second, timing.LostWithin} {
		w.silent = true
		c.pass(5 * time.Second)
		require.NotEmpty(t, c.SuspectsFor(witness.next.Incarnation))
		c.pass(silence - 5*time.Second)
		w.silent = false
		c.pass(3 * time.Second)
		require.Empty(t, c.SuspectsFor(witness.next.Incarnation))
	}
}

func TestAnExitThatWasNeverNotedDoesNotReadLostOnceItsWorkersDiskIsGoneToo(t *testing.T) {
	old := newCell()
	w := old.join("a")
	w.publish(change(1, apiv1.State_running))
	old.pass(time.Second)
	old.storeIsDown = true
	w.publish(change(1, apiv1.State_exited))

	c := old.rebuild(nextLife)
	c.reindexAll(old.notes...)
	join := &nodev1.JoinRequest{Worker: w.info, Nonce: 5, NewDirectory: true}
	c.apply(&ledgerv1.Command{Join: join})
	fresh := &testWorker{cell: c, info: w.info}
	fresh.next.Incarnation, fresh.next.Name = c.Joined(join).Incarnation, w.info.Name
	c.workers = append(c.workers, fresh)
	c.pass(2 * lastLifeEndsWithin)
	require.Equal(t, "unavailable", c.reads(w, 1))
	require.False(t, c.Recovering(), "nothing waits for the disk")

	c.apply(&ledgerv1.Command{Commit: w.commitOf(c, 1, 1)}) // it was only not mounted
	c.comeBack(w)
	require.Equal(t, "lost", c.reads(w, 2))
}

// hearAnotherWitness is the join of a witness of the last life that knows of no suspect.
func (c *testCell) hearAnotherWitness() {
	c.apply(&ledgerv1.Command{Join: &nodev1.JoinRequest{Worker: &nodev1.WorkerInfo{Name: "witness"}, HasMap: true}})
}

func TestALateResultGivesNoStatusIfNoOtherWitnessCouldHaveHeardOfALoss(t *testing.T) {
	old := newCell()
	w := old.join("a")
	w.publish(change(1, apiv1.State_running))
	w.silent, old.storeIsDown = true, true
	old.pass(timing.LostWithin)
	require.Equal(t, "lost", old.reads(w, 1))

	c := old.rebuild(nextLife)
	c.reindexAll(old.notes...)
	c.apply(&ledgerv1.Command{Commit: w.commitOf(c, 1, 1)})
	c.comeBack(w)
	require.Equal(t, "unavailable", c.reads(w, 1))
	require.Len(t, c.feed(), 1, "the result is delivered")
}
