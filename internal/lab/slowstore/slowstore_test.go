package slowstore

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRequestsAreDelayedAndPassedOnAndOnlyReadsAreCounted(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) { _, _ = io.Copy(w, req.Body) }))
	defer server.Close()
	address, err := url.Parse(server.URL)
	require.NoError(t, err)
	proxy := New(address, 20*time.Millisecond, 30*time.Millisecond)
	call := func(method, path string) string {
		answer := httptest.NewRecorder()
		proxy.ServeHTTP(answer, httptest.NewRequest(method, path, strings.NewReader("bytes")))
		return answer.Body.String()
	}
	began := time.Now()
	require.Equal(t, "bytes", call(http.MethodPut, "/bucket/a"))
	call(http.MethodGet, "/bucket/a")
	call(http.MethodHead, "/bucket/a")
	require.GreaterOrEqual(t, time.Since(began), 60*time.Millisecond)
	require.JSONEq(t, `{"Reads": 2}`, call(http.MethodGet, CountersPath))
}
