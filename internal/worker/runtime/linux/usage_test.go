package linux_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// burn is a script that uses so much CPU time.
func burn(seconds float64) string {
	return fmt.Sprintf("python3 -c 'import time\nwhile time.process_time() < %v: pass'", seconds)
}

func TestUsageIsEachSandboxesAndEachCommandsOwn(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{Slots: 1})
	work := `python3 -c 'b"x" * (100 << 20)'; ` + burn(0.5)
	check := func(usage *apiv1.Usage, heavy bool) {
		t.Helper()
		require.Equal(t, heavy, usage.CpuS >= 0.5, usage)
		require.Equal(t, heavy, usage.PeakMemoryMib >= 95, usage)
		require.Positive(t, usage.CpuS)
	}
	check(h.Run(runtimetest.Shell(work)).Usage, true)
	check(h.Run(runtimetest.Command("true")).Usage, false) // in the same cgroups
	s := h.Begin(&sandbox.Spec{Idle: true})
	check(s.Do(shell(work)).Usage, true)
	check(s.Do(shell("true")).Usage, false)
}

// onOneCPU returns a prefix for commands, which puts them all on the same CPU.
func onOneCPU(t *testing.T) string {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for {
		if cpu := rand.IntN(1024); allowed.IsSet(cpu) {
			return fmt.Sprint("taskset -c ", cpu, " ")
		}
	}
}

func TestWaitingForANeighboursCPUDoesNotCountAgainstATimeout(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h, pinned := enclose(t, linux.Config{}), onOneCPU(t)
	const spin = "sh -c 'while :; do :; done'"
	start := func(script string, timeoutS float64) *runtimetest.Sandbox {
		spec := runtimetest.Shell(script)
		spec.TimeoutS, spec.CpuRequestMillis = timeoutS, 100
		return h.Begin(spec)
	}
	for range 4 {
		start(pinned+spin, 0)
	}
	sound, endless, agent := start(pinned+burn(0.6), 1.5), start(pinned+spin, 0.5), start("sleep 1000", 0)
	impatient := start(pinned+"timeout 2 "+burn(1), 0)
	command := shell(pinned + burn(0.6))
	command.TimeoutS = 1.5

	for _, result := range []*apiv1.Result{agent.Do(command), sound.Wait()} {
		runtimetest.RequireEnding(t, result, apiv1.Reason_completed, 0)
		require.Greater(t, result.Usage.StalledS, 1.5)
		require.True(t, result.Usage.Starved)
	}
	require.Error(t, sandbox.CheckScorable(impatient.Wait()), "its own timer counted the wait")
	result := endless.Wait()
	runtimetest.RequireEnding(t, result, apiv1.Reason_timeout, runtime.KilledExitCode)
	require.Greater(t, result.Usage.CpuS, 0.25)
}

func TestProcessesAreLimitedForEachSandboxAndNotByUID(t *testing.T) {
	needRoot(t)
	t.Parallel()
	const threads = `
import os, sys, threading, time
threading.stack_size(1 << 16)
if len(sys.argv) > 1: os.setuid(int(sys.argv[1]))
for _ in range(600): threading.Thread(target=time.sleep, args=[1000], daemon=True).start()
print(flush=True), sys.stdin.read()`
	h, mark := enclose(t, linux.Config{}), marker()
	h.Output(runtimetest.Command("python3", "-c", threads))

	s := h.Begin(&sandbox.Spec{Command: []string{"sleep", mark}, MaxProcesses: 20})
	_, uids, _ := strings.Cut(procFile(awaitSleepers(t, mark, 1)[0], "status"), "Uid:")
	stranger := exec.Command("python3", "-B", "-c", threads, strings.Fields(uids)[0])
	stranger.Stderr = os.Stderr
	stdin, err := stranger.StdinPipe()
	require.NoError(t, err)
	stdout, err := stranger.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, stranger.Start())
	defer func() { _, _ = stdin.Close(), stranger.Wait() }()
	_, err = stdout.Read(make([]byte, 1))
	require.NoError(t, err)

	s.Output("true | true")
	runtimetest.RequireEnding(t, s.Do(&apiv1.ExecRequest{Command: []string{"python3", "-c", threads}}), apiv1.Reason_completed, 1)
}
