package linux_test

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestCPUTimeIsLimitedForSandboxesAndForCommands(t *testing.T) {
	needRoot(t)
	t.Parallel()
	const spin = "sh -c 'while :; do :; done'"
	h := enclose(t, linux.Config{})
	agent := h.Begin(runtimetest.Shell(spin)) // whose time is not its commands'
	for script, overruns := range map[string]bool{
		spin:                                  true,
		"(setsid " + spin + " &); sleep 1000": true,
		"while :; do /bin/true; done":         true,
		"sleep 0.5":                           false,
	} {
		spec, command := runtimetest.Shell(script), shell(script)
		spec.CpuTimeS, command.CpuTimeS = 0.2, 0.2
		for _, result := range []*apiv1.Result{h.Run(spec), agent.Do(command)} {
			if overruns {
				runtimetest.RequireEnding(t, result, apiv1.Reason_cpu_limit, runtime.KilledExitCode)
			} else {
				runtimetest.RequireEnding(t, result, apiv1.Reason_completed, 0)
			}
			require.Equal(t, overruns, result.Usage.CpuS > 0.2, script)
			t.Log(script, result.Usage)
		}
	}
	agent.Output(burn(0.3))
	next := shell("sleep 0.5")
	next.CpuTimeS = 0.2
	require.Equal(t, apiv1.Reason_completed, agent.Do(next).Reason, "an earlier command's time is not its own")

	brief := runtimetest.Command("true")
	brief.CpuTimeS = 1e-6
	require.Equal(t, apiv1.Reason_cpu_limit, h.Run(brief).Reason, "although it ended before it could be killed")
}

func TestUsageIsWithinATwentiethOfTheKernelsCount(t *testing.T) {
	t.Parallel()
	const program = `
import os, resource, time
x = b"x" * (300 << 20)
while time.process_time() < 1.5: pass
print(resource.getrusage(0).ru_maxrss / 1024)
del x
print(time.process_time(), flush=True), os._exit(0)`
	h := enclose(t, linux.Config{})
	spec := runtimetest.Command("python3", "-c", program)
	for _, result := range []*apiv1.Result{h.Run(spec), h.Begin(runtimetest.Command("sleep", "1000")).Do(&apiv1.ExecRequest{Command: spec.Command})} {
		counts := strings.Fields(string(result.Stdout))
		for i, reported := range []float64{result.Usage.PeakMemoryMib, result.Usage.CpuS} {
			counted, err := strconv.ParseFloat(counts[i], 64)
			require.NoError(t, err)
			require.InEpsilon(t, counted, reported, 0.05)
			t.Log(counted, reported)
		}
	}
}

// It uses a second in all.
const burnsInUnreapedChildren = `
import os, signal, time
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
for _ in range(10):
    ended, held = os.pipe()
    if os.fork() == 0:
        while time.process_time() < 0.1: pass
        os._exit(0)
    os.close(held), os.read(ended, 1)`

func TestACommandThatRunsAloneIsChargedForChildrenThatNobodyReaps(t *testing.T) {
	needRoot(t)
	t.Parallel()
	spec := runtimetest.Command()
	spec.Idle = true
	s := enclose(t, linux.Config{}).Begin(spec)
	command := &apiv1.ExecRequest{Command: []string{"python3", "-c", burnsInUnreapedChildren}, CpuTimeS: 0.4}
	require.Equal(t, apiv1.Reason_cpu_limit, s.Do(command).Reason)
	command.CpuTimeS = 10
	require.Equal(t, apiv1.Reason_completed, s.Do(command).Reason)
}

func TestACommandIsNotChargedForWhatItsOrphansUseWhileItsWorkerIsLate(t *testing.T) {
	needRoot(t)
	t.Parallel()
	spec := runtimetest.Command()
	spec.Idle = true
	s := enclose(t, linux.Config{}).Begin(spec)
	const script = "(while kill -0 $$; do sleep 0.05; done; while :; do :; done) >/dev/null 2>&1 &"
	command, err := s.Process.Exec(t.Context(), &apiv1.ExecRequest{Command: []string{"sh", "-c", script}, CpuTimeS: 0.5})
	require.NoError(t, err)
	time.Sleep(1500 * time.Millisecond)
	var reason apiv1.Reason
	require.NoError(t, command.Follow(func(event *apiv1.ExecEvent) error {
		reason = event.Exit.GetReason()
		return nil
	}))
	require.Equal(t, apiv1.Reason_completed, reason)
}

func TestBesideOthersACommandIsChargedOnlyForItsOwnChildrenThatNobodyReaps(t *testing.T) {
	needTracing(t)
	t.Parallel()
	s := enclose(t, linux.Config{}).Begin(runtimetest.Shell("while sleep 0.05; do :; done"))
	req := shell("read line")
	req.CpuTimeS, req.OpenStdin = 0.3, true
	bystander, err := s.Process.Exec(t.Context(), req)
	require.NoError(t, err)
	burner := &apiv1.ExecRequest{Command: []string{"python3", "-c", burnsInUnreapedChildren + "\ntime.sleep(30)"}, CpuTimeS: 0.6}
	require.Equal(t, apiv1.Reason_cpu_limit, s.Do(burner).Reason)
	_, err = bystander.WriteStdin(t.Context(), []byte("\n"), true)
	require.NoError(t, err)
	require.Equal(t, apiv1.Reason_completed, exitOf(t, bystander).Reason)
}

func TestAPausedWorkerHidesNoChildThatNobodyReaps(t *testing.T) {
	needTracing(t)
	if !inOwnProcess(t) {
		return
	}
	command, err := liveSandbox(t).Process.Exec(t.Context(), &apiv1.ExecRequest{Command: []string{"python3", "-c", burnsInUnreapedChildren}, CpuTimeS: 0.6})
	require.NoError(t, err)
	stopForLong(t, os.Getpid())
	require.Equal(t, apiv1.Reason_cpu_limit, exitOf(t, command).Reason)
}
