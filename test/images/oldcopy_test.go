package images

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func (l lab) restartOn(t *testing.T, store string) {
	restartWith(t, l.cluster.Role(cluster.Collector), "--store", store)
}

func (l lab) copyStore(t *testing.T) (dir string) {
	dir = filepath.Join(l.cluster.Dir, "old-store")
	cluster.Each(l.cluster.Role(cluster.Collector), (*cluster.Node).Kill)
	require.NoError(t, os.CopyFS(dir, os.DirFS(l.cluster.DefaultStore())))
	l.restartOn(t, l.cluster.DefaultStore())
	return dir
}

// refusedAsOld repeats a call, which must never succeed, until it is refused for the right reason.
func refusedAsOld(t *testing.T, call func() (any, error)) {
	t.Helper()
	within(t, "the old copy to be noticed", func() bool {
		answer, err := call()
		require.ErrorIs(t, err, client.ErrUnavailable, "it gave %v", answer)
		return strings.Contains(err.Error(), "old copy")
	})
}

func TestAMomentOnAnOldCopyOfTheStoreLosesNoSnapshot(t *testing.T) {
	l := start(t, workers(1, 4))
	parent := l.open(t, &apiv1.CreateRequest{Image: l.busybox(t, "busybox", "note")})
	old := l.copyStore(t)
	parent.sh("echo saved >/note")
	name := parent.storedSnapshot("one").Image
	require.Equal(t, "saved\n", l.output(t, shell(name, "cat /note")))
	// A snapshot can read stored just before its stamp is committed, but a deletion waits for one.
	require.NoError(t, l.RemoveImage(t.Context(), parent.storedSnapshot("two").Image, nil))

	l.restartOn(t, old)
	refusedAsOld(t, func() (any, error) { return l.WithPatience(-1, -1).GetSnapshot(t.Context(), name) })

	l.restartOn(t, l.cluster.DefaultStore())
	parent.storedSnapshot("one")
	require.Equal(t, "saved\n", l.output(t, shell(name, "cat /note")))
}

// These builds run no sandbox, so no result shows the copy's age.
func TestNoCellGivesAnOldBuildFromAnOldCopyOfTheStore(t *testing.T) {
	config := workers(2, 4)
	config.Cells = 2
	w := startWorkshop(t, config)
	tag := &apiv1.BuildRequest{Tag: "grader"}
	w.build(t, newContext(t, onBase+"COPY f /", "f", "faulty"), tag)
	old := w.copyStore(t)
	for _, text := range []string{"draft", "mended"} {
		w.build(t, newContext(t, onBase+"COPY f /", "f", text), tag)
	}

	w.restartOn(t, old)
	collectors := w.cluster.Role(cluster.Collector)
	for cell := range config.Cells {
		cluster.Each(collectors, (*cluster.Node).Kill)
		for _, node := range collectors {
			if node.Cell == cell {
				require.NoError(t, node.Start())
			}
		}
		refusedAsOld(t, func() (any, error) { return w.WithPatience(-1, -1).PrepareImage(t.Context(), "build:grader", nil) })
	}

	w.restartOn(t, w.cluster.DefaultStore())
	require.Equal(t, "mended", w.output(t, shell("build:grader", "cat /f")))
}

func TestASnapshotThatItsWorkerRemembersOutlastsACopyThatLacksItsRecord(t *testing.T) {
	l := start(t, workers(1, 2))
	parent := l.open(t, &apiv1.CreateRequest{Image: l.busybox(t, "busybox", "note")})
	parent.sh("echo saved >/note")
	name := parent.snapshot("one").Image
	require.Equal(t, apiv1.Snapshot_stored, l.stateOf(t, name)) // which waits for its worker to hear so
	l.hide(t, "record-root-*")
	require.Equal(t, apiv1.Snapshot_stored, l.stateOf(t, name))

	l.restart(t, cluster.Worker, cluster.Scheduler)
	require.Equal(t, "saved\n", l.output(t, shell(name, "cat /note")))
}
