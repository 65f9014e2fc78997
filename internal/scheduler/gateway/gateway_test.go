package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/rpc"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// fakeAPI fails with the error code that a create's key names.
type fakeAPI struct {
	apiv1.UnimplementedSwarmboxServer
}

func (fakeAPI) Create(_ context.Context, r *apiv1.CreateRequest) (*apiv1.Sandbox, error) {
	if code, ok := apiv1.Error_Code_value[r.Key]; ok {
		return nil, apiv1.Errorf(apiv1.Error_Code(code), "as asked")
	}
	return &apiv1.Sandbox{Id: "id", Worker: "w", State: apiv1.State_accepted, Run: r.Run}, nil
}

func (fakeAPI) ReadFeed(_ context.Context, r *apiv1.ReadFeedRequest) (*apiv1.ReadFeedResponse, error) {
	return &apiv1.ReadFeedResponse{Cursor: r.Run + "|" + r.Cursor}, nil
}

func (fakeAPI) Drain(_ context.Context, r *apiv1.DrainRequest) (*apiv1.Empty, error) {
	if r.Worker != "w" || r.WithinS != 30 || r.BeganUs != 1 {
		return nil, apiv1.Errorf(apiv1.Error_conflict, "it got %v", r)
	}
	return &apiv1.Empty{}, nil
}

func (fakeAPI) Exec(r *apiv1.ExecRequest, stream apiv1.Swarmbox_ExecServer) error {
	for _, word := range r.Command {
		if word == "fail" {
			return apiv1.Errorf(apiv1.Error_conflict, "gone")
		}
		if err := stream.Send(&apiv1.ExecEvent{Stdout: []byte(word)}); err != nil {
			return err
		}
	}
	return stream.Send(&apiv1.ExecEvent{Exit: &apiv1.ExecEvent_Exit{Reason: apiv1.Reason_completed}})
}

func serve(t testing.TB, config Config) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config.Listener, config.API, config.Logger = listener, fakeAPI{}, slog.New(slog.DiscardHandler)
	done := make(chan error)
	go func() { done <- Serve(t.Context(), config) }()
	t.Cleanup(func() { require.NoError(t, <-done) })
	return listener.Addr().String()
}

// curl sends a request with curl's default content type.
func curl(t *testing.T, method, url, body string) (*http.Response, string) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	return send(t, http.DefaultClient, request)
}

func send(t *testing.T, client *http.Client, request *http.Request) (*http.Response, string) {
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response, string(data)
}

func requireError(t *testing.T, status int, body string) {
	var e map[string]any
	require.NoError(t, json.Unmarshal([]byte(body), &e), body)
	require.Len(t, e, 3)
	require.NotEmpty(t, e["message"])
	require.Equal(t, status == 429 || status == 503, e["retryable"])
	require.IsType(t, "", e["code"])
}

func TestBothProtocolsShareThePort(t *testing.T) {
	address := serve(t, Config{})
	conn := rpc.Network{}.DialPublic(address)
	defer conn.Close()
	created, err := apiv1.NewSwarmboxClient(conn).Create(t.Context(), &apiv1.CreateRequest{Run: "r"})
	require.NoError(t, err)
	require.Equal(t, "r", created.Run)

	_, body := curl(t, "POST", "http://"+address+"/v1/sandboxes", `{"run": "r", "cpu_millis": 1}`)
	require.JSONEq(t, `{"id": "id", "worker": "w", "state": "accepted", "stale": false, "paused": false, "run": "r",
		"reason": "reason_unspecified", "result_stored": false, "result_lost": false, "labels": {}}`, body)
	_, body = curl(t, "GET", "http://"+address+"/v1/runs/a%2Fb:c/results?cursor=x", "")
	require.JSONEq(t, `{"results": [], "caught_up": false, "lost": [], "result_lost": [], "unreadable": [], "cursor": "a/b:c|x"}`, body)
}

func TestANoticeIsReadFromTheBodyOrTheQuery(t *testing.T) {
	url := "http://" + serve(t, Config{}) + "/v1/workers/w/drain"
	for query, sent := range map[string]string{"": `{"within_s": 30, "began_us": 1}`, "?began_us=1": `{"within_s": 30}`, "?within_s=30&began_us=1": "", "?began_us=1&within_s=30": "null"} {
		_, body := curl(t, "POST", url+query, sent)
		require.JSONEq(t, `{}`, body)
	}
	for query, sent := range map[string]string{"": `{"within": 30}`, "?within_s=soon": ""} {
		response, body := curl(t, "POST", url+query, sent)
		require.Equal(t, 400, response.StatusCode, body)
	}
}

