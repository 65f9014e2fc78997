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

// restartOn returns the cell once a new process has taken it on from a checkpoint.
func (c *testCell) restartOn(t *testing.T, checkpoint []byte, boot uint64) *testCell {
	cfg := testConfig
	cfg.Boot = boot
	restored, err := Restore(cfg, checkpoint, c.now)
	require.NoError(t, err)
	restored.CaughtUp(c.now)
	return &testCell{State: restored, now: c.now}
}

func showing(receipt []byte) *ledgerv1.Command {
	return &ledgerv1.Command{Publish: &ledgerv1.Publish{Request: &nodev1.PublishRequest{Receipt: receipt}}}
}

func TestAReceiptShowsARollbackHoweverLateItComes(t *testing.T) {
	old := newCell()
	early, backup := old.Receipt(), old.Checkpoint()
	old.pass(3 * time.Second)
	late := old.Receipt()

	for _, since := range []time.Duration{0, 2 * time.Second, time.Minute} {
		restarted, restored := old.restartOn(t, old.Checkpoint(), 1), old.restartOn(t, backup, 1)
		for _, c := range []*testCell{restarted, restored} {
			c.pass(since)
			c.apply(showing(early))
			require.False(t, c.RolledBack())
			c.apply(showing(late))
			require.Equal(t, c == restored, c.RolledBack())
		}
	}
}

func TestAReceiptShowsARollbackToBeforeAnyNumberOfRepairs(t *testing.T) {
	c := newCell()
	backup := c.Checkpoint()
	var receipts [][]byte
	for generation := range uint64(3) {
		c = c.acceptLossIn(t, generation+2)
		receipts = append(receipts, c.Receipt())
	}
	for _, first := range receipts {
		restored := c.restartOn(t, backup, 1)
		restored.apply(showing(first))
		require.True(t, restored.RolledBack())
		restored.apply(&ledgerv1.Command{AcceptRollback: &ledgerv1.AcceptRollback{Life: restored.Life(), NextLife: 5}})
		require.False(t, slices.ContainsFunc(receipts, restored.Lacks), "one consent is enough")
	}
}

func TestAReceiptShowsThatAnotherLifeHasGoneOnFromTheSameDisk(t *testing.T) {
	old := newCell()
	backup := old.Checkpoint()
	first, second := old.acceptLoss(t, backup, nextLife), old.acceptLoss(t, backup, nextLife+1<<50)
	second.apply(showing(old.Receipt()), showing(first.Receipt()), showing(first.Receipt()))
	require.False(t, second.RolledBack(), "one consent is enough")
	first.apply(showing(second.Receipt()))
	require.True(t, first.RolledBack())
}

// lose adds some sandboxes to the feed, and returns a cursor that follows them.
func (c *testCell) lose(count uint64) *nodev1.FeedRequest {
	w := c.join("a")
	for seq := range count {
		w.publish(change(seq+1, apiv1.State_running))
	}
	w.silent = true
	c.pass(timing.LostWithin)
	resp := c.Feed(&nodev1.FeedRequest{Run: "run", MaxBytes: 1 << 20})
	return &nodev1.FeedRequest{Run: "run", Origin: resp.Origin, After: resp.Position}
}

func TestACursorFromALostHistoryIsRefusedThoughNoReceiptShowsIt(t *testing.T) {
	old := newCell()
	kept := old.lose(2)
	backup := old.Checkpoint()
	sameProcess := old.lose(2)
	old = old.restartOn(t, old.Checkpoint(), 2)
	laterProcess := old.lose(2)

	restarted, restored := old.restartOn(t, old.Checkpoint(), 4), old.restartOn(t, backup, 4)
	for _, added := range []uint64{0, 1, 10} {
		for _, c := range []*testCell{restarted, restored} {
			c.lose(added)
			require.False(t, c.Feed(kept).Foreign)
			for _, lost := range []*nodev1.FeedRequest{sameProcess, laterProcess} {
				require.Equal(t, c == restored, c.Feed(lost).Foreign)
				require.Equal(t, c == restored, c.Tail(&nodev1.TailRequest{Origin: lost.Origin, After: lost.After}).Foreign)
			}
		}
	}
}

func TestACursorOutlivesAnyNumberOfRestartsUntilItExpires(t *testing.T) {
	c := newCell()
	cursor := c.lose(1)
	for boot := range uint64(maxFirstEntries + 1) {
		c = c.restartOn(t, c.Checkpoint(), 2*boot+2)
		c.apply()
	}
	c.pass(2 * testConfig.ResultRetention)
	next := c.lose(1)
	require.Len(t, c.Feed(cursor).Entries, 1)

	c.pass(2 * testConfig.ResultRetention)
	require.Len(t, c.head.Eras, 1)
	require.True(t, c.Feed(cursor).Expired)
	require.False(t, c.Feed(next).Expired || c.Feed(next).Foreign)
}

func TestAForgedReceiptStopsNothing(t *testing.T) {
	c := newCell()
	for i := range c.Receipt() {
		forged := c.Receipt()
		forged[i] ^= 0x40
		c.apply(showing(forged), showing(forged[:i]))
	}
	require.False(t, c.RolledBack())
}

func TestARolledBackCellDoesNothingUntilOneNewLifeBegins(t *testing.T) {
	old := newCell()
	backup := old.Checkpoint()
	old.pass(3 * time.Second)
	c, join := old.restartOn(t, backup, 1), &nodev1.JoinRequest{Worker: &nodev1.WorkerInfo{Name: "a"}}
	c.apply(showing(old.Receipt()), &ledgerv1.Command{Join: join})
	require.Nil(t, c.Joined(join))

	for _, next := range []uint64{5, 7} { // two replicas have the consent
		c.apply(&ledgerv1.Command{AcceptRollback: &ledgerv1.AcceptRollback{Life: old.Life(), NextLife: next}})
	}
	require.EqualValues(t, 5, c.Life())
	c.apply(showing(old.Receipt()), &ledgerv1.Command{Join: join})
	require.NotNil(t, c.Joined(join))
}

func TestARollbackThatNobodyShowsGivesNoIDTwice(t *testing.T) {
	old := newCell()
	firstSeqs := map[uint64]bool{}
	for _, nonce := range []uint64{0x1234 << 40, 0x5678 << 40} {
		c, join := old.restartOn(t, old.Checkpoint(), nonce), &nodev1.JoinRequest{Worker: &nodev1.WorkerInfo{Name: "a"}, Nonce: nonce}
		c.apply(&ledgerv1.Command{Join: join})
		firstSeqs[c.Joined(join).FirstSeq] = true
	}
	require.Len(t, firstSeqs, 2)
}
