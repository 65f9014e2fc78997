package runtimetest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Slots is how many sandboxes the contract has live at once.
const Slots = 32

// Contract tests a runtime. Each call of open must return a new one, and close it when t ends.
func Contract(t *testing.T, open func(t *testing.T) runtime.Runtime) {
	for name, test := range map[string]func(*testing.T, *Harness){
		"result": testResult, "stdin and files": testInputs, "truncation": testTruncation,
		"timeout": testTimeout, "kill": testKill, "many at once": testMany, "close": testClose,
		"exec": testExec, "exec cut short": testExecCutShort, "files": testFiles,
		"idle": testIdle, "set timeout": testSetTimeout, "start cancelled": testStartCancelled, "pause": testPause,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, Enclose(t, open(t), time.Hour))
		})
	}
	for name, test := range map[string]func(*testing.T, runtime.Runtime){"fence": testFence, "extend": testExtend} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, open(t))
		})
	}
}

func testResult(t *testing.T, h *Harness) {
	before := time.Now().UnixMicro()
	result := h.Run(Shell("echo out; sleep 0.1; echo err >&2; exit 3"))
	RequireEnding(t, result, apiv1.Reason_completed, 3)
	require.Equal(t, "out\n", string(result.Stdout))
	require.Equal(t, "err\n", string(result.Stderr))
	require.False(t, result.Truncated)
	require.IsNonDecreasing(t, []int64{before, result.StartedUs, result.EndedUs - 100_000, time.Now().UnixMicro()})
}

func testInputs(t *testing.T, h *Harness) {
	spec := Shell("cat; cat dir/in")
	spec.Stdin = bytes.Repeat([]byte("stdin "), 100_000)
	spec.Files = []*apiv1.File{{Path: "dir/in", Content: []byte("file")}}
	spec.OutputFiles = []string{"missing", "dir/in"}
	result := h.Run(spec)
	require.Equal(t, string(spec.Stdin)+"file", string(result.Stdout))
	require.Len(t, result.Files, 1)
	require.Equal(t, "dir/in", result.Files[0].Path)
	require.Equal(t, "file", string(result.Files[0].Content))
	require.Empty(t, h.Output(Command("cat")), "no stdin is an empty one")
}

func testTruncation(t *testing.T, h *Harness) {
	for limit, want := range map[uint32][2]string{4: {"1234", ""}, 8: {"12345\n", "ab"}, 9: {"12345\n", "abc"}} {
		spec := Command("echo", "12345")
		spec.Files, spec.OutputFiles = []*apiv1.File{{Path: "f", Content: []byte("abc")}}, []string{"f"}
		spec.MaxResultBytes = limit
		result := h.Run(spec)
		RequireEnding(t, result, apiv1.Reason_completed, 0)
		require.Equal(t, want, [2]string{string(result.Stdout), string(result.Files[0].Content)})
		require.Equal(t, limit < 9, result.Truncated)
	}
}

func testTimeout(t *testing.T, h *Harness) {
	spec := Shell("echo before; sleep 1000; echo after")
	spec.TimeoutS = 2
	result := h.Run(spec)
	RequireEnding(t, result, apiv1.Reason_timeout, runtime.KilledExitCode)
	require.Equal(t, "before\n", string(result.Stdout))
	require.GreaterOrEqual(t, result.EndedUs-result.StartedUs, int64(2_000_000))
}

func testKill(t *testing.T, h *Harness) {
	s := h.Begin(Command("sleep", "1000"))
	s.Kill()
	s.Kill()
	RequireEnding(t, s.Wait(), apiv1.Reason_killed, runtime.KilledExitCode)
	s.Kill()

	_, err := s.ReadFile(t.Context(), "f")
	RequireCode(t, apiv1.Error_conflict, err)
	RequireCode(t, apiv1.Error_conflict, s.WriteFile(t.Context(), &apiv1.File{Path: "f"}))
	RequireCode(t, apiv1.Error_conflict, s.Exec(t.Context(), &apiv1.ExecRequest{Command: []string{"true"}}, nil))
}

func testStartCancelled(t *testing.T, h *Harness) {
	spec := Command("true")
	require.NoError(t, sandbox.Normalize(spec))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := h.Start(ctx, sandbox.ID{}, spec, nil, nil) // which would panic if it ran
	require.ErrorIs(t, err, context.Canceled)
}

func testIdle(t *testing.T, h *Harness) {
	s := h.Begin(&sandbox.Spec{Idle: true, Files: []*apiv1.File{{Path: "in", Content: []byte("given")}}, OutputFiles: []string{"in"}})
	require.Equal(t, "given", s.Output("sleep 0.1; cat in"))
	s.Kill()
	result := s.Wait()
	RequireEnding(t, result, apiv1.Reason_killed, runtime.KilledExitCode)
	require.Len(t, result.Files, 1)
	RequireEnding(t, h.Run(&sandbox.Spec{Idle: true, TimeoutS: 0.1}), apiv1.Reason_timeout, runtime.KilledExitCode)
}

