package images

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/lab/imagetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestARegistrySpeaksOnlyForItsOwnImages(t *testing.T) {
	l := start(t, workers(1, 2))
	noted := func(note string) v1.Image {
		return imagetest.Image(v1.Config{}, busybox(t), imagetest.Layer(imagetest.File("note", 0o644, note)))
	}
	hostile, err := imagetest.Listen("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(hostile.Close)
	answer := func(w http.ResponseWriter, kind types.MediaType, digest string, manifest []byte) {
		w.Header().Set("Content-Type", string(kind))
		w.Header().Set("Content-Length", fmt.Sprint(len(manifest)))
		w.Header().Set("Docker-Content-Digest", digest)
		_, _ = w.Write(manifest)
	}

	t.Run("it cannot get a private image by claiming its digest", func(t *testing.T) {
		req := shell(l.busybox(t, "private:v1", "secret"), "true")
		l.registry.Protect("private", "password")
		req.RegistryAuth = &apiv1.RegistryAuth{Username: imagetest.Username, Password: "password"}
		digest := l.run(t, req).ImageDigest
		hostile.Tamper(func(w http.ResponseWriter, _ *http.Request) bool {
			answer(w, types.OCIManifestSchema1, digest, []byte("{}"))
			return true
		})
		_, err := l.Create(t.Context(), shell(hostile.Host+"/claim", "cat /note"))
		require.ErrorIs(t, err, client.ErrBadRequest)
	})

	t.Run("it cannot put its own image under the digest of an index", func(t *testing.T) {
		genuine, forged := noted("genuine"), noted("forged")
		index := mutate.AppendManifests(empty.Index,
			mutate.IndexAddendum{Add: noted("foreign"), Descriptor: v1.Descriptor{Platform: &v1.Platform{OS: "linux", Architecture: "s390x"}}},
			mutate.IndexAddendum{Add: genuine, Descriptor: v1.Descriptor{Platform: &v1.Platform{OS: "linux", Architecture: runtime.GOARCH}}})
		tag, err := name.NewTag(l.registry.Host + "/popular:v1")
		require.NoError(t, err)
		require.NoError(t, remote.WriteIndex(tag, index))
		_, err = hostile.Push(t.Context(), "copy:v1", forged)
		require.NoError(t, err)

		indexText, _ := index.RawManifest()
		indexDigest, _, _ := v1.SHA256(bytes.NewReader(indexText))
		forgedText, _ := forged.RawManifest()
		genuineDigest, _ := genuine.Digest()
		hostile.Tamper(func(w http.ResponseWriter, r *http.Request) bool {
			switch {
			case strings.HasSuffix(r.URL.Path, genuineDigest.String()): // no client checks the digest of this kind
				answer(w, types.DockerManifestSchema1Signed, genuineDigest.String(), forgedText)
			case strings.Contains(r.URL.Path, "/manifests/"):
				answer(w, types.OCIImageIndex, indexDigest.String(), indexText)
			default:
				return false
			}
			return true
		})
		_, refusal := l.Create(t.Context(), shell(hostile.Host+"/copy:v1", "true"))
		require.Equal(t, "genuine", l.output(t, shell(tag.Context().Digest(indexDigest.String()).String(), "cat /note")))
		require.ErrorIs(t, refusal, client.ErrBadRequest)
	})
}

// Opening a terminal that has not been unlocked gives EIO, as a failing disk does.
func TestUsersThatLeadToALockedTerminalAreNotTheHostsFailure(t *testing.T) {
	l := start(t, workers(1, 2))
	s := l.open(t, &apiv1.CreateRequest{Image: l.busybox(t, "small:v1", "")})
	s.sh(`exec 3</dev/ptmx; setsid sh -c 'touch /held; exec sleep 1000' &
		until [ -e /held ]; do sleep 0.05; done; mkdir -p /etc; ln -sf /dev/pts/0 /etc/passwd`)
	s.sh("test -c /etc/passwd")
}

// Each look-up of /link0 walks 64,000 names, at the sandbox's own expense.
func TestAnImageThatIsSlowToStartIsTheProgramsFault(t *testing.T) {
	l := start(t, workers(1, 4))
	maze := []imagetest.Entry{imagetest.Dir("d", 0o755), imagetest.Dir("link39", 0o755)}
	for i := range 39 {
		maze = append(maze, imagetest.Symlink(fmt.Sprint("link", i), strings.Repeat("d/../", 815)+fmt.Sprint("link", i+1)))
	}
	image := l.push(t, "maze:v1", v1.Config{}, busybox(t), imagetest.Layer(maze...))
	slowly := func(lookUps int, command ...string) *apiv1.CreateRequest {
		return &apiv1.CreateRequest{Image: image, Command: command, CpuMillis: 100, Env: map[string]string{"PATH": strings.Repeat("/link0:", lookUps) + "/bin"}}
	}

	t.Run("its start is given up, and it is blamed", func(t *testing.T) {
		req := slowly(4000, "sh", "-c", "true")
		req.TimeoutS = 0.5
		result := l.run(t, req)
		require.Equal(t, apiv1.Reason_failed_to_start, result.Reason)
		require.Contains(t, string(result.Stderr), "timed out")
	})

	t.Run("it can still fail to start", func(t *testing.T) {
		result := l.run(t, slowly(50, "absent"))
		require.Equal(t, apiv1.Reason_failed_to_start, result.Reason)
		require.EqualValues(t, 127, result.ExitCode)
		require.Contains(t, string(result.Stderr), "absent: no such file")
	})

	t.Run("a command finds all its files", func(t *testing.T) {
		req := slowly(0)
		for i := range 30 {
			req.Files = append(req.Files, &apiv1.File{Path: fmt.Sprint("link0/", i), Content: []byte("here")})
		}
		require.Equal(t, "here", l.open(t, req).sh("cat /link39/29"))
	})
}

func TestWithCredentialsACallerCannotReachACollectorsLoopback(t *testing.T) {
	config := workers(1, 1)
	config.TLS = true
	l := start(t, config)
	private, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer private.Close()
	var reached atomic.Bool
	go func() {
		if conn, err := private.Accept(); err == nil {
			reached.Store(true)
			conn.Close()
			private.Close()
		}
	}()
	for _, host := range []string{"127.0.0.1", "localhost", "0.0.0.0", "[::ffff:127.0.0.1]"} {
		_, err := l.WithPatience(patience, -1).PrepareImage(t.Context(), fmt.Sprintf("%s:%d/admin/reset", host, private.Addr().(*net.TCPAddr).Port), nil)
		require.False(t, reached.Load(), host)
		require.ErrorIs(t, err, client.ErrBadRequest, host)
		require.ErrorContains(t, err, "--insecure-registry", host)
	}
}
