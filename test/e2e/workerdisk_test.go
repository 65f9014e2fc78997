package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/wal"
	"github.com/swarmbox/swarmbox/internal/worker/spool"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// The cell has one worker, and so a lone witness.
func TestOldWitnessDisksForgetNoPublishedKey(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: workers(1, 16)})
	worker := c.Role(cluster.Worker)[0]
	keys, backup := filepath.Join(worker.Dir, "witness"), filepath.Join(t.TempDir(), "witness")
	require.NoError(t, os.CopyFS(backup, os.DirFS(keys)))
	ids := a.createAll(echo, "r", 0, 10)
	a.feed("r", "", len(ids))

	worker.Kill()
	require.NoError(t, os.RemoveAll(keys))
	require.NoError(t, os.CopyFS(keys, os.DirFS(backup)))
	require.NoError(t, worker.Start())
	require.Equal(t, ids, a.createAll(echo, "r", 0, len(ids)))
}

// restartWitnessesWithoutTheOtherLedger returns the other cell's ledger, which is down, and a test of whether they have settled.
func restartWitnessesWithoutTheOtherLedger(t *testing.T, whileDown func(*cluster.Node)) (otherLedger []*cluster.Node, settled func() bool) {
	type fleet struct {
		Cells []struct {
			Epoch     int
			FastPath  bool `json:"fast_path"`
			Witnesses []string
		}
	}
	c, a := start(t, cluster.Plan{Cells: 2, Workers: workers(6, 4)})
	var seen fleet
	settledAfter := func(epoch int) func() bool {
		return func() bool {
			seen = ok[fleet](a, "GET", "/v1/fleet?cells_only=true", nil)
			return seen.Cells[0].Epoch > epoch && seen.Cells[0].FastPath && len(seen.Cells[0].Witnesses) == 3
		}
	}
	within(t, patience, "three witnesses", settledAfter(0))
	witnesses := slices.DeleteFunc(slices.Clone(c.Role(cluster.Worker)), func(n *cluster.Node) bool { return n.Cell != 0 })
	otherLedger = slices.DeleteFunc(slices.Clone(c.Role(cluster.Ledger)), func(n *cluster.Node) bool { return n.Cell == 0 })
	cluster.Each(otherLedger, (*cluster.Node).Kill)
	cluster.Each(witnesses, (*cluster.Node).Kill)
	for _, witness := range witnesses {
		whileDown(witness)
		require.NoError(t, witness.Start())
	}
	return otherLedger, settledAfter(seen.Cells[0].Epoch)
}

func TestWitnessesThatRestartOnTheirOwnDisksNeedNoOtherCell(t *testing.T) {
	_, settled := restartWitnessesWithoutTheOtherLedger(t, func(*cluster.Node) {})
	within(t, patience, "the witnesses to settle", settled)
}

// Their disks may all be old, and only another cell's ledger may then know a key.
func TestWitnessesThatAllRestartOnCopiesWaitForEveryCellsKeys(t *testing.T) {
	otherLedger, settled := restartWitnessesWithoutTheOtherLedger(t, func(witness *cluster.Node) {
		require.NoError(t, os.Rename(witness.Dir, witness.Dir+".original"))
		require.NoError(t, os.CopyFS(witness.Dir, os.DirFS(witness.Dir+".original")))
	})
	time.Sleep(2 * timing.StatusLag) // twice as long as they wait for a disk
	require.False(t, settled(), "they went on without the other cell's keys")
	for _, replica := range otherLedger {
		require.NoError(t, replica.Start())
	}
	within(t, patience, "the witnesses to settle", settled)
}

func TestADrainFailsWhileItsDiskHasARefusedResult(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: workers(2, 4)})
	worker := c.Role(cluster.Worker)[0]
	worker.Kill()
	refused, err := spool.Open(wal.OS, filepath.Join(worker.Dir, "spool"+spool.RefusedSuffix))
	require.NoError(t, err)
	unknown := &nodev1.Shipment{Exit: &nodev1.Change{Seq: 1, Run: "r", State: apiv1.State_exited}, Result: []byte{}}
	refused.Record(unknown, func() {})
	refused.Close()
	require.NoError(t, worker.Start())

	within(t, patience, "the worker to exit", func() bool {
		a.send("POST", "/v1/workers/"+worker.Name+"/drain", nil)
		return !worker.Running()
	})
	require.Error(t, worker.Wait())
	left, err := os.ReadDir(filepath.Join(worker.Dir, "spool"+spool.RefusedSuffix))
	require.NoError(t, err)
	require.NotEmpty(t, left)
}
