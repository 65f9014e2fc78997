package images

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/lab/s3test"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func startOnS3(t *testing.T) (lab, *s3test.Server) {
	store, config := &s3test.Server{}, workers(1, 4)
	server := httptest.NewServer(store)
	t.Cleanup(server.Close)
	config.Schedulers, config.Store = 2, "s3://bucket?endpoint="+server.URL
	return start(t, config), store
}

func TestADeepSnapshotIsForkedAndADeletedOneStopsWithADistantStore(t *testing.T) {
	l, store := startOnS3(t)
	layers := [][]byte{busybox(t)}
	for i := range 64 {
		layers = append(layers, imagetest.Layer(imagetest.File("note", 0o644, fmt.Sprint(i))))
	}
	parent := l.open(t, &apiv1.CreateRequest{Image: l.push(t, "deep", v1.Config{}, layers...)})
	store.DelayMs.Store(100)
	parent.sh("echo saved >/note")
	first, second := connect(t, l.cluster, l.cluster.URLs()[0]), connect(t, l.cluster, l.cluster.URLs()[1])
	parent.Client = first
	kept, deleted := parent.storedSnapshot("kept").Image, parent.storedSnapshot("deleted").Image

	require.NoError(t, first.RemoveImage(t.Context(), deleted, nil))
	within(t, "another scheduler to refuse the deleted snapshot, though each create follows a pull", func() bool {
		_, pullErr := second.PrepareImage(t.Context(), deleted, nil)
		_, err := second.Create(t.Context(), shell(deleted, "true"))
		if err != nil {
			require.ErrorIs(t, err, client.ErrBadRequest)
		}
		return pullErr != nil && err != nil
	})

	l.restart(t, cluster.Worker, cluster.Scheduler) // so that only the store knows the other
	require.Equal(t, "saved\n", l.output(t, shell(kept, "cat /note")))
}

func TestASnapshotIsStoredThoughEachRequestTakesHalfASecond(t *testing.T) {
	l, store := startOnS3(t)
	parent := l.open(t, &apiv1.CreateRequest{Image: l.busybox(t, "busybox", "note")})
	store.DelayMs.Store(500)
	root := "images/record-root-" + strings.TrimPrefix(parent.snapshot("one").Image, "snapshot:") + ".b"
	within(t, "the snapshot to be stored", func() bool {
		_, found := store.Objects.Load(root)
		return found
	})
}

func TestAStoreThatIsAwayGetsNoMoreRequestsAsSnapshotsPileUp(t *testing.T) {
	l, store := startOnS3(t)
	parent := l.open(t, &apiv1.CreateRequest{Image: l.busybox(t, "busybox", "note")})
	parent.storedSnapshot("first")
	store.Away.Store(true)
	var names []string
	requestsWith := func(pending int) int64 {
		const window = 5 * time.Second
		for len(names) < pending {
			names = append(names, parent.snapshot(fmt.Sprint(len(names))).Image)
		}
		time.Sleep(window) // the pauses grow
		before := store.Requests.Load()
		time.Sleep(window)
		return store.Requests.Load() - before
	}
	few, many := requestsWith(25), requestsWith(125)
	t.Logf("%d requests, and then %d", few, many)
	require.Less(t, many, 2*few)

	store.Away.Store(false)
	for _, name := range names {
		require.Equal(t, apiv1.Snapshot_stored, l.finalState(t, name))
	}
}
