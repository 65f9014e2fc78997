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
