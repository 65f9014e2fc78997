package store

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// serveEveryHost leads all connections to one server on loopback, and leaves only the test's own AWS settings. It returns the profiles' file.
func serveEveryHost(t *testing.T, server *httptest.Server) (config string) {
	t.Cleanup(server.Close)
	for _, setting := range os.Environ() {
		if name, _, _ := strings.Cut(setting, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	config = filepath.Join(t.TempDir(), "config")
	t.Setenv("AWS_CONFIG_FILE", config)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", config+".missing")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_ACCESS_KEY_ID", "tester")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	before := dial
	t.Cleanup(func() { dial = before })
	dial = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return before(ctx, network, server.Listener.Addr().String())
	}
	return config
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

func put(t *testing.T, location string) error {
	s, err := Open(location)
	require.NoError(t, err)
	return s.Put(t.Context(), "a", "x", []byte("x"))
}

func TestTheBucketGoesInTheHostsNameOnceTheStoreAsks(t *testing.T) {
	var refused atomic.Int32
	serveEveryHost(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Host != "bucket.store.test":
			refused.Add(1)
			refuse(w, http.StatusBadRequest, "PathStyleRequestNotAllowed")
		case r.Method == http.MethodDelete:
			w.WriteHeader(http.StatusNoContent)
		case r.Header.Get("X-Amz-Copy-Source") != "":
			_, _ = io.WriteString(w, "<CopyObjectResult><ETag>e</ETag></CopyObjectResult>")
		default:
			w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
			_, _ = io.WriteString(w, "<ListBucketResult><Contents><Key>a/x.m</Key></Contents></ListBucketResult>")
		}
	})))
	ctx := t.Context()
	for name, call := range map[string]func(Store) error{
		"put":    func(s Store) error { return s.Put(ctx, "a", "x", []byte("x")) },
		"get":    func(s Store) error { return s.Get(ctx, "a", "x", 0, make([]byte, 1)) },
		"mark":   func(s Store) error { return s.Mark(ctx, "a", "x.m", "anchor", nil) },
		"list":   func(s Store) error { return s.List(ctx, "a", func([]string) error { return nil }) },
		"find":   func(s Store) error { _, err := s.Find(ctx, "a", "x"); return err },
		"delete": func(s Store) error { return s.Delete(ctx, "a", "x") },
	} {
		s, err := Open("s3://bucket?endpoint=http://store.test")
		require.NoError(t, err)
		require.NoError(t, call(s), name)
		require.NoError(t, call(s), name)
		require.EqualValues(t, 1, refused.Swap(0), name)
	}
	require.Error(t, put(t, "s3://bucket?endpoint=http://store.test&addressing_style=path"))
}

func TestTheEndpointIsFoundWhereAWSsToolsKeepIt(t *testing.T) {
	var last atomic.Pointer[http.Request]
	config := serveEveryHost(t, httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { last.Store(r) })))
	require.NoError(t, os.WriteFile(config, []byte(`[default]
endpoint_url = http://default.test
[profile virtual]
endpoint_url = http://profile.test
s3 =
  addressing_style = virtual
[profile keys]
aws_access_key_id = from-profile
aws_secret_access_key = secret
aws_session_token = session
services = own
endpoint_url = http://profile.test
[services own]
s3 =
  endpoint_url = http://service.test
`), 0o600))
	for _, step := range [][3]string{
		{"AWS_PROFILE", "", "default.test/bucket/a/x"}, {"AWS_DEFAULT_PROFILE", "virtual", "bucket.profile.test/a/x"}, {"AWS_PROFILE", "keys", "service.test/bucket/a/x"},
		{"AWS_ENDPOINT_URL", "http://any.test", "any.test/bucket/a/x"}, {"AWS_ENDPOINT_URL_S3", "http://s3.test/", "s3.test/bucket/a/x"},
	} {
		t.Setenv(step[0], step[1])
		require.NoError(t, put(t, "s3://bucket"))
		require.Equal(t, step[2], last.Load().Host+last.Load().URL.Path)
	}
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	require.NoError(t, put(t, "s3://bucket?endpoint=http://url.test&addressing_style=virtual"))
	require.Equal(t, "bucket.url.test", last.Load().Host)
	require.Contains(t, last.Load().Header.Get("Authorization"), "from-profile/")
	require.Equal(t, "session", last.Load().Header.Get("X-Amz-Security-Token"))

	t.Setenv("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", "true")
	settings, err := readAWSSettings()
	require.NoError(t, err)
	require.Empty(t, settings.endpoint)
	require.False(t, mayUseRole())
}

func TestTheStoresAuthorityComesFromAWSsBundle(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	bundle := serveEveryHost(t, server) + ".pem"
	require.ErrorContains(t, put(t, "s3://bucket?endpoint="+server.URL), "certificate")
	require.NoError(t, os.WriteFile(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	t.Setenv("AWS_CA_BUNDLE", bundle)
	require.NoError(t, put(t, "s3://bucket?endpoint="+server.URL))
}

func TestAWriteHasTheOneSumThatEveryStoreTakes(t *testing.T) {
	s := openOn(t, func(_ http.ResponseWriter, r *http.Request) {
		sum := md5.Sum([]byte("data"))
		assert.Equal(t, base64.StdEncoding.EncodeToString(sum[:]), r.Header.Get("Content-Md5"))
		for name := range r.Header {
			assert.NotContains(t, name, "Checksum")
		}
	})
	require.NoError(t, s.Put(t.Context(), "a", "x", []byte("data")))
}

func TestOnlyAMissingObjectCountsAsDeleted(t *testing.T) {
	s := openOn(t, func(w http.ResponseWriter, r *http.Request) {
		refuse(w, http.StatusNotFound, filepath.Base(r.URL.Path))
	})
	require.NoError(t, s.Delete(t.Context(), "a", "NoSuchKey"))
	require.Error(t, s.Delete(t.Context(), "a", "NoSuchBucket"))
}

func TestAStoreThatHasNoConditionalWriteGetsAPlainOne(t *testing.T) {
	var written atomic.Int32
	s := openOn(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("If-None-Match") == "*" {
			refuse(w, http.StatusNotImplemented, "NotImplemented")
		} else {
			written.Add(1)
		}
	})
	require.NoError(t, s.PutIfAbsent(t.Context(), "a", "x", []byte("x")))
	require.EqualValues(t, 1, written.Load())
}
