package registry

import (
	"compress/gzip"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const remoteHost = "registry.example:5000"

// hostile returns an image whose registry is not on loopback. The handler answers for every host.
func hostile(t *testing.T, handler http.HandlerFunc) *Source {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	client := NewClient([]string{remoteHost}, true)
	client.transport.inner.Proxy = nil
	client.transport.inner.DialContext = func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("tcp", server.Listener.Addr().String())
	}
	source, err := client.Source(remoteHost+"/image", nil)
	require.NoError(t, err)
	return source
}

// withManifests answers the greeting too.
func withManifests(t *testing.T, handler http.HandlerFunc) *Source {
	return hostile(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v2/" {
			handler(w, r)
		}
	})
}

func digestOf(text string) string { return fmt.Sprintf("sha256:%x", sha256.Sum256([]byte(text))) }

func TestAManifestIsBoundedOnceItIsDecompressed(t *testing.T) {
	manifest := `{"layers": []` + strings.Repeat(" ", 1<<20) + "}"
	source := withManifests(t, func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "/manifests/") {
			http.Redirect(w, r, "/v2/image/blobs/disguised", http.StatusFound)
			return
		}
		w.Header().Set("Content-Encoding", "gzip")
		zipped := gzip.NewWriter(w)
		defer zipped.Close()
		_, _ = io.WriteString(zipped, manifest)
	})
	_, err := source.Open(t.Context(), digestOf(manifest))
	require.ErrorContains(t, err, "an answer of over")
	require.False(t, source.Explain(err).Retryable)
}

func TestIndexesAreNotFollowedWithoutEnd(t *testing.T) {
	indexes, digest := map[string]string{}, digestOf("")
	for range 100 {
		index := fmt.Sprintf(`{"manifests": [{"mediaType": %q, "digest": %q}]}`, types.OCIImageIndex, digest)
		digest = digestOf(index)
		indexes[digest] = index
	}
	source := withManifests(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", string(types.OCIImageIndex))
		_, _ = io.WriteString(w, indexes[path.Base(r.URL.Path)])
	})
	_, err := source.Open(t.Context(), digest)
	require.ErrorContains(t, err, "indexes")
}

func TestRedirectsAreNotFollowedWithoutEnd(t *testing.T) {
	var requests atomic.Int32
	source := withManifests(t, func(w http.ResponseWriter, r *http.Request) {
		if requests.Add(1) < 100 {
			http.Redirect(w, r, r.URL.Path, http.StatusFound)
		}
	})
	_, err := source.Open(t.Context(), digestOf(""))
	require.ErrorContains(t, err, "redirects")
}

func TestHeadersAreBounded(t *testing.T) {
	source := withManifests(t, func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Filler", strings.Repeat("f", 1<<20)) })
	_, _, err := source.Digest(t.Context())
	require.ErrorContains(t, err, "headers exceeded")
}

func TestScopesDoNotAddUp(t *testing.T) {
	var challenges, tokens atomic.Int32
	source := hostile(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/token":
			assert.LessOrEqual(t, len(r.URL.RawQuery), maxHeadBytes)
			tokens.Add(1)
			_, _ = io.WriteString(w, `{"token": "t"}`)
		case r.URL.Path == "/v2/" || r.Method == http.MethodHead && challenges.Add(1)%2 == 1:
			scope := fmt.Sprint(challenges.Load(), strings.Repeat("s", 20<<10))
			w.Header().Set("WWW-Authenticate", fmt.Sprintf(`Bearer realm="http://%s/token",scope=%q`, remoteHost, scope))
			w.WriteHeader(http.StatusUnauthorized)
		default:
			w.Header().Set("Content-Type", string(types.OCIManifestSchema1))
			w.Header().Set("Docker-Content-Digest", digestOf("{}"))
			_, _ = io.WriteString(w, "{}")
		}
	})
	for range 40 {
		_, _, err := source.Digest(t.Context())
		require.NoError(t, err)
	}
	require.Greater(t, tokens.Load(), int32(20), "it must forget the scopes, and not only stop sending them")
}

func TestARegistryElsewhereCannotReachTheCollectorsLoopback(t *testing.T) {
	const inside = "localhost:8888"
	var reached atomic.Bool
	source := withManifests(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Host == inside {
			reached.Store(true)
		} else {
			http.Redirect(w, r, "http://"+inside, http.StatusFound)
		}
	})
	_, _, err := source.Digest(t.Context())
	require.False(t, reached.Load())
	require.ErrorContains(t, err, "plain HTTP")
}

func TestNoSpellingOfALocalAddressIsDialled(t *testing.T) {
	for _, host := range []string{"localhost", "127.1.2.3", "0.0.0.0", "::1", "::1%lo", "::", "::%lo", "::ffff:127.0.0.1", "fe80::1%lo"} {
		_, err := newGuard(nil).outward.DialContext(t.Context(), "tcp", net.JoinHostPort(host, "1"))
		require.ErrorIs(t, err, errLocal, host)
	}
}

func TestATokenComesOnlyFromTheRegistrysOwnRealm(t *testing.T) {
	const other = "other.example:5000"
	for _, realm := range []string{other + "/token", remoteHost + "/v2/image/blobs/redirects"} {
		for _, permitted := range []bool{false, true} {
			var reached atomic.Bool
			source := hostile(t, func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.Host == other:
					reached.Store(true)
					_, _ = io.WriteString(w, `{"token": "the other's"}`)
				case path.Base(r.URL.Path) == "redirects":
					http.Redirect(w, r, "http://"+other+"/token", http.StatusFound)
				default:
					w.Header().Set("WWW-Authenticate", `Bearer realm="http://`+realm+`"`)
					w.WriteHeader(http.StatusUnauthorized)
				}
			})
			source.transport.insecure = append(source.transport.insecure, other)
			if permitted {
				source.transport.realms = []string{remoteHost + "=" + other}
			}
			_, _, err := source.Digest(t.Context())
			require.Equal(t, permitted, reached.Load(), realm)
			require.Equal(t, !permitted, strings.Contains(err.Error(), "--registry-realm "+remoteHost+"="+other), err)
		}
	}
}

func TestARegistryThatAsksForTimeIsLeftAlone(t *testing.T) {
	var asked atomic.Int32
	source := withManifests(t, func(w http.ResponseWriter, r *http.Request) {
		asked.Add(1)
		w.Header().Set("Retry-After", "60")
		w.WriteHeader(http.StatusTooManyRequests)
	})
	for range 3 {
		_, withdrawn, err := source.Digest(t.Context())
		require.ErrorContains(t, err, "cannot be fetched now")
		require.False(t, withdrawn)
	}
	require.EqualValues(t, 1, asked.Load())
}

func TestAnErrorDoesNotQuoteWhatARegistryHadTheCollectorFetch(t *testing.T) {
	source := hostile(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/elsewhere" {
			_, _ = io.WriteString(w, `{"key": "secret"}`)
			return
		}
		w.Header().Set("WWW-Authenticate", `Bearer realm="http://`+remoteHost+`/elsewhere"`)
		w.WriteHeader(http.StatusUnauthorized)
	})
	_, _, err := source.Digest(t.Context())
	require.ErrorContains(t, err, "no token")
	require.NotContains(t, err.Error(), "secret")
}
