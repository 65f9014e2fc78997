package images

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A slowS3 has the calls that collectors make, for one bucket in memory.
type slowS3 struct {
	delayMs atomic.Int64
	objects sync.Map
}

func (s *slowS3) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	time.Sleep(time.Duration(s.delayMs.Load()) * time.Millisecond)
	_, key, _ := strings.Cut(r.URL.Path, "bucket/")
	_, source, isCopy := strings.Cut(r.Header.Get("X-Amz-Copy-Source"), "bucket/")
	if !isCopy {
		source = key
	}
	data, found := s.objects.Load(source)
	switch {
	case key == "":
		fmt.Fprint(w, "<ListBucketResult>")
		for name := range s.objects.Range {
			if strings.HasPrefix(name.(string), r.FormValue("prefix")) {
				fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", name)
			}
		}
		fmt.Fprint(w, "</ListBucketResult>")
	case r.Method == http.MethodDelete:
		s.objects.Delete(key)
		w.WriteHeader(http.StatusNoContent)
	case r.Method == http.MethodPut && !isCopy:
		if body, err := io.ReadAll(r.Body); err == nil {
			s.objects.Store(key, body)
		}
	case !found:
		http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	case isCopy:
		s.objects.Store(key, data)
		fmt.Fprint(w, "<CopyObjectResult><ETag>copied</ETag></CopyObjectResult>")
	default:
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(data.([]byte)))
	}
}

func startOnS3(t *testing.T) (lab, *slowS3) {
	store, config := &slowS3{}, workers(1, 4)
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
	store.delayMs.Store(100)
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
	store.delayMs.Store(500)
	root := "images/record-root-" + strings.TrimPrefix(parent.snapshot("one").Image, "snapshot:") + ".b"
	within(t, "the snapshot to be stored", func() bool {
		_, found := store.objects.Load(root)
		return found
	})
}
