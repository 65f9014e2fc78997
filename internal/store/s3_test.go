package store

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func openOn(t *testing.T, handler http.HandlerFunc) Store {
	t.Setenv("AWS_ACCESS_KEY_ID", "tester")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	s, err := Open("s3://bucket?endpoint=" + server.URL)
	require.NoError(t, err)
	return s
}

func TestAWriteThatIsToldToSlowDownIsSentAgainWhole(t *testing.T) {
	var tries atomic.Int32
	s := openOn(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		assert.Equal(t, "data", string(body))
		if tries.Add(1) < 3 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	require.NoError(t, s.Put(t.Context(), "a", "x", []byte("data")))
}

func TestTheRegionIsFoundWhereAWSsToolsKeepIt(t *testing.T) {
	config := filepath.Join(t.TempDir(), "config")
	require.NoError(t, os.WriteFile(config, []byte("[default]\nregion = eu-west-1\n[profile p]\ns3 =\n  a = b\nregion = eu-west-2\n"), 0o600))
	for _, name := range []string{"AWS_REGION", "AWS_DEFAULT_REGION", "AWS_PROFILE"} {
		t.Setenv(name, "")
	}
	for _, step := range [][3]string{
		{"AWS_CONFIG_FILE", config + ".missing", "us-east-1"}, {"AWS_CONFIG_FILE", config, "eu-west-1"}, {"AWS_PROFILE", "p", "eu-west-2"},
		{"AWS_DEFAULT_REGION", "eu-west-3", "eu-west-3"}, {"AWS_REGION", "us-west-1", "us-west-1"},
	} {
		t.Setenv(step[0], step[1])
		s := openOn(t, func(_ http.ResponseWriter, r *http.Request) {
			assert.Contains(t, r.Header.Get("Authorization"), "/"+step[2]+"/s3/")
		})
		require.NoError(t, s.Put(t.Context(), "a", "x", []byte("x")))
	}
}

// A role gives credentials until it has an error.
type role struct {
	credentials.Static
	err error
}

func (r *role) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return credentials.Value{AccessKeyID: "id"}, r.err
}

func TestARefreshThatFailsSaysWhy(t *testing.T) {
	refused := errors.New("the role is refused")
	r := &role{err: refused}
	c := &chain{providers: []credentials.Provider{r}}
	value, err := c.Retrieve()
	require.NoError(t, err)
	require.True(t, value.SignerType.IsAnonymous(), "the server may need none")

	r.err = nil
	_, err = c.Retrieve()
	require.NoError(t, err)
	r.err = refused
	_, err = c.Retrieve()
	require.ErrorIs(t, err, refused)
}

func TestAListingThatIsCutShortFails(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// This ends the context between two pages, once the first has been read whole.
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{PutIdleConn: func(error) { cancel() }})
	s := openOn(t, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>
			<Contents><Key>a/x</Key></Contents></ListBucketResult>`)
	})
	require.ErrorIs(t, s.List(ctx, "a", func([]string) error { return nil }), context.Canceled)
}

func TestACopyThatFailsInsideA200IsNotAnotherStore(t *testing.T) {
	s := openOn(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			_, _ = io.WriteString(w, `<Error><Code>InternalError</Code></Error>`)
		} else {
			_, _ = io.WriteString(w, `<ListBucketResult></ListBucketResult>`)
		}
	})
	err := s.Mark(t.Context(), "a", "x.written", "anchor", nil)
	require.Error(t, err)
	require.NotErrorIs(t, err, ErrApart)
}
