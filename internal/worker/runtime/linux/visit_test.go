package linux_test

import (
	"bytes"
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func liveSandbox(t *testing.T) *runtimetest.Sandbox {
	spec := runtimetest.Command("sleep", "infinity")
	spec.Env = map[string]string{"A": "sandbox", "B": "sandbox"}
	return enclose(t, linux.Config{Slots: 1}).Begin(spec)
}

func shell(script string) *apiv1.ExecRequest {
	return &apiv1.ExecRequest{Command: []string{"sh", "-c", script}}
}

func TestExecSettings(t *testing.T) {
	t.Parallel()
	s := liveSandbox(t)
	s.Output("mkdir sub")
	req := shell("echo $A $B $PWD")
	req.Env, req.Cwd = map[string]string{"B": "exec"}, "sub"
	require.Equal(t, "sandbox exec /work/sub\n", string(s.Do(req).Stdout))
	runtimetest.RequireEnding(t, s.Do(shell("kill -TERM 0")), apiv1.Reason_completed, 143)

	long := shell(`echo $#`)
	for range 17 {
		long.Command = append(long.Command, strings.Repeat("x", 64<<10))
	}
	require.Equal(t, "16\n", string(s.Do(long).Stdout))

	for program, exitCode := range map[string]int32{"/etc/passwd": 126, "missing": 127} {
		result := s.Do(&apiv1.ExecRequest{Command: []string{program}})
		runtimetest.RequireEnding(t, result, apiv1.Reason_failed_to_start, exitCode)
		require.Contains(t, string(result.Stderr), program)
	}
}

func TestLargeStreamsAndFiles(t *testing.T) {
	t.Parallel()
	s, content := liveSandbox(t), randomMiB(t, 50)
	require.True(t, bytes.Equal(content, s.Do(&apiv1.ExecRequest{Command: []string{"cat"}, Stdin: content}).Stdout))
	require.NoError(t, s.WriteFile(t.Context(), &apiv1.File{Path: "/tmp/big", Content: content}))
	file, err := s.ReadFile(t.Context(), "/tmp/big")
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, file.Content))

	s.Output("truncate -s 1T sparse")
	_, err = s.ReadFile(t.Context(), "sparse")
	require.ErrorContains(t, err, "file too large")
}

func TestFilesHaveTheSandboxsPermissions(t *testing.T) {
	t.Parallel()
	s := liveSandbox(t)
	require.NoError(t, s.WriteFile(t.Context(), &apiv1.File{Path: "dir/f"}))
	s.Output("chmod 0 dir/f && touch dir/other")
	_, err := s.ReadFile(t.Context(), "dir/f")
	runtimetest.RequireCode(t, apiv1.Error_forbidden, err)
	for _, path := range []string{"dir/f", "/usr/f", "/new/f"} {
		runtimetest.RequireCode(t, apiv1.Error_forbidden, s.WriteFile(t.Context(), &apiv1.File{Path: path}))
	}
}

func TestExecTakesItsChildrenWithItOnlyIfKilled(t *testing.T) {
	t.Parallel()
	s, mark := liveSandbox(t), marker()
	req := shell(hideDescendants(mark) + "sleep 1000")
	req.TimeoutS, req.KillScope = 2, apiv1.ExecRequest_descendants
	runtimetest.RequireEnding(t, s.Do(req), apiv1.Reason_timeout, runtime.KilledExitCode)
	require.Empty(t, sleepers(mark))

	// Output arrives while the command runs, and a client that goes away kills it.
	ctx, cancel := context.WithCancel(t.Context())
	req = shell(hideDescendants(mark) + "echo; sleep 1000")
	req.KillScope = apiv1.ExecRequest_descendants
	require.ErrorIs(t, s.Exec(ctx, req, func(*apiv1.ExecEvent) error {
		awaitSleepers(t, mark, hiddenDescendants)
		cancel()
		return nil
	}), context.Canceled)
	awaitSleepers(t, mark, 0)

	// A server that is left in the background can still write its log.
	s.Output("(until [ -e go ]; do sleep 0.05; done; head -c 1000000 /dev/zero && touch survived) &")
	s.Output("touch go; until [ -e survived ]; do sleep 0.05; done")
}

func TestTimeoutHoldsWhileTheClientReadsNothing(t *testing.T) {
	t.Parallel()
	s := liveSandbox(t)
	req := shell("echo $$ > pid; exec yes")
	req.TimeoutS = 3
	var exit *apiv1.ExecEvent_Exit
	stalled := false
	require.NoError(t, s.Exec(t.Context(), req, func(event *apiv1.ExecEvent) error {
		if !stalled {
			stalled = true
			s.Output("read pid < pid && while kill -0 $pid; do sleep 0.05; done")
		}
		exit = event.Exit
		return nil
	}))
	require.Equal(t, apiv1.Reason_timeout, exit.Reason)
}
