package gateway

import (
	"context"
	"encoding/base64"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/http/httputil"
	"net/textproto"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// inSandbox serves a handler as every port of the sandbox "a". Any other sandbox is lost.
func inSandbox(t *testing.T, handler http.HandlerFunc) PortDialer {
	inside := httptest.NewServer(handler)
	t.Cleanup(inside.Close)
	return func(_ context.Context, id, _ string, _ uint16) (tunnel.End, error) {
		if id != "a" {
			return nil, sandbox.Lost("it was lost")
		}
		conn, err := net.Dial("tcp", inside.Listener.Addr().String())
		return conn.(*net.TCPConn), err
	}
}

func TestASandboxGetsItsOwnCredentialsAndNeverTheClusters(t *testing.T) {
	set := credentials.Set(t.TempDir())
	require.NoError(t, set.Issue(credentials.Plan{}))
	node, err := credentials.LoadNode(set.RoleDir(credentials.Scheduler), credentials.Scheduler)
	require.NoError(t, err)
	good, err := set.Client()
	require.NoError(t, err)
	address := serve(t, Config{Network: rpc.Network{Node: node}, DialPort: inSandbox(t, func(w http.ResponseWriter, r *http.Request) {
		seen, _ := httputil.DumpRequest(r, false)
		_, _ = w.Write(seen)
	})})
	get := func(query string, header http.Header) (int, string) {
		request, err := http.NewRequest(http.MethodGet, "https://"+address+"/v1/sandboxes/a/ports/80/"+query, nil)
		require.NoError(t, err)
		request.Header = header
		response, body := send(t, &http.Client{Transport: &http.Transport{TLSClientConfig: good.TLS.Clone()}}, request)
		return response.StatusCode, body
	}
	token, basic := good.Token, base64.StdEncoding.EncodeToString([]byte(":"+good.Token))
	for kept, header := range map[string]http.Header{
		"Authorization: Bearer own": {tokenHeader: {token}, "Authorization": {"Bearer own"}, "X-Api-Key": {token}},
		"Authorization: Basic b3du": {"Authorization": {"bearer " + token, "Basic b3du"}, "Cookie": {"copy=" + token}},
		"X-Api-Key: own":            {"Authorization": {"Basic " + basic}, "X-Api-Key": {"own"}},
	} {
		status, seen := get("", header)
		require.Equal(t, http.StatusOK, status, seen)
		require.Contains(t, seen, kept)
		require.NotContains(t, seen, token)
		require.NotContains(t, seen, basic)
	}
	status, _ := get("?token="+token, http.Header{tokenHeader: {token}})
	require.Equal(t, http.StatusBadRequest, status)
	status, _ = get("", http.Header{tokenHeader: {"wrong"}, "Authorization": {"Bearer own"}})
	require.Equal(t, http.StatusUnauthorized, status)
}

func TestASandboxCanNeitherImitateTheSchedulerNorSetCookiesForOthers(t *testing.T) {
	address := serve(t, Config{DialPort: inSandbox(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header()["Set-Cookie"] = []string{"all=1; Path=/; Domain=localhost; HttpOnly", "some=2; path=/b", "here=3"}
		w.Header().Set(sourceHeader, "scheduler")
		w.Header().Set("Connection", sourceHeader)
		w.Header().Set("Clear-Site-Data", `"*"`)
		w.WriteHeader(http.StatusEarlyHints)
		w.WriteHeader(http.StatusGone)
		_, _ = io.WriteString(w, `{"code":"lost"}`)
		w.(http.Flusher).Flush()
		w.Header().Set(http.TrailerPrefix+"Set-Cookie", "late=4; Path=/")
	})})
	get := func(id string) *http.Response {
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
			assert.Fail(t, "an interim answer came")
			return nil
		}})
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/v1/sandboxes/"+id+"/ports/80/", nil)
		require.NoError(t, err)
		response, _ := send(t, http.DefaultClient, request)
		require.Equal(t, http.StatusGone, response.StatusCode)
		return response
	}
	require.Empty(t, get("lost").Header.Values(sourceHeader))
	imitation := get("a")
	require.Equal(t, []string{fromSandbox}, imitation.Header.Values(sourceHeader))
	require.Equal(t, []string{"all=1; Path=/v1/sandboxes/a/ports/80/; HttpOnly", "some=2; Path=/v1/sandboxes/a/ports/80/b", "here=3"}, imitation.Header.Values("Set-Cookie"))
	require.Empty(t, imitation.Header.Values("Clear-Site-Data"))
	require.Empty(t, imitation.Trailer.Values("Set-Cookie"))
}

