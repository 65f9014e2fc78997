package linux_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func awaitCount(t *testing.T, s *runtimetest.Sandbox) {
	require.Eventually(t, func() bool { return linux.IsCounted(s.Process) }, time.Minute, 10*time.Millisecond)
}

// The process that is starved is a child, which is gone by the time that its program fails.
func TestAProgramThatIsStarvedBetweenTwoLooksIsNotScored(t *testing.T) {
	needTracing(t)
	h, pinned := enclose(t, linux.Config{}), onOneCPU(t)
	spec := runtimetest.Shell(untilGo + pinned + `python3 -Sc 'import time
until = time.monotonic() + 2
while time.monotonic() < until: pass'; exit 1`)
	spec.CpuRequestMillis = 100
	job := h.Begin(spec)
	awaitCount(t, job)
	linux.LookNoMore(job.Process)
	neighbour := h.Begin(runtimetest.Shell(pinned + "sh -c 'touch ready; while :; do :; done'"))
	awaitFile(t, neighbour, "ready")
	_ = job.WriteFile(t.Context(), &apiv1.File{Path: "go"}) // it may end before the answer
	result := job.Wait()
	neighbour.Kill()
	neighbour.Wait()
	require.Equal(t, sandbox.Starved, result.Unscorable, "%v", result)
	require.Greater(t, result.Usage.StalledS, 1.0)
}

// The kernel finishes a system call beyond the quota, and then holds the sandbox back for as long as it takes to repay that.
// The meter's test of the same name has written counters. Here they are real, so a busy host can truly starve a try.
func TestRepayingALongSystemCallStarvesNothing(t *testing.T) {
	t.Parallel()
	needTracing(t)
	s := enclose(t, linux.Config{}).Begin(&sandbox.Spec{Idle: true, CpuMillis: 50, MemoryMib: 400})
	require.NoError(t, linux.Outweigh(s.Process))
	poller := execute(t, s, untilGo)
	awaitCount(t, s)
	require.NoError(t, s.WriteFile(t.Context(), &apiv1.File{Path: "go"}))
	exitOf(t, poller)
	for giveUpAt := time.Now().Add(10 * runtimetest.Patience); ; {
		if exit := exitOf(t, execute(t, s, "dd if=/dev/zero of=/dev/null bs=250M count=1; exit 1")); exit.Unscorable == "" || time.Now().After(giveUpAt) {
			require.Empty(t, exit.Unscorable, "%v", exit)
			require.Greater(t, exit.Usage.CpuS, 0.03, "or it had less than a starvation's time to repay")
			return
		}
	}
}
