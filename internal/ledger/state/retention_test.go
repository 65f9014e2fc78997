package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

var mistypedConfig = Config{Cells: 1, Replica: 1, Retention: 2 * time.Second, ResultRetention: 2 * time.Second}

// handTo lets a replica with other flags lead from here on.
func (c *testCell) handTo(t *testing.T, cfg Config) {
	restored, err := Restore(cfg, c.Checkpoint(), c.now)
	require.NoError(t, err)
	restored.CaughtUp(c.now)
	c.State = restored
}

func TestALeaderWithShorterFlagsExpiresNothingEarly(t *testing.T) {
	c := newCell()
	w := c.join("a")
	w.publish(change(1, apiv1.State_exited))
	w.ship(1, 1)
	c.handTo(t, mistypedConfig)
	c.pass(testConfig.Retention - 5*time.Second)
	require.Equal(t, apiv1.State_exited, w.status(1).Sandbox.GetState())
	require.Len(t, c.Feed(&nodev1.FeedRequest{Run: "run"}).Entries, 1)
	require.Equal(t, testConfig.Retention.Milliseconds(), c.Audit(&nodev1.AuditRequest{}).RetentionMs)
}

func TestANewCellTakesTheLongestOfItsReplicasFirstFlags(t *testing.T) {
	c := unfoundedCell()
	c.apply(New(mistypedConfig).Founding(testCellID, false, 1, 1))
	c.pass(time.Second)
	require.Equal(t, testConfig.Retention, c.Retention())
	require.Equal(t, testConfig.ResultRetention, c.ResultRetention())

	c.handTo(t, Config{Cells: 1, Replica: 1, Retention: time.Hour})
	c.pass(time.Second)
	require.Equal(t, testConfig.Retention, c.Retention(), "each replica has its say once")
}

func TestARetentionIsChangedOnlyByNamingIt(t *testing.T) {
	c := newCell()
	c.apply(New(mistypedConfig).ReplaceRetentions(testConfig.Retention, testConfig.ResultRetention+time.Second))
	c.handTo(t, Config{Cells: 1, Replica: 2, Retention: time.Hour})
	c.pass(time.Second)
	require.Equal(t, mistypedConfig.Retention, c.Retention())
	require.Equal(t, testConfig.ResultRetention, c.ResultRetention())
}

func TestAnOldDiskDoesNotBringAShorterRetentionBack(t *testing.T) {
	old := unfoundedCell()
	old.apply(New(Config{Cells: 1, Retention: 2 * time.Second, ResultRetention: 2 * time.Second}).Founding(testCellID, false, 0, 1))
	backup := old.Checkpoint() // and then the retentions are changed to those of testConfig
	c := old.acceptLoss(t, backup, nextLife)
	c.pass(time.Second)
	require.Equal(t, testConfig.Retention, c.Retention())
	require.Equal(t, testConfig.ResultRetention, c.ResultRetention())
}

func TestARepairKeepsRetentionsThatAreLongerThanTheFlags(t *testing.T) {
	forEachRepair(t, func(t *testing.T, w *testWorker, repair func() *testCell) {
		old := w.cell
		longer := old.ReplaceRetentions(testConfig.Retention, testConfig.ResultRetention)
		longer.Retain.Wanted = retentions(time.Hour, 48*time.Hour)
		old.apply(longer)
		old.pass(time.Second)

		c := repair()
		c.reindexAll(old.notes...)
		c.pass(time.Second)
		require.Equal(t, []time.Duration{time.Hour, 48 * time.Hour}, []time.Duration{c.Retention(), c.ResultRetention()})
	})
}
