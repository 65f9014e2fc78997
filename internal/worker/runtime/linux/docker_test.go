package linux_test

import (
	goruntime "runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// What passes under Docker's defaults passes here, and the walls that were loosened for it still hold.
// test/images runs the same programs in an image.

func TestSendfileAndSpliceBehaveAsTheKernelsOwn(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{})
	spec := python("transfers", "/bin/bash")
	h.Output(spec)
	s := h.Begin(&sandbox.Spec{Idle: true})
	runtimetest.RequireEnding(t, s.Do(&apiv1.ExecRequest{Command: spec.Command}), apiv1.Reason_completed, 0)
}

func TestABrokerComesBackForWhatACommandHasLeftRunning(t *testing.T) {
	t.Parallel()
	s := liveSandbox(t)
	s.Output(`mkfifo go done; python3 -c '
import shutil
shutil.copy("/bin/sh", "first"), open("go").read(), shutil.copy("first", "second"), open("done", "w")' &`)
	s.Output(`until [ -s first ]; do sleep 0.05; done
		until [ $(cat /proc/[0-9]*/status | grep -c '^CapPrm:.*82022$') = 0 ]; do sleep 0.1; done; echo >go; cat done`)
	require.Equal(t, s.Output("wc -c </bin/sh"), s.Output("wc -c <second"))
}

func TestAProgramCanTraceItsOwnKindAndNoHelper(t *testing.T) {
	t.Parallel()
	s := enclose(t, linux.Config{}).Begin(python("tracing", forever))
	awaitFile(t, s, "/tmp/ready")
	// A long search for the program keeps a command between its change of user and its exec.
	slow := &apiv1.ExecRequest{Command: []string{"true"}, Env: map[string]string{"PATH": strings.Repeat("/no:", 10_000) + "/bin"}}
	for range 4 {
		runtimetest.RequireEnding(t, s.Do(slow), apiv1.Reason_completed, 0)
		require.NoError(t, s.WriteFile(t.Context(), &apiv1.File{Path: "file", Content: make([]byte, 1<<20)}))
		s.Output(`python3 -c 'import shutil; shutil.copy("file", "copy")'`)
	}
	s.Kill()
	require.Empty(t, string(s.Wait().Stderr))
}

func TestAProgramThatStopsForItsParentToTraceHasNotEnded(t *testing.T) {
	t.Parallel()
	s := enclose(t, linux.Config{}).Begin(runtimetest.Command("python3", "-c", "import ctypes, os; ctypes.CDLL(None).ptrace(0, 0, 0, 0); os.kill(os.getpid(), 17)"))
	s.Output("until grep -qs '^State:.t' /proc/[0-9]*/status; do sleep 0.05; done")
	s.Kill()
	runtimetest.RequireEnding(t, s.Wait(), apiv1.Reason_killed, runtime.KilledExitCode)
}

func TestEveryRefusalHoldsFor32BitCalls(t *testing.T) {
	if goruntime.GOARCH != "amd64" {
		t.Skip("the program has the code of x86-64")
	}
	t.Parallel()
	enclose(t, linux.Config{}).Output(python("i386"))
	t.Run("lean", func(t *testing.T) {
		needRoot(t)
		enclose(t, linux.Config{Lean: true}).Output(python("i386", "lean"))
	})
}

func TestASandboxWithANetworkLooksOnlineAndReachesNoMore(t *testing.T) {
	t.Parallel()
	spec := python("online", "192.0.2.9") // which is set aside for examples
	spec.AllowNetwork = []string{"localhost:9"}
	enclose(t, linux.Config{}).Output(spec)
}

// longestFilterWait is LONGEST_WAIT_US of helper/src/filters.c.
const longestFilterWait = 2 * time.Second

func TestAnExitWaitsForWhatCopiesAPipeToTheOutput(t *testing.T) {
	const slow = `sh -c 'read line; read end; sleep 0.05; echo $line'`
	s := liveSandbox(t)
	for _, filter := range []string{
		"tee log <p", "cat p", slow + " <p",
		"(" + slow + " <p; true)",
		"(cat p | " + slow + ")",
		"(read line <&9; read end <&9; sleep 0.05; echo $line) 9<p",
		"(cat p | (exec 9<&0 </dev/null; read line <&9; read end <&9; sleep 0.05; echo $line))",
		"(exec 3>&1 >/dev/null 2>&1; read line; read end; sleep 0.05; echo $line >&3) <p",
		"for i in $(seq 20); do sleep 1000 >/dev/null 2>&1 & done; " + slow + " <p",
	} {
		script := "rm -f p; mkfifo p; " + filter + " & exec >p; sleep 0.1; echo last"
		began, output := time.Now(), s.Output(script)
		if output == "" && time.Since(began) >= longestFilterWait { // a busy host has kept the filter from running for all of the wait
			output = s.Output(script)
		}
		require.Equal(t, "last\n", output, filter)
	}
}

func TestAnExitDoesNotWaitForAServerThatOnlyHoldsTheOutput(t *testing.T) {
	s := liveSandbox(t)
	for _, server := range []string{"sleep 1000", `python3 -Sc 'import os, time; os.pipe(); time.sleep(1000)'`} {
		for first, took := time.Now(), longestFilterWait; took >= longestFilterWait; { // a busy host can make any one command slow
			require.Less(t, time.Since(first), runtimetest.Patience, "each exit waited in full for %s", server)
			began := time.Now()
			s.Output(server + " & sleep 0.2")
			took = time.Since(began)
		}
	}
}
