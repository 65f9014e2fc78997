package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/topology"
)

func TestAnOldFlagDoesNotUndoALaterMoveOfAPeer(t *testing.T) {
	dir := t.TempDir()
	for _, address := range []string{"c:1", "b:1", "c:1", "c:1"} {
		require.NoError(t, saveMoved(dir, topology.Moved{"a:1": address}))
	}
	for flag, dialled := range map[string]string{"b:1": "c:1", "c:1": "c:1", "d:1": "d:1"} {
		moved, err := readMoved(dir, topology.Moved{"a:1": flag})
		require.NoError(t, err)
		require.Equal(t, topology.Moved{"a:1": dialled}, moved)
	}
}
