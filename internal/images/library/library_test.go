package library

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/store"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A slowToName is a store that takes a while to write the record of a name.
type slowToName struct {
	store.Store
	named atomic.Bool
}

func (s *slowToName) Put(ctx context.Context, folder, name string, data []byte) error {
	err := s.Store.Put(ctx, folder, name, data)
	if strings.HasPrefix(name, recordPrefix+"name-") {
		time.Sleep(100 * time.Millisecond)
		s.named.Store(true)
	}
	return err
}

func TestANameIsInTheStoreBeforeItsImageIsReady(t *testing.T) {
	registry, err := imagetest.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer registry.Close()
	image, err := registry.Push(t.Context(), "any:v1", imagetest.Image(v1.Config{}, imagetest.Layer(imagetest.File("file", 0o644, ""))))
	require.NoError(t, err)
	objects, err := store.Open(t.TempDir())
	require.NoError(t, err)
	slow := &slowToName{Store: objects}
	l := New(t.Context(), Config{}, slow, func() (string, error) { return ".", nil }, slog.New(slog.DiscardHandler))

	require.Eventually(t, func() bool { return l.Prepare(&nodev1.PrepareImageRequest{Image: image}).Image != nil }, time.Minute, time.Millisecond)
	require.True(t, slow.named.Load())
}
