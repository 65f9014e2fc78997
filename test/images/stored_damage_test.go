package images

import (
	"context"
	"io"
	"os"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// forkOverDamage runs a script, and forks once the only copy of the one large layer has a wrong bit. The fork then reads /large.
func (l lab) forkOverDamage(t *testing.T, image, script string) (fork session, snapshot string, readErr error) {
	parent := l.open(t, &apiv1.CreateRequest{Image: image})
	parent.sh(script)
	stored, err := l.WaitSnapshot(t.Context(), parent.snapshot("").Image)
	require.NoError(t, err)
	for _, worker := range l.cluster.Role(cluster.Worker) {
		worker.Kill()
		require.NoError(t, os.RemoveAll(worker.Dir+"/images"))
		require.NoError(t, worker.Start())
	}
	spoil(t, files(t, l.cluster.DefaultStore(), "layer-*-1"))
	l.emptyCollectors(t)
	fork = l.open(t, &apiv1.CreateRequest{Image: stored.Image})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	_, err = l.Exec(ctx, &apiv1.ExecRequest{Id: fork.id, Command: []string{"sha256sum", "/large"}}, io.Discard, io.Discard)
	return fork, stored.Image, err
}

func TestADamagedLayerBeneathASnapshotIsConvertedAgain(t *testing.T) {
	config := workers(2, 1)
	config.Cells = 2
	l := start(t, config)
	large, sum := randomLayer("large", 10)
	fork, _, err := l.forkOverDamage(t, l.push(t, "base:v1", v1.Config{}, busybox(t), large), "touch /new")
	require.NoError(t, err)
	require.Equal(t, sum, fork.sh("sha256sum </large"))
}

func TestASnapshotThatTheStoreHasDamagedIsLostAndSoIsItsReader(t *testing.T) {
	l := start(t, workers(1, 1))
	image := l.busybox(t, "busybox", "note")
	_, snapshot, err := l.forkOverDamage(t, image, "head -c 10000000 /dev/urandom >/large")
	require.ErrorIs(t, err, client.ErrLost)
	l.restart(t, cluster.Collector)
	found, err := l.GetSnapshot(t.Context(), snapshot)
	require.NoError(t, err)
	require.Equal(t, apiv1.Snapshot_lost, found.State)
	require.Equal(t, "note", l.output(t, shell(image, "cat /note")), "the only slot is free again")
}

func (l lab) stateOf(t *testing.T, snapshot string) apiv1.Snapshot_State {
	t.Helper()
	found, err := l.WaitSnapshot(t.Context(), snapshot)
	require.NoError(t, err)
	return found.State
}

// hide takes some of the store's objects away for a while.
func (l lab) hide(t *testing.T, pattern string) (putBack func()) {
	paths := files(t, l.cluster.DefaultStore(), pattern)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NoError(t, os.Rename(path, path+".hidden"))
	}
	return func() {
		for _, path := range paths {
			require.NoError(t, os.Rename(path+".hidden", path))
		}
	}
}

func TestASnapshotIsLostForGoodWithItsFirstImage(t *testing.T) {
	l := start(t, workers(1, 2))
	large, _ := randomLayer("large", 10)
	image := l.push(t, "base:v1", v1.Config{}, busybox(t), large)
	snapshot := l.open(t, &apiv1.CreateRequest{Image: image}).snapshot("").Image
	require.Equal(t, apiv1.Snapshot_stored, l.stateOf(t, snapshot))

	l.restart(t, cluster.Collector) // which forgets the image's name
	part := files(t, l.cluster.DefaultStore(), "layer-*-1")[0]
	require.NoError(t, os.Remove(part[:len(part)-1]+"0"))
	require.Equal(t, apiv1.Snapshot_lost, l.stateOf(t, snapshot), "although its worker remembers that it stored it")

	l.output(t, shell(l.push(t, "base:v2", v1.Config{User: "0"}, busybox(t), large), "true")) // which mends the layer
	require.Equal(t, apiv1.Snapshot_lost, l.stateOf(t, snapshot))
}

func TestASnapshotThatHasReadLostNeverReadsStored(t *testing.T) {
	l := start(t, workers(1, 2))
	parent := l.open(t, &apiv1.CreateRequest{Image: l.busybox(t, "busybox", "note")})
	id, err := sandbox.ParseID(parent.id)
	require.NoError(t, err)
	_, err = l.GetSnapshot(t.Context(), sandbox.SnapshotName(id, "key"))
	require.ErrorIs(t, err, client.ErrNotFound, "it is yet to be taken")
	id.Seq++
	_, err = l.WithPatience(-1, -1).GetSnapshot(t.Context(), sandbox.ExitSnapshotName(id))
	require.ErrorIs(t, err, client.ErrUnavailable, "nor is that of the worker's next sandbox lost")
	snapshot := parent.snapshot("key").Image
	require.Equal(t, apiv1.Snapshot_stored, l.stateOf(t, snapshot))

	writeLate := l.hide(t, "record-root-*")
	l.restart(t, cluster.Worker)
	require.Equal(t, apiv1.Snapshot_lost, l.stateOf(t, snapshot))
	writeLate()
	l.restart(t, cluster.Scheduler)
	require.Equal(t, apiv1.Snapshot_lost, l.stateOf(t, snapshot))
	_, err = l.Create(t.Context(), shell(snapshot, "true"))
	require.ErrorIs(t, err, client.ErrLost)
}

func TestAPendingSnapshotWhoseOnlyCopyIsDamagedIsLost(t *testing.T) {
	l := start(t, workers(1, 2))
	parent := l.open(t, &apiv1.CreateRequest{Image: l.busybox(t, "busybox", "note")})
	parent.sh("head -c 8m /dev/urandom >/work; truncate -s $((3 << 40)) /hole") // which is too large to share, so its forks read its layer
	bringBack := l.takeStoreAway(t)
	name := parent.snapshot("").Image
	l.damageLargeLayers(t)
	fork, err := l.Create(t.Context(), shell(name, "md5sum /work"))
	require.NoError(t, err)
	bringBack()
	require.Equal(t, apiv1.Snapshot_lost, l.finalState(t, name))
	_, err = l.WaitResult(t.Context(), fork.Id)
	require.ErrorIs(t, err, client.ErrLost)
}

func TestASharedSnapshotWhoseLayerIsDamagedIsLostAndItsForkIsRight(t *testing.T) {
	if !kernel.IsAtLeast(6, 15) {
		t.Skip("forks share nothing on this kernel")
	}
	l := start(t, withOneScheduler(workers(1, 2)))
	parent := l.open(t, &apiv1.CreateRequest{Image: l.busybox(t, "busybox", "note")})
	sum := parent.sh("head -c 8m /dev/urandom >/work; md5sum /work")
	bringBack := l.takeStoreAway(t)
	name := parent.snapshot("").Image
	fork := l.open(t, &apiv1.CreateRequest{Image: name})
	_, err := l.PrepareImage(t.Context(), name, nil) // which waits until it is packed
	require.NoError(t, err)
	l.damageLargeLayers(t)
	bringBack()
	require.Equal(t, apiv1.Snapshot_lost, l.finalState(t, name))
	require.Equal(t, sum, fork.sh("md5sum /work"))
	_, err = l.Create(t.Context(), shell(name, "true"))
	require.ErrorIs(t, err, client.ErrLost)
}

func (l lab) damageLargeLayers(t *testing.T) {
	for _, path := range files(t, l.worker().Dir, "*.layer") {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if len(content) > 8<<20 {
			content[4<<20] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
}