func TestACookieThatPythonHasQuotedIsKeptAndConfined(t *testing.T) {
	resp := &http.Response{Header: http.Header{"Set-Cookie": {`a="x\073 \"y\""; Path=/; Domain=example.com`, `b="x; Path=/"`, `c="\" Path=/ d="e"`}}}
	confineCookies(resp, "/port")
	require.Equal(t, []string{`a="x\073 \"y\""; Path=/port/`}, resp.Header.Values("Set-Cookie"))
}

func TestASandboxGetsThePathAndTheHeadersThatWereSent(t *testing.T) {
	const prefix = "/v1/sandboxes/a/ports/80"
	address := serve(t, Config{DialPort: inSandbox(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Location", "/a..b#part")
		_, _ = io.WriteString(w, r.RequestURI+" "+r.Header.Get("X-Forwarded-For"))
	})})
	for _, path := range []string{"/files//tmp/my%20notes", "/a/./../../../../../../runs?x", "//"} {
		request, err := http.NewRequest(http.MethodGet, "http://"+address+prefix+path, nil)
		require.NoError(t, err)
		request.Header.Set("X-Forwarded-For", "caller")
		response, body := send(t, http.DefaultClient, request)
		require.Equal(t, path+" caller", body)
		require.Equal(t, prefix+"/a..b#part", response.Header.Get("Location"))
	}
}

func TestACookieKeepsAValueThatBrowsersTake(t *testing.T) {
	for _, value := range []string{`{"a":1,"b":"YQ=="}`, `{"a": "x\ny"}`, `two words`, `a,b`, `café`} {
		resp := &http.Response{Header: http.Header{"Set-Cookie": {"a=" + value + "; Path=/; Domain=example.com", "c=" + value}}}
		confineCookies(resp, "/port")
		require.Equal(t, []string{"a=" + value + "; Path=/port/", "c=" + value}, resp.Header.Values("Set-Cookie"))
	}
}

// Python's parser takes a space for a semicolon, and others split at a comma.
func TestACookieCannotHideAPathInItsValue(t *testing.T) {
	resp := &http.Response{Header: http.Header{"Set-Cookie": {`a={"x"} Path=/`, `b=x, DOMAIN =example.com`, `c="x" $path=/`, `d path=/`, `=x`}}}
	confineCookies(resp, "/port")
	require.Equal(t, []string{`b="x, DOMAIN =example.com"`}, resp.Header.Values("Set-Cookie"))
}

func TestAnEscapedSlashStaysEscapedBesideARawCharacter(t *testing.T) {
	const prefix = "/v1/sandboxes/a/ports/80"
	address := serve(t, Config{DialPort: inSandbox(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Location", "/c%2Fd|e?f=|#g")
		_, _ = io.WriteString(w, r.RequestURI)
	})})
	for sent, want := range map[string]string{"/a%2Fb/^1|é": "/a%2Fb/%5E1%7C%C3%A9", "/a%2Fb#c": "/a%2Fb%23c", "/%2F\xff": "/%2F%FF"} {
		request, err := http.NewRequest(http.MethodGet, "http://"+address, nil)
		require.NoError(t, err)
		request.URL.Opaque = prefix + sent // which goes as it is
		response, body := send(t, http.DefaultClient, request)
		require.Equal(t, want, body)
		require.Equal(t, prefix+"/c%2Fd%7Ce?f=|#g", response.Header.Get("Location"))
	}
}

// A client that got no answer at all would take it for the death of its scheduler.
func TestAnAnswerWithAMalformedChunkStillComesFromTheSandbox(t *testing.T) {
	address := serve(t, Config{DialPort: inSandbox(t, func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n\r\n")
	})})
	for range 50 {
		response, err := http.Get("http://" + address + "/v1/sandboxes/a/ports/80/")
		require.NoError(t, err)
		require.Equal(t, fromSandbox, response.Header.Get(sourceHeader))
		_, err = io.ReadAll(response.Body)
		require.Error(t, err)
		response.Body.Close()
	}
}
