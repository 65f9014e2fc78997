package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestAReceiptShowsARollbackToBeforeTheLastRepair(t *testing.T) {
	c := newCell()
	backup := c.Checkpoint()
	require.True(t, c.restartOn(t, backup, 1).Lacks(c.acceptLossIn(t, 2).Receipt()))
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
