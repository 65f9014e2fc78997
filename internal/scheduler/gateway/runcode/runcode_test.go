package runcode

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// These tests cover what is hard to make a cluster do. sdk/python/conformance has the rest.

const hello = `{"code": "print(1)", "language": "python", "compile_timeout": 1, "run_timeout": 2}`

type scripted struct {
	apiv1.UnimplementedSwarmboxServer
	createErrors []error
	state        apiv1.State
	result       *apiv1.Result

	keys   []string
	killed bool
}

func (s *scripted) Create(_ context.Context, spec *sandbox.Spec) (*apiv1.Sandbox, error) {
	s.keys = append(s.keys, spec.Key)
	if len(s.keys) <= len(s.createErrors) {
		return nil, s.createErrors[len(s.keys)-1]
	}
	return &apiv1.Sandbox{Id: "box", Worker: "worker-0"}, nil
}

func (s *scripted) GetResult(ctx context.Context, req *apiv1.WaitRequest) (*apiv1.Result, error) {
	if s.result != nil {
		return s.result, nil
	}
	select {
	case <-ctx.Done():
	case <-time.After(sandbox.Seconds(req.WaitS)):
	}
	return nil, sandbox.NotFound("not stored")
}

func (s *scripted) Get(context.Context, *apiv1.SandboxRequest) (*apiv1.Sandbox, error) {
	return &apiv1.Sandbox{State: s.state}, nil
}

func (s *scripted) Kill(context.Context, *apiv1.SandboxRequest) (*apiv1.Sandbox, error) {
	s.killed = true
	return &apiv1.Sandbox{}, nil
}

func post(api apiv1.SwarmboxServer, body string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	Handler(api).ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/run_code", strings.NewReader(body)))
	return w
}

func TestPlatformFaultsAre504BeforeVerlGivesUp(t *testing.T) {
	const verlWaits = (1 + 2 + 10) * time.Second
	for name, c := range map[string]struct {
		api        *scripted
		within     time.Duration
		wantKilled bool
	}{
		"refused":         {&scripted{createErrors: []error{sandbox.Refused("full")}}, time.Millisecond, false},
		"lost":            {&scripted{state: apiv1.State_lost}, 2 * time.Second, true},
		"silent worker":   {&scripted{state: apiv1.State_running}, verlWaits, true},
		"store down":      {&scripted{state: apiv1.State_exited}, verlWaits, true},
		"killed":          {&scripted{result: &apiv1.Result{Reason: apiv1.Reason_killed}}, time.Millisecond, false},
		"failed to start": {&scripted{result: &apiv1.Result{Reason: apiv1.Reason_failed_to_start}}, time.Millisecond, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				require.Equal(t, http.StatusGatewayTimeout, post(c.api, hello).Code)
				require.Less(t, time.Since(start), c.within)
				synctest.Wait()
				require.Equal(t, c.wantKilled, c.api.killed)
			})
		})
	}
}

func TestAnUnknownCreateIsSentAgainWithItsKey(t *testing.T) {
	api := &scripted{
		createErrors: []error{sandbox.Unavailable("timed out")},
		result:       &apiv1.Result{Reason: apiv1.Reason_completed, Stdout: []byte("1\n"), StartedUs: 1e6, EndedUs: 15e5},
	}
	w := post(api, hello)
	require.Equal(t, http.StatusOK, w.Code)
	require.JSONEq(t, `{"status": "Success", "message": "", "compile_result": null, "files": {}, "executor_pod_name": "worker-0",
		"run_result": {"status": "Finished", "execution_time": 0.5, "return_code": 0, "stdout": "1\n", "stderr": ""}}`, w.Body.String())
	require.Len(t, api.keys, 2)
	require.NotEmpty(t, api.keys[0])
	require.Equal(t, api.keys[0], api.keys[1])
}

