package library

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/store"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A site is a registry, and a store that can be made to fail.
type site struct {
	store.Store
	t        *testing.T
	registry *imagetest.Registry
	tag      string

	readOnly, slow, down atomic.Bool
	writing              sync.RWMutex // a library writes in the background, which must stop before the store is removed
}

func newSite(t *testing.T) *site {
	t.Parallel()
	registry, err := imagetest.Listen("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(registry.Close)
	objects, err := store.Open(t.TempDir())
	require.NoError(t, err)
	s := &site{Store: objects, t: t, registry: registry, tag: registry.Host + "/task:latest"}
	t.Cleanup(func() {
		s.writing.Lock()
		defer s.writing.Unlock()
		s.readOnly.Store(true)
	})
	return s
}

func (s *site) Put(ctx context.Context, folder, name string, data []byte) error {
	s.writing.RLock()
	defer s.writing.RUnlock()
	if s.readOnly.Load() {
		return errors.New("read-only")
	}
	return s.Store.Put(ctx, folder, name, data)
}

func (s *site) Get(ctx context.Context, folder, name string, offset int64, into []byte) error {
	if s.down.Load() || s.slow.Load() && !ctxtime.Sleep(ctx, storePatience+100*time.Millisecond) {
		return errors.New("down")
	}
	return s.Store.Get(ctx, folder, name, offset, into)
}

func (s *site) newLibrary() *Library {
	return New(s.t.Context(), Config{}, s, func() (string, error) { return ".", nil }, slog.New(slog.DiscardHandler))
}

// push moves the tag, and returns the digest.
func (s *site) push(note string) string {
	image := imagetest.Image(v1.Config{}, imagetest.Layer(imagetest.File("note", 0o644, note)))
	_, err := s.registry.Push(s.t.Context(), "task:latest", image)
	require.NoError(s.t, err)
	digest, err := image.Digest()
	require.NoError(s.t, err)
	return digest.String()
}

// settle asks until the answer is an image or an error.
func (s *site) settle(l *Library, req *nodev1.PrepareImageRequest) (answer *nodev1.PrepareImageResponse) {
	s.t.Helper()
	began := time.Now()
	require.Eventually(s.t, func() bool {
		req.WaitedMs = uint32(time.Since(began).Milliseconds())
		answer = l.Prepare(req)
		return answer.Image != nil || answer.Error != nil
	}, time.Minute, 10*time.Millisecond)
	return answer
}

func (s *site) pull(l *Library) *nodev1.PrepareImageResponse {
	s.t.Helper()
	answer := s.settle(l, &nodev1.PrepareImageRequest{Image: s.tag, Recheck: true})
	awaitRest(s.t, l, s.tag)
	return answer
}

// awaitRest waits for the work that outlasts an answer. A check does not wait long for its record, and the disk may be slow.
// And a pull that asks several times can begin a second check, which must not overlap what the test does next.
func awaitRest(t *testing.T, l *Library, image string) {
	t.Helper()
	require.Eventually(t, func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		n := l.names[sandbox.ImageKeyOf(image, nil)]
		return !n.recording && n.checked == nil
	}, time.Minute, 10*time.Millisecond)
}

func TestASlowRegistryDoesNotGiveTheOldImage(t *testing.T) {
	s := newSite(t)
	l := s.newLibrary()
	require.Equal(t, s.push("old"), s.pull(l).Image.GetDigest())
	s.registry.Tamper(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodHead {
			time.Sleep(2 * answerWithin)
		}
		return false
	})
	require.Equal(t, s.push("new"), s.pull(l).Image.GetDigest())

	newest := s.push("newest")
	l.mu.Lock()
	for _, n := range l.names {
		n.checkBegan = n.checkBegan.Add(-followPushWithin)
	}
	l.mu.Unlock()
	require.Equal(t, newest, s.settle(l, &nodev1.PrepareImageRequest{Image: s.tag}).Image.GetDigest(), "after a while unused")
}

