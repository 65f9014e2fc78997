package images

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func (s session) storedSnapshot(key string) *apiv1.Snapshot {
	s.t.Helper()
	snapshot := s.snapshot(key)
	within(s.t, "the snapshot to be stored", func() bool {
		now, err := s.GetSnapshot(s.t.Context(), snapshot.Image)
		require.NoError(s.t, err)
		require.NotEqual(s.t, apiv1.Snapshot_lost, now.State, now.Error)
		return now.State == apiv1.Snapshot_stored
	})
	return snapshot
}

// openInEachCell returns a sandbox of each of two cells.
func (l lab) openInEachCell(t *testing.T, image string) map[uint32]session {
	byCell := map[uint32]session{}
	for len(byCell) < 2 {
		s := l.open(t, &apiv1.CreateRequest{Image: image})
		id, err := sandbox.ParseID(s.id)
		require.NoError(t, err)
		if _, found := byCell[id.Cell]; found {
			defer s.kill() // not yet, or the next would go to the same worker, which has the image
		} else {
			byCell[id.Cell] = s
		}
	}
	return byCell
}

func TestSnapshotsWithAStoreForEachCellAndCollectorsThatMove(t *testing.T) {
	config := workers(6, 8)
	config.Cells = 2
	moved := false
	config.Prepare = func(n *cluster.Node, cmd *exec.Cmd) error {
		if n.Role == cluster.Collector {
			cmd.Args = append(cmd.Args, "--store", fmt.Sprint(filepath.Dir(n.Dir), "/store-", n.Cell))
			if moved {
				cmd.Args = append(cmd.Args, "--listen", "127.0.0.1:0")
			}
		}
		return nil
	}
	l := start(t, config)
	parents := l.openInEachCell(t, l.busybox(t, "busybox", "note"))
	moved = true
	for _, node := range l.cluster.Role(cluster.Collector) {
		node.Kill()
		require.NoError(t, node.Start())
	}
	var names []string
	for _, parent := range parents {
		parent.sh("echo " + parent.id + " >/note")
		name := parent.storedSnapshot("one").Image
		names = append(names, name)
		for _, fork := range l.openInEachCell(t, name) {
			require.Equal(t, parent.id+"\n", fork.sh("cat /note"))
			names = append(names, fork.storedSnapshot("two").Image)
		}
	}
	var listed []string
	all, err := l.ListSnapshots(t.Context(), "")
	require.NoError(t, err)
	for _, snapshot := range all {
		listed = append(listed, snapshot.Image)
	}
	require.ElementsMatch(t, names, listed)
}
