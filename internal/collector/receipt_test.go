package collector

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A worker that has been cut from its ledger since a backup still ships. Only the store can then show that the backup is old.
func TestAResultIsAcknowledgedOnlyOnceItsReceiptIsStored(t *testing.T) {
	c := newCell(t)
	collector := c.start(t).await(true)
	for _, receipt := range []string{"receipt 1", "receipt 2", "receipt 3"} {
		require.NoError(t, collector.ship("a"))
		stored, err := os.ReadFile(filepath.Join(c.dir, "cell-0", receiptName))
		require.NoError(t, err)
		require.Equal(t, receipt, string(stored))
	}
}

func TestAReceiptThatCanNeitherBeReadNorWrittenHoldsUpNoResult(t *testing.T) {
	c := newCell(t)
	require.NoError(t, os.MkdirAll(filepath.Join(c.dir, "cell-0", receiptName, "in the way"), 0o700))
	collector := c.start(t).await(true)
	require.Error(t, collector.ship("a"))
	require.NoError(t, collector.ship("a"))
}