func TestASecondCollectorDoesNotMoveATagBackwards(t *testing.T) {
	s := newSite(t)
	first, second, third := s.newLibrary(), s.newLibrary(), s.newLibrary()
	old := s.push("old")
	for _, l := range []*Library{first, second, third} {
		require.Equal(t, old, s.pull(l).Image.GetDigest())
	}
	s.push("new")
	latest := s.pull(first).Image
	s.registry.Close()
	require.Equal(t, latest.Digest, third.Prepare(&nodev1.PrepareImageRequest{Image: s.tag, Known: latest}).Image.GetDigest(), "the scheduler has told it")
	require.Equal(t, latest.Digest, s.pull(second).Image.GetDigest(), "the store has told it")
	require.Equal(t, latest.Digest, s.pull(s.newLibrary()).Image.GetDigest())
}

func TestATagMayBePushedBack(t *testing.T) {
	s := newSite(t)
	l := s.newLibrary()
	for _, note := range []string{"old", "new", "old"} {
		require.Equal(t, s.push(note), s.pull(l).Image.GetDigest())
	}
	old := s.push("old")
	s.registry.Close()
	require.Equal(t, old, s.pull(s.newLibrary()).Image.GetDigest())
}

func TestOnlyItsRegistryWithdrawsAnImage(t *testing.T) {
	for name, c := range map[string]struct {
		status    int
		body      string
		withdraws bool
	}{
		"404 from a proxy":     {http.StatusNotFound, "404 page not found", false},
		"403 from a proxy":     {http.StatusForbidden, `{"message": "Forbidden"}`, false},
		"maintenance":          {http.StatusOK, "<h1>Back soon</h1>", false},
		"a teapot":             {http.StatusTeapot, "", false},
		"a gateway's own code": {http.StatusNotFound, `{"errors": [{"code": "NO_ROUTE"}]}`, false},
		"a limit on pulls":     {http.StatusForbidden, `{"errors": [{"code": "TOOMANYREQUESTS"}]}`, false},
		"an empty manifest":    {http.StatusOK, "", false},
		"a manifest cut short": {http.StatusOK, `{"schemaVersion": 2, "con`, false},
		"deleted from Harbor":  {http.StatusNotFound, `{"errors": [{"code": "NOT_FOUND"}]}`, true},
		"access is denied":     {http.StatusForbidden, `{"errors": [{"code": "DENIED"}]}`, true},
		"the tag is deleted":   {http.StatusNotFound, `{"errors": [{"code": "MANIFEST_UNKNOWN"}]}`, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			l, other, digest := s.newLibrary(), s.newLibrary(), s.push("any")
			s.pull(l)
			s.pull(other)
			s.registry.Tamper(func(w http.ResponseWriter, r *http.Request) bool {
				if c.withdraws && !strings.Contains(r.URL.Path, "/manifests/") {
					return false
				}
				if strings.Contains(name, "manifest") {
					w.Header().Set("Content-Type", "application/vnd.oci.image.manifest.v1+json")
				}
				w.WriteHeader(c.status)
				_, _ = io.WriteString(w, c.body)
				return true
			})
			if c.withdraws {
				digest = ""
			}
			require.Equal(t, digest, s.pull(l).Image.GetDigest())
			s.registry.Close()
			require.Equal(t, digest, s.pull(other).Image.GetDigest())
			require.Equal(t, digest, s.pull(s.newLibrary()).Image.GetDigest())
		})
	}
}

func TestAPulledDigestNeedsNoRegistry(t *testing.T) {
	s := newSite(t)
	digest := s.push("any")
	s.pull(s.newLibrary())
	s.registry.Close()
	answer := s.settle(s.newLibrary(), &nodev1.PrepareImageRequest{Image: s.registry.Host + "/task@" + digest})
	require.Equal(t, digest, answer.Image.GetDigest(), answer.Error)
}

