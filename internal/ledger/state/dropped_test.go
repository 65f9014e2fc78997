package state

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestAnOldDisksFeedListsNoSegmentThatHasSinceBeenDeleted(t *testing.T) {
	for name, tc := range map[string]struct {
		rebuilt bool
		after   time.Duration
		want    []string
	}{
		"neither has expired":        {false, 0, []string{"segment 1 at 0+10", "segment 2 at 0+10"}},
		"the first has":              {false, testConfig.ResultRetention * 3 / 4, []string{"segment 2 at 0+10"}},
		"both have":                  {false, 3 * testConfig.ResultRetention, nil},
		"both have, in a later life": {true, 3 * testConfig.ResultRetention, nil},
	} {
		old := newCell()
		w := old.join("a")
		var stored []*nodev1.CommitRequest
		for seq := uint64(1); seq <= 2; seq++ {
			old.pass(testConfig.ResultRetention / 2)
			w.publish(change(seq, apiv1.State_exited))
			stored = append(stored, w.commitOf(old, seq, seq))
			old.apply(&ledgerv1.Command{Commit: stored[seq-1]})
		}
		backup, lost := old.Checkpoint(), old
		if tc.rebuilt {
			lost = old.rebuild(nextLife + 1<<50)
			lost.reindexAll(slices.Concat(old.notes, stored)...)
			lost.comeBack(w)
		}
		lost.pass(tc.after)

		c := lost.acceptLoss(t, backup, nextLife)
		c.reindexAll(lost.unsweptNotes()...)
		c.restart(t)
		c.apply(&ledgerv1.Command{Expire: &ledgerv1.Expire{}})
		require.Equal(t, tc.want, c.feed(), name)
	}
}

func TestASegmentThatHadExpiredBeforeItWasIndexedAgainTakesNoLossOutOfTheFeed(t *testing.T) {
	old := newCell()
	w := old.join("a")
	w.publish(change(1, apiv1.State_exited))
	unswept := w.commitOf(old, 1, 1)
	old.apply(&ledgerv1.Command{Commit: unswept})
	old.pass(testConfig.ResultRetention + 2*time.Minute)
	w.publish(change(2, apiv1.State_running))
	w.silent = true
	old.pass(timing.LostWithin)

	for _, next := range []*testCell{old.acceptLoss(t, old.Checkpoint(), nextLife), old.rebuild(nextLife)} {
		next.reindexAll(append(old.unsweptNotes(), unswept)...)
		next.pass(time.Minute)
		require.Contains(t, next.feed(), "lost 2")

		next.restart(t)
		next.apply(&ledgerv1.Command{Found: nextLife + 1<<50, Generation: next.Generation() + 1})
		next.pass(time.Minute)
		require.Contains(t, next.feed(), "lost 2", "after a second repair")
	}
}