func TestErrors(t *testing.T) {
	url := "http://" + serve(t, Config{})
	for _, c := range []struct {
		method, path, body string
		status             int
	}{
		{"POST", "/v1/sandboxes", `{"key": "bad_request"}`, 400},
		{"POST", "/v1/sandboxes", `{"key": "not_found"}`, 404},
		{"POST", "/v1/sandboxes", `{"key": "conflict"}`, 409},
		{"POST", "/v1/sandboxes", `{"key": "expired"}`, 410},
		{"POST", "/v1/sandboxes", `{"key": "refused"}`, 429},
		{"POST", "/v1/sandboxes", `{"key": "unavailable"}`, 503},
		{"POST", "/v1/sandboxes", `{"key": `, 400},
		{"POST", "/v1/sandboxes", `{} {}`, 400},
		{"POST", "/v1/sandboxes", `{"kye": "k"}`, 400},
		{"POST", "/v1/sandboxes", `{"command": "ls"}`, 400},
		{"POST", "/v1/sandboxes", "{\"run\": \"\xff\"}", 400},
		{"POST", "/v1/sandboxes/id/exec", `[`, 400},
		{"POST", "/v1/sandboxes/id/exec", `{"command": ["fail"]}`, 409},
		{"GET", "/v1/runs/r/results?wait_s=soon", "", 400},
		{"PATCH", "/v1/sandboxes", "", 400},
		{"GET", "/v9/sandboxes", "", 404},
	} {
		response, body := curl(t, c.method, url+c.path, c.body)
		require.Equal(t, c.status, response.StatusCode, "%v: %s", c, body)
		require.Equal(t, c.status == 429, response.Header.Get("Retry-After") != "")
		requireError(t, c.status, body)
	}
}

func TestOversizedBodyIsRefusedUnread(t *testing.T) {
	conn, err := net.Dial("tcp", serve(t, Config{}))
	require.NoError(t, err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "POST /v1/sandboxes HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n", maxBodyBytes+1)
	require.NoError(t, err)
	answer, _ := io.ReadAll(conn)
	head, body, _ := strings.Cut(string(answer), "\r\n\r\n")
	require.Contains(t, head, "400 Bad Request")
	requireError(t, 400, body)
}

func TestExecStreamsLines(t *testing.T) {
	url := "http://" + serve(t, Config{}) + "/v1/sandboxes/id/exec"
	for command, last := range map[string]string{
		`["hi"]`:         `{"stdout": "", "stderr": "", "exit": {"exit_code": 0, "memory_kills": 0, "reason": "completed", "unscorable": ""}}`,
		`["hi", "fail"]`: `{"error": {"code": "conflict", "message": "gone", "retryable": false}}`,
	} {
		_, body := curl(t, "POST", url, `{"command": `+command+`}`)
		lines := strings.Split(strings.TrimSpace(body), "\n")
		require.Len(t, lines, 2)
		require.JSONEq(t, `{"stdout": "aGk=", "stderr": ""}`, lines[0])
		require.JSONEq(t, last, lines[1])
	}
}

// FuzzJSON checks that any request gets either a success or a well-formed error.
func FuzzJSON(f *testing.F) {
	f.Add("POST", "/v1/sandboxes", []byte(`{"run": "r", "command": ["ls"], "env": {"A": "b"}, "stdin": "aGk="}`))
	f.Add("POST", "/v1/sandboxes:batchCreate", []byte(`{"requests": [{"timeout_s": 1e3}]}`))
	f.Add("POST", "/v1/sandboxes/id/exec", []byte(`{"command": ["a", "fail"]}`))
	f.Add("PUT", "/v1/sandboxes/id/file", []byte(`{"path": "a", "content": ""}`))
	f.Add("GET", "/v1/runs/r/results?cursor=c&partition=1", []byte{})
	f.Add("GET", "/v1/runs/%ff/results?cursor=%ff", []byte{})
	handler, err := newJSONHandler(fakeAPI{})
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, method, path string, body []byte) {
		request, err := http.NewRequest(method, "http://localhost"+path, bytes.NewReader(body))
		if err != nil {
			t.Skip()
		}
		response := httptest.NewRecorder()
		hold := budget.New(callBudgetBytes(DefaultMemoryBytes)).Open(callBytes, budget.All, nil)
		serveBounded(response, request, limit{}, hold, handler)
		if response.Code != http.StatusOK {
			require.Contains(t, []int{400, 401, 403, 404, 409, 410, 429, 503}, response.Code)
			requireError(t, response.Code, response.Body.String())
		}
	})
}