func TestAPullWaitsForItsRecordAndCreatesDoNot(t *testing.T) {
	s := newSite(t)
	l := s.newLibrary()
	s.push("first")
	s.pull(l)
	s.push("second")
	s.pull(l)
	s.readOnly.Store(true)
	first, began := s.push("first"), time.Now()
	require.Eventually(t, func() bool {
		answer := l.Prepare(&nodev1.PrepareImageRequest{Image: s.tag, Recheck: true, WaitedMs: uint32(time.Since(began).Milliseconds())})
		return answer.Status.GetStep() == "waiting for the store"
	}, time.Minute, 10*time.Millisecond)
	require.Equal(t, first, s.settle(l, &nodev1.PrepareImageRequest{Image: s.tag}).Image.GetDigest())

	s.registry.Close()
	s.readOnly.Store(false)
	require.Equal(t, first, s.pull(l).Image.GetDigest())
	require.Equal(t, first, s.pull(s.newLibrary()).Image.GetDigest())
}

func TestAPullSeesAPushThatCameDuringAConversion(t *testing.T) {
	s := newSite(t)
	l := s.newLibrary()
	s.push("old")
	converting, finish := make(chan struct{}), make(chan struct{})
	begin := sync.OnceFunc(func() { close(converting) })
	s.registry.Tamper(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/blobs/") {
			begin()
			<-finish
		}
		return false
	})
	pull := &nodev1.PrepareImageRequest{Image: s.tag, Recheck: true}
	l.Prepare(pull)
	<-converting
	digest := s.push("new")
	l.Prepare(pull)
	close(finish)
	require.Equal(t, digest, s.settle(l, pull).Image.GetDigest())
}

func TestAnOutageIsNotFinalWhileTheStoreCannotSayWhatWasPulled(t *testing.T) {
	s := newSite(t)
	s.push("any")
	s.pull(s.newLibrary())
	s.registry.Tamper(func(w http.ResponseWriter, r *http.Request) bool {
		http.NotFound(w, r)
		return true
	})
	l := New(t.Context(), Config{}, s, func() (string, error) { return "", errors.New("down") }, slog.New(slog.DiscardHandler))
	refusal := s.settle(l, &nodev1.PrepareImageRequest{Image: s.tag}).Error
	require.True(t, refusal.GetRetryable(), refusal)
}

func TestAPullIsNotAnsweredFromTheCheckOfAnEarlierOne(t *testing.T) {
	s := newSite(t)
	l := s.newLibrary()
	s.push("old")
	s.pull(l)
	require.Equal(t, s.push("at once"), s.pull(l).Image.GetDigest())

	asked, answer := make(chan struct{}), make(chan struct{})
	old := s.push("at once")
	s.registry.Tamper(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodHead {
			return false
		}
		s.registry.Tamper(nil)
		close(asked)
		<-answer
		w.Header().Set("Content-Type", string(types.DockerManifestSchema2))
		w.Header().Set("Content-Length", "1")
		w.Header().Set("Docker-Content-Digest", old)
		return true
	})
	l.Prepare(&nodev1.PrepareImageRequest{Image: s.tag, Recheck: true}) // and its caller leaves
	<-asked
	digest := s.push("new")
	close(answer)
	require.Equal(t, digest, s.pull(l).Image.GetDigest())
}

func TestAPullSeesAPushThatMendsABadImage(t *testing.T) {
	s := newSite(t)
	l := s.newLibrary()
	s.push("bad")
	s.registry.Tamper(func(w http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.URL.Path, "/blobs/") {
			time.Sleep(time.Second) // so that the image is left alone for long
			http.NotFound(w, r)
			return true
		}
		return false
	})
	require.NotNil(t, s.pull(l).Error)
	s.registry.Tamper(nil)
	require.Equal(t, s.push("good"), s.pull(l).Image.GetDigest())
}

// toNew has a second collector follow a push, and then takes the registry down.
func (s *site) toNew() string {
	digest := s.push("new")
	require.Equal(s.t, digest, s.pull(s.newLibrary()).Image.GetDigest())
	s.registry.Close()
	return digest
}

func TestInAnOutageACollectorWaitsForASlowStore(t *testing.T) {
	s := newSite(t)
	l := s.newLibrary()
	s.push("old")
	s.pull(l)
	digest := s.toNew()
	s.slow.Store(true)
	require.Equal(t, digest, s.settle(l, &nodev1.PrepareImageRequest{Image: s.tag, Recheck: true}).Image.GetDigest())
}

