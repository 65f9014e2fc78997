package runcode

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// These tests cover what is hard to make a cluster do. sdk/python/tests/conformance has the rest.

const hello = `{"code": "print(1)", "language": "python", "compile_timeout": 1, "run_timeout": 2}`

// A scripted cluster gives its errors and results in turn, each after a delay, and then result for good.
type scripted struct {
	Cluster // only large runs use the rest

	createErrors []error
	first        []any
	result       *apiv1.Result
	delay        time.Duration

	keys     []string
	limits   []uint32
	killed   atomic.Bool
	unscored []string
}

func (s *scripted) ReportUnscored(_ string, count *apiv1.Unscored) {
	s.unscored = append(s.unscored, fmt.Sprint(count.Cause, count.Reruns, count.Spoiled))
}

func (s *scripted) Create(_ context.Context, spec *sandbox.Spec) (*apiv1.Sandbox, error) {
	s.keys, s.limits = append(s.keys, spec.Key), append(s.limits, spec.MemoryMib)
	if len(s.keys) <= len(s.createErrors) {
		return nil, s.createErrors[len(s.keys)-1]
	}
	return &apiv1.Sandbox{Id: "box", Worker: "worker-0"}, nil
}

func (s *scripted) WaitResult(ctx context.Context, _ string) (*apiv1.Result, error) {
	if !ctxtime.Sleep(ctx, s.delay) {
		return nil, &client.Error{Kind: client.ErrUnavailable}
	}
	if len(s.first) == 0 {
		return s.result, nil
	}
	next := s.first[0]
	s.first = s.first[1:]
	result, _ := next.(*apiv1.Result)
	err, _ := next.(error)
	return result, err
}

func (s *scripted) Kill(context.Context, string) (*apiv1.Sandbox, error) {
	s.killed.Store(true)
	return &apiv1.Sandbox{}, nil
}

// A verl notes the longest time for which it was sent nothing.
type verl struct {
	*httptest.ResponseRecorder
	heardAt time.Time
	silence time.Duration
}

func (v *verl) Write(p []byte) (int, error) {
	v.heardAt, v.silence = time.Now(), max(v.silence, time.Since(v.heardAt))
	return v.ResponseRecorder.Write(p)
}

func post(api Cluster, body string) *verl { return postUntil(context.Background(), api, body) }

func postUntil(ctx context.Context, api Cluster, body string) *verl {
	w := &verl{ResponseRecorder: httptest.NewRecorder(), heardAt: time.Now()}
	Handler(api, slog.New(slog.DiscardHandler)).ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodPost, "/run_code", strings.NewReader(body)))
	return w
}

func TestNoFaultOfThePlatformIsScored(t *testing.T) {
	const verlWaits = (1 + 2 + 10) * time.Second
	failure := func(kind error) error { return &client.Error{Kind: kind} }
	frozen := func(code int32) *apiv1.Result {
		return &apiv1.Result{Reason: apiv1.Reason_completed, ExitCode: code, Usage: &apiv1.Usage{FrozenS: 0.9}}
	}
	for name, c := range map[string]struct {
		api  *scripted
		runs int
	}{
		"full for an hour": {&scripted{createErrors: slices.Repeat([]error{failure(client.ErrRefused)}, 15000)}, 1},
		"unknown create":   {&scripted{createErrors: []error{failure(client.ErrUnavailable)}}, 1},
		"no scheduler":     {&scripted{first: slices.Repeat([]any{failure(client.ErrUnavailable)}, 100), delay: time.Minute}, 1},
		"store down":       {&scripted{delay: time.Hour}, 1},
		"lost":             {&scripted{first: []any{failure(client.ErrLost)}, delay: 15 * time.Second}, 2},
		"unreadable":       {&scripted{first: []any{&client.Error{Kind: client.ErrUnavailable, ObjectFailing: true}}}, 2},
		"frozen":           {&scripted{first: []any{frozen(0), frozen(1)}}, 3},
		"killed":           {&scripted{first: []any{&apiv1.Result{Reason: apiv1.Reason_killed}}}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c.api.result = &apiv1.Result{Reason: apiv1.Reason_completed, Stdout: []byte("1\n"), StartedUs: 1e6, EndedUs: 15e5}
				w := post(c.api, hello)
				require.Equal(t, http.StatusOK, w.Code)
				require.JSONEq(t, `{"status": "Success", "message": "", "compile_result": null, "files": {}, "executor_pod_name": "worker-0",
					"run_result": {"status": "Finished", "execution_time": 0.5, "return_code": 0, "stdout": "1\n", "stderr": ""}}`, w.Body.String())
				require.Less(t, w.silence, verlWaits)
				require.Len(t, slices.Compact(c.api.keys), c.runs)
				require.Len(t, c.api.unscored, c.runs-1)
				if name == "lost" || name == "frozen" || name == "killed" {
					require.Equal(t, name+" 1 0", c.api.unscored[0])
				}
			})
		})
	}
}

func TestCodeThatNeverHasAnOutcomeIsGivenUpOn(t *testing.T) {
	api := &scripted{result: &apiv1.Result{Reason: apiv1.Reason_failed_to_start}}
	require.Equal(t, http.StatusGatewayTimeout, post(api, hello).Code)
	require.Len(t, api.keys, maxRuns)
	require.Equal(t, "not_started 0 1", api.unscored[maxRuns-1])
}

func TestACallerThatHangsUpFreesItsSandbox(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		api := &scripted{delay: time.Hour}
		postUntil(ctx, api, hello)
		synctest.Wait()
		require.True(t, api.killed.Load())
		require.Len(t, api.keys, 1)
	})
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

// A flooder prints more than any answer may have.
type flooder struct{ scripted }

func (*flooder) WriteFile(context.Context, string, *apiv1.File) error { return nil }

func (*flooder) Exec(_ context.Context, _ *apiv1.ExecRequest, stdout, _ io.Writer) (*apiv1.ExecEvent_Exit, error) {
	_, err := stdout.Write(make([]byte, maxOutputBytes+1))
	return &apiv1.ExecEvent_Exit{Reason: apiv1.Reason_completed}, err
}

func TestOnlyAWholeAnswerIsASuccess(t *testing.T) {
	statusOf := func(api Cluster) string {
		var answer struct{ Status string }
		require.NoError(t, json.Unmarshal(post(api, hello).Body.Bytes(), &answer))
		return answer.Status
	}
	talks := &talker{}
	require.Equal(t, "Success", statusOf(talks))
	require.False(t, talks.result.Truncated)
	floods := &flooder{scripted{result: &apiv1.Result{Reason: apiv1.Reason_completed, Truncated: true}}}
	cut, err := Handler(floods, slog.New(slog.DiscardHandler)).(*handler).score(t.Context(), request{Code: new(""), Language: "python"})
	require.NoError(t, err)
	require.Equal(t, "Failed", cut.Status)
	require.Len(t, floods.keys, 2)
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

func TestCodeThatAllocatesForEverFailsAtSandboxFusionsLimit(t *testing.T) {
	api := &scripted{result: &apiv1.Result{Reason: apiv1.Reason_out_of_memory, ExitCode: 137}}
	w := post(api, hello)
	require.Equal(t, http.StatusOK, w.Code)
	require.Contains(t, w.Body.String(), `"status":"Failed"`)
	require.Equal(t, []uint32{512, 2048, 4096}, api.limits)
}
