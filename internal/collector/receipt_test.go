package collector

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A backup from before the join has no worker to wait for, so only the store can show that it is old.
func TestTheFirstResultAfterAJoinIsAcknowledgedOnlyOnceItsReceiptIsStored(t *testing.T) {
	c := newCell(t)
	collector := c.start(t).await(true)
	c.joins.Add(1)
	require.NoError(t, collector.ship("a"))
	collector.kill()
	stored, err := os.ReadFile(filepath.Join(c.dir, "cell-0", receiptName))
	require.NoError(t, err)
	require.Equal(t, "receipt", string(stored))
}

func TestAReceiptThatCanNeitherBeReadNorWrittenHoldsUpNoResult(t *testing.T) {
	c := newCell(t)
	require.NoError(t, os.MkdirAll(filepath.Join(c.dir, "cell-0", receiptName, "in the way"), 0o700))
	collector := c.start(t).await(true)
	c.joins.Add(1)
	require.Error(t, collector.ship("a"))
	require.NoError(t, collector.ship("a"))
}
