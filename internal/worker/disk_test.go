package worker

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/topology"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func openTestDisk(t *testing.T, dir, name string) (*disk, error) {
	d, err := openDisk(Config{Dir: dir, Name: name, Ledgers: topology.Ledgers{nil}})
	if err == nil {
		t.Cleanup(d.close)
	}
	return d, err
}

func TestADirectoryKeepsItsCellAndItsOwner(t *testing.T) {
	dir, cellID := t.TempDir(), nodev1.NewCellID(1, 2)
	d, err := openTestDisk(t, dir, "a")
	require.NoError(t, err)
	require.Empty(t, d.cellID)
	require.NoError(t, d.saveCellID(cellID))

	d, err = openTestDisk(t, dir, "a")
	require.NoError(t, err)
	require.Equal(t, cellID, d.cellID)
	_, err = openTestDisk(t, dir, "a-longer-name")
	require.ErrorContains(t, err, "belongs to worker a in cell 0 of 1")
}

func TestADirectoryOpensAfterItsWorkerIsToldOfAnAddedCell(t *testing.T) {
	dir := t.TempDir()
	_, err := openTestDisk(t, dir, "a")
	require.NoError(t, err)
	d, err := openDisk(Config{Dir: dir, Name: "a", Ledgers: topology.Ledgers{nil, nil}, AddedCells: 1})
	require.NoError(t, err)
	d.close()
}

func TestAReceiptOutlivesItsWorker(t *testing.T) {
	dir, receipt := t.TempDir(), bytes.Repeat([]byte{0xab}, 48)
	d, err := openTestDisk(t, dir, "a")
	require.NoError(t, err)
	d.keepReceipt(receipt)
	require.Eventually(t, func() bool { return !d.savingReceipt.Load() }, time.Minute, time.Millisecond)
	d, err = openTestDisk(t, dir, "a")
	require.NoError(t, err)
	require.Equal(t, receipt, d.receipt())
}

func TestADirectoryOfTheLastVersionIsRefusedAndLeftAlone(t *testing.T) {
	for _, content := range []string{"worker a in cell 0 of 1\n", "worker a in cell 0 of 1\n0000000007\n"} {
		path := filepath.Join(t.TempDir(), "identity")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := openTestDisk(t, filepath.Dir(path), "a")
		require.ErrorContains(t, err, "0.3.0")
		after, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, content, string(after))
	}
}

func TestOnlyTheOriginalDirectoryProvesThatItsLastIncarnationIsDead(t *testing.T) {
	original, copied := t.TempDir(), t.TempDir()
	d, err := openTestDisk(t, original, "a")
	require.NoError(t, err)
	d.saveIncarnation(7)
	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	for dir, want := range map[string]bool{original: false, copied: true} {
		d, err := openTestDisk(t, dir, "a")
		require.NoError(t, err)
		number, mayLive := d.lastIncarnation()
		require.EqualValues(t, 7, number)
		require.Equal(t, want, mayLive)
	}
}