func TestACollectorThatCanAskNobodyGivesNoImage(t *testing.T) {
	s := newSite(t)
	l := s.newLibrary()
	s.push("old")
	s.pull(l)
	s.toNew()
	s.down.Store(true)
	answer := s.settle(l, &nodev1.PrepareImageRequest{Image: s.tag, Recheck: true})
	require.True(t, answer.Error.GetRetryable(), answer)
}

func TestACollectorWhoseClockIsAheadDoesNotKeepItsOldImage(t *testing.T) {
	s := newSite(t)
	l := s.newLibrary()
	s.push("old")
	ahead := s.pull(l).Image
	ahead.ConfirmedMs += time.Hour.Milliseconds()
	l.Prepare(&nodev1.PrepareImageRequest{Image: s.tag, Known: ahead}) // as if its own clock had said so
	s.pull(l)
	require.Equal(t, s.toNew(), s.pull(l).Image.GetDigest())
}

func TestAnyRefusalOfAPasswordWithdrawsItsImage(t *testing.T) {
	s := newSite(t)
	l := s.newLibrary()
	req := &nodev1.PrepareImageRequest{Image: s.tag, Recheck: true, RegistryAuth: &apiv1.RegistryAuth{Username: imagetest.Username, Password: "old"}}
	require.Equal(t, s.push("any"), s.settle(l, req).Image.GetDigest())
	s.registry.Tamper(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("WWW-Authenticate", `Bearer realm="http://`+s.registry.Host+`/token"`)
		http.Error(w, `{"details": "incorrect username or password"}`, http.StatusUnauthorized)
		return true
	})
	require.Contains(t, s.settle(l, req).Error.GetMessage(), "needs other credentials")
}

// A collector, or a scheduler that tells it, can remember an image for longer than the store keeps it.
func TestAPullOfAnImageThatWasSweptStoresItAgain(t *testing.T) {
	s := newSite(t)
	s.push("any")
	l := s.newLibrary()
	s.pull(l)
	objects, err := l.shelf.find(t.Context(), "")
	require.NoError(t, err)
	require.NoError(t, each(t.Context(), objects, l.shelf.remove))
	require.NoError(t, l.shelf.checkEnd(t.Context(), layersOf(s.pull(l).Image.File)[0]))
}

func TestOnlyAPullThatNobodyAsksForIsGivenUpForAnother(t *testing.T) {
	s := newSite(t)
	l := s.newLibrary()
	l.converting.count = 2
	var hung atomic.Int32
	for range l.converting.count {
		slow, err := imagetest.Listen("127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(slow.Close)
		layer := imagetest.Layer(imagetest.File("note", 0o644, slow.Host))
		digest, _, _ := v1.SHA256(bytes.NewReader(layer))
		image, err := slow.Push(t.Context(), "slow:v1", imagetest.Image(v1.Config{}, layer))
		require.NoError(t, err)
		slow.Tamper(func(_ http.ResponseWriter, r *http.Request) bool {
			if strings.HasSuffix(r.URL.Path, digest.String()) {
				hung.Add(1)
				<-r.Context().Done()
			}
			return false
		})
		l.Prepare(&nodev1.PrepareImageRequest{Image: image})
	}
	require.Eventually(t, func() bool { return hung.Load() == 2 }, time.Minute, time.Millisecond)
	l.mu.Lock()
	pulls := slices.Collect(maps.Values(l.pulls))
	l.mu.Unlock()

	digest := s.push("any")
	require.Never(t, func() bool { return l.Prepare(&nodev1.PrepareImageRequest{Image: s.tag}).Image != nil }, 4*progressEvery, progressEvery)
	pulls[0].askedAt.Store(new(time.Now().Add(-giveUpUnwantedAfter)))
	require.Equal(t, digest, s.pull(l).Image.GetDigest())
	l.mu.Lock()
	defer l.mu.Unlock()
	require.Contains(t, l.pulls, pulls[1].record)
}