func testSetTimeout(t *testing.T, h *Harness) {
	s := h.Begin(&sandbox.Spec{Idle: true, TimeoutS: 3})
	startedUs, deadlineUs := s.Lifetime()
	require.EqualValues(t, 3_000_000, deadlineUs-startedUs)
	require.NoError(t, s.SetTimeout(time.Hour))
	_, deadlineUs = s.Lifetime()
	require.WithinDuration(t, time.Now().Add(time.Hour), time.UnixMicro(deadlineUs), time.Minute)
	s.Output("sleep 3.5")
	require.NoError(t, s.SetTimeout(100*time.Millisecond))
	RequireEnding(t, s.Wait(), apiv1.Reason_timeout, runtime.KilledExitCode)
	RequireCode(t, apiv1.Error_conflict, s.SetTimeout(time.Hour))
}

// Every slot is used again as soon as gone has been called for it.
func testMany(t *testing.T, h *Harness) {
	var all sync.WaitGroup
	for slot := range Slots {
		all.Go(func() {
			for round := range 10 {
				word := fmt.Sprint(slot, "-", round)
				if s, err := h.Try(Command("echo", word)); assert.NoError(t, err) {
					assert.Equal(t, word+"\n", string((<-s.done).GetStdout()))
					<-s.gone
				}
			}
		})
	}
	all.Wait()
}

func testClose(t *testing.T, h *Harness) {
	s := h.Begin(Command("sleep", "1000"))
	require.NoError(t, h.Close())
	require.Len(t, s.done, 1, "Close returned before done was called")
	requireFenced(t, h, s)
}

func requireFenced(t *testing.T, h *Harness, s *Sandbox) {
	require.Nil(t, s.Wait())
	RequireCode(t, apiv1.Error_lost, s.WriteFile(t.Context(), &apiv1.File{Path: "f"}))
	require.ErrorIs(t, h.Extend(time.Now().Add(time.Hour)), runtime.ErrFenced)
	_, err := h.Try(Command("true"))
	require.ErrorIs(t, err, runtime.ErrFenced)
}

func testFence(t *testing.T, r runtime.Runtime) {
	h := Enclose(t, r, time.Hour)
	s := h.Begin(Command("sleep", "1000"))
	deadline := time.Now().Add(time.Second)
	require.NoError(t, h.Extend(deadline))
	requireFenced(t, h, s)
	require.WithinRange(t, time.Now(), deadline.Add(-100*time.Millisecond), deadline.Add(Patience))

	require.NoError(t, h.Close())
	require.Equal(t, "again\n", Enclose(t, r, time.Hour).Output(Command("echo", "again")))
}

func testExtend(t *testing.T, r runtime.Runtime) {
	h := Enclose(t, r, time.Hour)
	require.NoError(t, h.Extend(time.Now().Add(3*time.Second)))
	require.NoError(t, h.Extend(time.Now().Add(time.Hour)))
	h.Output(Command("sleep", "3.5"))
}

func testExec(t *testing.T, h *Harness) {
	s := h.Begin(Command("sleep", "1000"))
	result := s.Do(&apiv1.ExecRequest{Command: Shell("cat; echo err >&2; exit 4").Command, Stdin: []byte("in")})
	RequireEnding(t, result, apiv1.Reason_completed, 4)
	require.Equal(t, [2]string{"in", "err\n"}, [2]string{string(result.Stdout), string(result.Stderr)})

	result = s.Do(&apiv1.ExecRequest{Command: []string{"sleep", "1000"}, TimeoutS: 0.1})
	RequireEnding(t, result, apiv1.Reason_timeout, runtime.KilledExitCode)
	require.Equal(t, "alive\n", s.Output("echo alive"))
}

func testExecCutShort(t *testing.T, h *Harness) {
	s := h.Begin(Command("sleep", "1000"))
	forever := &apiv1.ExecRequest{Command: []string{"sleep", "1000"}}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, s.Exec(ctx, forever, nil), context.DeadlineExceeded)

	gone := errors.New("the client has gone")
	echo := &apiv1.ExecRequest{Command: []string{"echo"}}
	require.ErrorIs(t, s.Exec(t.Context(), echo, func(*apiv1.ExecEvent) error { return gone }), gone)

	time.AfterFunc(2*time.Second, s.Kill)
	RequireEnding(t, s.Do(forever), apiv1.Reason_killed, runtime.KilledExitCode)
}

func testFiles(t *testing.T, h *Harness) {
	s := h.Begin(Command("sleep", "1000"))
	for _, content := range []string{"a long first text", "short", ""} {
		require.NoError(t, s.WriteFile(t.Context(), &apiv1.File{Path: "a/b/c", Content: []byte(content), Executable: true}))
		file, err := s.ReadFile(t.Context(), runtime.WorkDir+"/a/b/c")
		require.NoError(t, err)
		require.Equal(t, content, string(file.Content))
		require.True(t, file.Executable)
		require.Equal(t, content, s.Output("cat a/b/c"))
	}
	_, err := s.ReadFile(t.Context(), "missing")
	RequireCode(t, apiv1.Error_not_found, err)
	_, err = s.ReadFile(t.Context(), "a/b")
	RequireCode(t, apiv1.Error_bad_request, err)
	require.ErrorContains(t, err, "is a directory")
	RequireCode(t, apiv1.Error_bad_request, s.WriteFile(t.Context(), &apiv1.File{Path: "a"}))
}
