package linux_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func beginFreezable(t *testing.T) (h *runtimetest.Harness, s *runtimetest.Sandbox, mark string) {
	needRoot(t)
	t.Parallel()
	h, mark = enclose(t, linux.Config{Slots: 1}), marker()
	s = h.Begin(runtimetest.Shell("sleep " + mark + " & " + untilGo))
	awaitSleepers(t, mark, 1)
	return h, s, mark
}

func TestAFrozenSandboxCanBeKilled(t *testing.T) {
	h, s, mark := beginFreezable(t)
	runtimetest.RequireCode(t, apiv1.Error_conflict, linux.WhileFrozen(s.Process, func() {
		s.Kill()
		runtimetest.RequireEnding(t, s.Verdict(), apiv1.Reason_killed, runtime.KilledExitCode)
		require.Empty(t, sleepers(mark))
	}))
	<-s.Gone()
	require.Equal(t, "next\n", h.Output(runtimetest.Command("echo", "next")))
}

// The reader does not return, so nothing thaws the sandbox, as if its worker had died.
func TestAFenceKillsAFrozenSandbox(t *testing.T) {
	for name, fence := range map[string]func(h *runtimetest.Harness, holder int){
		"the lease ends":  func(h *runtimetest.Harness, _ int) { _ = h.Extend(time.Now()) },
		"the holder dies": func(_ *runtimetest.Harness, holder int) { _ = syscall.Kill(holder, syscall.SIGKILL) },
	} {
		t.Run(name, func(t *testing.T) {
			h, s, mark := beginFreezable(t)
			runtimetest.RequireCode(t, apiv1.Error_lost, linux.WhileFrozen(s.Process, func() {
				fence(h, holderOf(t, mark))
				require.Nil(t, s.Verdict())
				require.Empty(t, sleepers(mark))
			}))
		})
	}
}

func TestAFreezeOutlastsTimeoutsAndIsReported(t *testing.T) {
	const timeout = 3 * time.Second
	_, s, _ := beginFreezable(t)
	req := shell("until [ -e end ]; do sleep 0.05; done")
	req.TimeoutS = timeout.Seconds()
	during, err := s.Process.Exec(t.Context(), req)
	require.NoError(t, err)
	require.NoError(t, s.SetTimeout(timeout))
	require.NoError(t, linux.WhileFrozen(s.Process, func() { time.Sleep(timeout) }))

	require.True(t, sandbox.Scorable(usageOf(t, execute(t, s, "touch end"))))
	require.GreaterOrEqual(t, usageOf(t, during).FrozenS, timeout.Seconds())
	result := s.Wait()
	runtimetest.RequireEnding(t, result, apiv1.Reason_timeout, runtime.KilledExitCode)
	require.GreaterOrEqual(t, result.EndedUs-result.StartedUs, 2*timeout.Microseconds())
	require.GreaterOrEqual(t, result.Usage.FrozenS, timeout.Seconds())
}