func TestOutputIsEncodedAPieceAtATime(t *testing.T) {
	text := "\x00\xff" + strings.Repeat("é😀\"\n<", 3*pieceBytes)
	result := &apiv1.Result{Reason: apiv1.Reason_completed, Stdout: []byte(text), Files: []*apiv1.File{{Path: `a"`, Content: []byte(text)}, {Path: "b"}}}
	var got struct {
		RunResult struct{ Stdout string } `json:"run_result"`
		Files     map[string][]byte
	}
	require.NoError(t, json.Unmarshal(post(&scripted{result: result}, hello).Body.Bytes(), &got))
	require.Equal(t, strings.ToValidUTF8(text, "\ufffd"), got.RunResult.Stdout)
	require.Equal(t, map[string][]byte{`a"`: []byte(text), "b": {}}, got.Files)

	var largest largestWrite
	require.NoError(t, response{RunResult: &commandResult{stdout: make([]byte, 1<<20)}}.writeJSON(&largest))
	require.LessOrEqual(t, int(largest), 6*pieceBytes)
}

type largestWrite int

func (l *largestWrite) Write(p []byte) (int, error) {
	*l = max(*l, largestWrite(len(p)))
	return len(p), nil
}

func FuzzABadRequestCreatesNothing(f *testing.F) {
	for _, body := range []string{
		hello, ``, `null`, `[]`, hello + `}`, `{"language": "bash"}`, `{"code": "", "language": "cobol"}`,
		`{"code": "", "language": "bash", "run_timeout": -1}`,
		`{"code": "", "language": "bash", "compile_timeout": 1e300}`,
		`{"code": "", "language": "bash", "files": {"a": "not base64"}}`,
		`{"code": "", "language": "bash", "fetch_files": ["../a"]}`,
	} {
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body string) {
		api := &scripted{result: &apiv1.Result{Reason: apiv1.Reason_completed}}
		if code := post(api, body).Code; code != http.StatusOK {
			require.Equal(t, http.StatusUnprocessableEntity, code)
			require.Empty(t, api.keys)
		}
	})
}

// A talker prints 2 MiB.
type talker struct{ scripted }

func (s *talker) Create(ctx context.Context, spec *sandbox.Spec) (*apiv1.Sandbox, error) {
	const printed = 2 << 20
	s.result = &apiv1.Result{Reason: apiv1.Reason_completed, Truncated: spec.MaxResultBytes < printed}
	return s.scripted.Create(ctx, spec)
}

func TestOnlyAWholeAnswerIsASuccess(t *testing.T) {
	statusOf := func(api apiv1.SwarmboxServer) string {
		var answer struct{ Status string }
		require.NoError(t, json.Unmarshal(post(api, hello).Body.Bytes(), &answer))
		return answer.Status
	}
	talks := &talker{}
	require.Equal(t, "Success", statusOf(talks))
	require.False(t, talks.result.Truncated)
	require.Equal(t, "Failed", statusOf(&scripted{result: &apiv1.Result{Reason: apiv1.Reason_completed, Truncated: true}}))
	require.Equal(t, "Failed", statusOf(&scripted{result: &apiv1.Result{Reason: apiv1.Reason_completed, UnreadFiles: []*apiv1.UnreadFile{{Path: "a"}}}}))
}

// A slowTalker uses nearly all of its time.
type slowTalker struct{ talker }

func (s *slowTalker) Create(ctx context.Context, spec *sandbox.Spec) (*apiv1.Sandbox, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(sandbox.Seconds(spec.TimeoutS - 1)):
		return s.talker.Create(ctx, spec)
	}
}

func TestASlowProgramThatPrintsMuchIsNoFaultOfThePlatform(t *testing.T) {
	for _, runTimeout := range []string{"10", "30"} {
		synctest.Test(t, func(t *testing.T) {
			api := &slowTalker{}
			w := post(api, `{"code": "", "language": "python", "run_timeout": `+runTimeout+`}`)
			require.Equal(t, http.StatusOK, w.Code, w.Body.String())
			require.False(t, api.result.Truncated)
			require.Len(t, api.keys, 1, "it ran twice")
		})
	}
}
