package library

import (
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// failWhile makes a registry answer 503 while the flag is set.
func failWhile(registry *imagetest.Registry) *atomic.Bool {
	down := new(atomic.Bool)
	registry.Tamper(func(w http.ResponseWriter, _ *http.Request) bool {
		isDown := down.Load()
		if isDown {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return isDown
	})
	return down
}

func TestAMirrorThatLagsDoesNotTakeATagBack(t *testing.T) {
	s := newSite(t)
	cache, err := imagetest.Listen("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(cache.Close)
	mirror := &site{t: t, registry: cache}
	config := Config{Mirrors: []string{s.registry.Host + "=http://" + cache.Host}}
	pull := func() string { // by a new collector each time
		l := New(t.Context(), config, s, func() (string, error) { return ".", nil }, slog.New(slog.DiscardHandler))
		return s.pull(l).Image.GetDigest()
	}
	registryIsDown, mirrorIsDown := failWhile(s.registry), failWhile(cache)

	require.Equal(t, mirror.push("old"), pull())
	latest := s.push("new")
	mirrorIsDown.Store(true)
	require.Equal(t, latest, pull())
	mirrorIsDown.Store(false)
	require.Equal(t, latest, pull())
	registryIsDown.Store(true)
	require.Equal(t, latest, pull())

	require.Equal(t, mirror.push("new"), pull())
	require.Equal(t, mirror.push("newest"), pull(), "a mirror that has caught up is followed without the registry")
}

func TestAProxysPageInADownloadIsAnOutage(t *testing.T) {
	for name, page := range map[string]struct {
		status int
		body   string
		final  bool
	}{
		"404":                     {status: http.StatusNotFound, body: "no backend"},
		"403":                     {status: http.StatusForbidden, body: "blocked"},
		"200":                     {status: http.StatusOK, body: "under maintenance"},
		"404 for the blobs alone": {status: http.StatusNotFound, final: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.push("any")
			var down atomic.Bool
			s.registry.Tamper(func(w http.ResponseWriter, r *http.Request) bool {
				if !strings.Contains(r.URL.Path, "/blobs/") && !down.Load() {
					return false
				}
				down.Store(!page.final)
				w.WriteHeader(page.status)
				_, _ = io.WriteString(w, page.body)
				return true
			})
			l := s.newLibrary()
			for range 3 {
				require.Equal(t, !page.final, s.pull(l).Error.Retryable)
			}
		})
	}
}

func TestAnOutageThatEndsWithItsDownloadIsNotTheImagesFault(t *testing.T) {
	for _, status := range []int{http.StatusNotFound, http.StatusForbidden, http.StatusOK} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			s := newSite(t)
			s.push("any")
			var over atomic.Bool
			s.registry.Tamper(func(w http.ResponseWriter, r *http.Request) bool {
				if !strings.Contains(r.URL.Path, "/blobs/") || over.Swap(true) {
					return false
				}
				http.Error(w, "no backend", status)
				return true
			})
			require.Nil(t, s.pull(s.newLibrary()).Error)
		})
	}
}

func TestARetryWritesBothCopiesOfABuiltTag(t *testing.T) {
	const root = "built-tag"
	s := newSite(t)
	l := s.newLibrary()
	tag := func(image *nodev1.Image) {
		_, err := l.makeStep(t.Context(), &nodev1.BuildStepRequest{Root: root, Parent: image, Replace: true, IsNamed: true})
		require.NoError(t, err)
	}
	s.push("old")
	tag(s.pull(l).Image)
	s.push("new")
	latest := s.pull(l).Image
	stale, err := l.shelf.readRecord(t.Context(), rootPrefix+root+rootCopies[1])
	require.NoError(t, err)
	tag(latest)
	moved, _, err := l.Root(t.Context(), root)
	require.NoError(t, err)
	require.NoError(t, l.shelf.writeRecord(t.Context(), rootPrefix+root+rootCopies[1], stale)) // as if that write had failed

	tag(moved)
	require.NoError(t, l.shelf.remove(t.Context(), recordPrefix+rootPrefix+root+rootCopies[0]))
	found, _, err := l.Root(t.Context(), root)
	require.NoError(t, err)
	require.Equal(t, moved.Digest, found.Digest)
}
