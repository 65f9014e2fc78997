package images

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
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

// restartWith adds flags to some nodes' commands.
func restartWith(t *testing.T, nodes []*cluster.Node, flags ...string) {
	cluster.Each(nodes, (*cluster.Node).Kill)
	for _, node := range nodes {
		node.Command = slices.Concat(node.Command, flags)
		require.NoError(t, node.Start())
	}
}

func TestAReadGoesOnOnceEveryCollectorHasMoved(t *testing.T) {
	o := startOutage(t)
	reader := o.create(t, o.job("sleep 1000"))
	restartWith(t, o.cluster.Role(cluster.Collector), "--listen", "127.0.0.1:0")
	o.bringBack()
	require.Equal(t, fmt.Sprintln(8<<20), reader.sh("cat /large | wc -c"))
}

func TestARemovalFailsWithoutTheStore(t *testing.T) {
	w := startWorkshop(t, workers(1, 4))
	w.build(t, newContext(t, onBase), &apiv1.BuildRequest{Tag: "grader"})
	w.takeStoreAway(t)
	require.ErrorIs(t, w.WithPatience(-1, -1).RemoveImage(t.Context(), "build:grader", nil), client.ErrUnavailable)
}

func TestAWorkerLeavesOthersFilesInItsFolderOfImages(t *testing.T) {
	l := start(t, workers(1, 4))
	object := filepath.Join(l.worker().Dir, "images", "record-root-of-a-store.a")
	require.NoError(t, os.MkdirAll(filepath.Dir(object), 0o700))
	require.NoError(t, os.WriteFile(object, nil, 0o600))
	l.restart(t, cluster.Worker)
	l.output(t, shell(l.busybox(t, "busybox", "note"), "true"))
	require.FileExists(t, object)
}

func TestASnapshotGetsTheRetentionThatItsCellHasNow(t *testing.T) {
	l := start(t, workers(1, 4))
	parent := l.open(t, &apiv1.CreateRequest{Image: l.busybox(t, "busybox", "note")})
	restartWith(t, l.cluster.Role(cluster.Ledger)[:1], "--result-retention", "72h", "--replace-result-retention", "24h")
	within(t, "the worker to hear of it", func() bool { return time.Until(time.UnixMicro(parent.snapshot("").ExpiresUs)) > 71*time.Hour })
}

func (l lab) nodesOf(cell int, roles ...cluster.Role) (nodes []*cluster.Node) {
	for _, role := range roles {
		nodes = append(nodes, l.cluster.Role(role)...)
	}
	return slices.DeleteFunc(nodes, func(n *cluster.Node) bool { return n.Cell != cell })
}

func (l lab) killCell(cell int) {
	cluster.Each(l.nodesOf(cell, cluster.Ledger, cluster.Collector, cluster.Worker), (*cluster.Node).Kill)
}

func twoCells() cluster.Config {
	config := workers(2, 4)
	config.Cells = 2
	return config
}

func TestASharedStoreServesWhatACellThatIsDownHasStored(t *testing.T) {
	w := startWorkshop(t, twoCells())
	parent := w.openInEachCell(t, w.base)[1]
	parent.sh("echo saved >/note")
	name := parent.storedSnapshot("one").Image
	built, _ := w.build(t, newContext(t, onBase+"COPY f /", "f", "built"), nil)
	w.killCell(1)

	listed, err := w.ListSnapshots(t.Context(), "")
	require.NoError(t, err)
	require.Len(t, listed, 1)
	found, err := w.GetSnapshot(t.Context(), name)
	require.NoError(t, err)
	require.Equal(t, apiv1.Snapshot_stored, found.State)
	_, err = w.PrepareImage(t.Context(), built, nil)
	require.NoError(t, err)
}

func TestNoCellAnswersForAnotherFromAStoreThatItHasLeft(t *testing.T) {
	l := start(t, twoCells())
	name := l.openInEachCell(t, l.busybox(t, "busybox", "note"))[1].storedSnapshot("one").Image
	restartWith(t, l.nodesOf(1, cluster.Collector), "--store", l.copyStore(t))
	require.NoError(t, l.RemoveImage(t.Context(), name, nil))
	within(t, "the first cell to notice", func() bool { return len(files(t, l.cluster.DefaultStore(), "moved")) > 0 })
	l.killCell(1)
	within(t, "the first cell to be asked", func() bool {
		listed, err := l.WithPatience(-1, -1).ListSnapshots(t.Context(), "")
		require.ErrorIs(t, err, client.ErrUnavailable, "it gave %v", listed)
		return strings.Contains(err.Error(), "has another store")
	})
}

func TestACellIsNoLongerMarkedAsMovedOnceItsStampIsBack(t *testing.T) {
	l := start(t, twoCells())
	name := l.openInEachCell(t, l.busybox(t, "busybox", "note"))[1].storedSnapshot("one").Image
	other, marks := l.copyStore(t), func() int { return len(files(t, l.cluster.DefaultStore(), "moved")) }
	restartWith(t, l.nodesOf(1, cluster.Collector), "--store", other)
	require.NoError(t, l.RemoveImage(t.Context(), name, nil))
	within(t, "the first cell to notice", func() bool { return marks() > 0 })
	within(t, "the mark to go", func() bool {
		for _, stamp := range files(t, other, "stamp-1-*") {
			require.NoError(t, os.WriteFile(filepath.Join(l.cluster.DefaultStore(), "images", filepath.Base(stamp)), []byte("\n"), 0o600))
		}
		return marks() == 0
	})
}

func TestASnapshotWhoseFirstImageNoCellCanMendIsLost(t *testing.T) {
	l := start(t, twoCells())
	parents := l.openInEachCell(t, l.busybox(t, "busybox", "note"))
	firstImage := files(t, l.cluster.DefaultStore(), "layer-*")
	names := []string{parents[0].storedSnapshot("one").Image, parents[1].storedSnapshot("one").Image}
	l.restart(t, cluster.Scheduler, cluster.Collector) // so that none knows the image's name
	for _, part := range firstImage {
		require.NoError(t, os.Remove(part))
	}
	for _, name := range names { // one of them is not of the cell that pulled the image
		found, err := l.GetSnapshot(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, apiv1.Snapshot_lost, found.State)
	}
}
