package library

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/store"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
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
	slow := &slowToName{Store: memoryStore{objects: &sync.Map{}, before: sound}} // a disk could outlast storePatience
	l := New(t.Context(), Config{}, slow, func() (string, error) { return ".", nil }, slog.New(slog.DiscardHandler))

	require.Eventually(t, func() bool { return l.Prepare(&nodev1.PrepareImageRequest{Image: image}).Image != nil }, time.Minute, time.Millisecond)
	require.True(t, slow.named.Load())
}

func TestACallThatHasEndedMovesNoTag(t *testing.T) {
	objects, err := store.Open(t.TempDir())
	require.NoError(t, err)
	l := New(t.Context(), Config{}, objects, func() (string, error) { return ".", nil }, slog.New(slog.DiscardHandler))
	root := sandbox.BuiltRoot("", sandbox.TaggedName("t"))
	move := func(ctx context.Context, user string) error {
		_, err := l.BuildStep(ctx, &nodev1.BuildStepRequest{Root: root, Replace: true, Parent: &nodev1.Image{Config: &apiv1.ImageConfig{User: user}, File: images.FileOf(&nodev1.ImageManifest{})}})
		return err
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, move(t.Context(), "newer"))
	require.Error(t, move(ended, "older"))
	found, err := l.BuildStep(t.Context(), &nodev1.BuildStepRequest{Root: root})
	require.NoError(t, err)
	require.Equal(t, "newer", found.Image.Config.User)
}

func TestASecondCollectorGivesOnlyWhatHasBeenPulled(t *testing.T) {
	registry, err := imagetest.Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer registry.Close()
	image, err := registry.Push(t.Context(), "any:v1", imagetest.Image(v1.Config{}, imagetest.Layer(imagetest.File("file", 0o644, ""))))
	require.NoError(t, err)
	objects, err := store.Open(t.TempDir())
	require.NoError(t, err)
	open := func() *Library {
		return New(t.Context(), Config{}, objects, func() (string, error) { return ".", nil }, slog.New(slog.DiscardHandler))
	}
	first, second, hedge := open(), open(), &nodev1.PrepareImageRequest{Image: image, OnlyIfPulled: true}

	require.Nil(t, second.Prepare(hedge).Image)
	second.mu.Lock()
	n, err := second.find(hedge)
	began := n.checked != nil || !n.checkBegan.IsZero()
	second.mu.Unlock()
	require.NoError(t, err)
	require.False(t, began, "it would convert the image too")

	require.Eventually(t, func() bool { return first.Prepare(&nodev1.PrepareImageRequest{Image: image}).Image != nil }, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool { return second.Prepare(hedge).Image != nil }, time.Minute, time.Millisecond)
	awaitRest(t, first, image)
	awaitRest(t, second, image)
}
