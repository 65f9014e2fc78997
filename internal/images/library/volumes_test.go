package library

import (
	"log/slog"
	"net/http"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/store"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestAnOldRecordGetsItsVolumesOnceItsRegistryAnswers(t *testing.T) {
	registry, err := imagetest.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer registry.Close()
	name, err := registry.Push(t.Context(), "any:v1", imagetest.Image(v1.Config{Volumes: map[string]struct{}{"/data": {}}}, imagetest.Layer(imagetest.File("file", 0o644, ""))))
	require.NoError(t, err)
	objects, err := store.Open(t.TempDir())
	require.NoError(t, err)
	prepareAtNewCollector := func(known *nodev1.Image) (image *nodev1.Image, volumes []string) {
		l := New(t.Context(), Config{}, objects, func() (string, error) { return ".", nil }, slog.New(slog.DiscardHandler))
		require.Eventually(t, func() bool {
			image = l.Prepare(&nodev1.PrepareImageRequest{Image: name, Known: known}).Image
			return image != nil
		}, time.Minute, time.Millisecond)
		awaitRest(t, l, name)
		manifest, err := images.ManifestOf(image.File)
		require.NoError(t, err)
		return image, manifest.Volumes
	}
	setDown := func(isDown bool) {
		registry.Tamper(func(w http.ResponseWriter, _ *http.Request) bool {
			if isDown {
				w.WriteHeader(http.StatusNotImplemented)
			}
			return isDown
		})
	}
	fresh, _ := prepareAtNewCollector(nil)
	old := fresh.CloneVT()
	old.File = images.WithManifest(fresh.File, func(m *nodev1.ImageManifest) { m.Volumes = nil })
	old.HasVolumes, old.Recorded, old.ConfirmedMs = false, false, fresh.ConfirmedMs+1

	setDown(true)
	prepareAtNewCollector(old)
	_, volumes := prepareAtNewCollector(nil)
	require.Empty(t, volumes, "the store has the old record, which needs no registry")

	for _, isDown := range []bool{false, true} {
		setDown(isDown)
		image, volumes := prepareAtNewCollector(nil)
		require.Equal(t, []string{"/data"}, volumes)
		require.Equal(t, fresh.File.Sha256, image.File.Sha256)
	}
}
