package runtimetest

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func testPause(t *testing.T, h *Harness) {
	const length = 200 * time.Millisecond
	ctx, file := t.Context(), &apiv1.File{Path: "f", Content: []byte("kept")}
	s := h.Begin(&sandbox.Spec{Idle: true, Files: []*apiv1.File{file}})
	_, deadlineUs := s.Lifetime()
	err := s.Pause(ctx)
	if err != nil && os.Geteuid() != 0 { // a runtime that has no cgroups says so, and the sandbox runs on
		RequireCode(t, apiv1.Error_bad_request, err)
		require.Equal(t, "kept", s.Output("cat f"))
		return
	}
	require.NoError(t, err)
	time.Sleep(length)
	_, err = s.Process.Exec(ctx, &apiv1.ExecRequest{Command: []string{"true"}})
	for _, err := range []error{err, s.WriteFile(ctx, file), s.SetTimeout(time.Hour)} {
		RequireCode(t, apiv1.Error_refused, err)
	}
	read, err := s.ReadFile(ctx, "f")
	require.NoError(t, err)
	require.Equal(t, file.Content, read.Content)

	s.Resume()
	_, laterUs := s.Lifetime()
	require.GreaterOrEqual(t, laterUs-deadlineUs, length.Microseconds())
	require.Equal(t, "kept", s.Output("cat f"))

	require.NoError(t, s.Pause(ctx))
	s.Kill()
	result := s.Wait()
	RequireEnding(t, result, apiv1.Reason_killed, runtime.KilledExitCode)
	require.GreaterOrEqual(t, result.Usage.FrozenS, length.Seconds())
	require.Equal(t, "next\n", h.Output(Command("echo", "next")))
}
