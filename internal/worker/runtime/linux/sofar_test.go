package linux_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const longFreeze = 3 * time.Second

func frozenSoFar(t *testing.T, s *runtimetest.Sandbox) time.Duration {
	usage, _, err := s.Process.(runtime.Metered).SoFar(t.Context())
	require.NoError(t, err)
	return sandbox.Seconds(usage.FrozenS)
}

func exitOf(t *testing.T, command runtime.Command) (exit *apiv1.ExecEvent_Exit) {
	require.NoError(t, command.Follow(func(event *apiv1.ExecEvent) error {
		exit = event.Exit
		return nil
	}))
	return exit
}

// stopForLong can stop this process too.
func stopForLong(t *testing.T, pids ...any) {
	script := fmt.Sprintf("kill -STOP %s; sleep %v; kill -CONT %[1]s", fmt.Sprint(pids...), longFreeze.Seconds()+1)
	require.NoError(t, exec.Command("sh", "-c", script).Run())
}

func TestAPauseBetweenCommandsCountsOnlyIfAProcessWasLeft(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{})
	empty, serving := h.Begin(&sandbox.Spec{Idle: true}), h.Begin(&sandbox.Spec{Idle: true})
	empty.Output("true")
	serving.Output("sleep 1000 >/dev/null 2>&1 &")
	require.NoError(t, empty.Pause(t.Context()))
	require.NoError(t, serving.Pause(t.Context()))
	time.Sleep(longFreeze)
	empty.Resume()
	serving.Resume()
	empty.Output("true")
	require.Less(t, frozenSoFar(t, empty), longFreeze)
	require.GreaterOrEqual(t, frozenSoFar(t, serving), longFreeze)
}

func TestAFreezeOfTheHostBetweenCommandsShowsAtOnce(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	s, mark := enclose(t, linux.Config{}).Begin(&sandbox.Spec{Idle: true}), marker()
	s.Output("sleep " + mark + " >/dev/null 2>&1 &")
	stopForLong(t, os.Getpid())
	require.Less(t, frozenSoFar(t, s), longFreeze, "it ran on without its worker")
	stopForLong(t, holderOf(t, mark), os.Getpid())
	require.GreaterOrEqual(t, frozenSoFar(t, s), longFreeze)
}

func TestAPausedWorkerFreezesTheCommandsWhoseOutputItHoldsUp(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	s := liveSandbox(t)
	printer, quiet := execute(t, s, "touch printing; exec head -c 2000000 /dev/zero"), execute(t, s, "sleep 2")
	awaitFile(t, s, "printing")
	stopForLong(t, os.Getpid())
	require.False(t, sandbox.Scorable(usageOf(t, printer)))
	require.Less(t, usageOf(t, quiet).FrozenS, longFreeze.Seconds())
}

func TestAFailureAfterAFreezeInterruptedACallIsNotScored(t *testing.T) {
	_, s, _ := beginFreezable(t)
	mark := marker()
	receiver := execute(t, s, `exec python3 -c '
import ctypes, socket, struct
ours, theirs = socket.socketpair()
ours.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 1000, 0))
exit(ctypes.CDLL(None).recv(ours.fileno(), b" ", 1, 0))' `+mark)
	require.Eventually(t, func() bool {
		pids := processesWhere("cmdline", func(cmdline string) bool { return strings.HasSuffix(cmdline, "\x00"+mark+"\x00") })
		return len(pids) == 1 && strings.HasPrefix(procFile(pids[0], "syscall"), fmt.Sprint(unix.SYS_RECVFROM, " "))
	}, runtimetest.Patience, pollInterval)
	require.NoError(t, linux.WhileFrozen(s.Process, func() {}))
	require.Equal(t, sandbox.Frozen, exitOf(t, receiver).Unscorable)

	// A freeze that interrupts nothing is scored if it is brief. A try is excused only if the test's own clock leaves room for a longer one, or a starvation.
	for giveUpAt := time.Now().Add(10 * runtimetest.Patience); ; {
		began := time.Now()
		wrong := execute(t, s, "until [ -e over ]; do sleep 0.05; done; rm over; exit 1")
		frozenAt := time.Now()
		require.NoError(t, linux.WhileFrozen(s.Process, func() {}))
		wasBrief := time.Since(frozenAt) < 100*time.Millisecond
		require.NoError(t, s.WriteFile(t.Context(), &apiv1.File{Path: "over"}))
		if exit := exitOf(t, wrong); exit.Unscorable == "" || wasBrief && time.Since(began) < 200*time.Millisecond || time.Now().After(giveUpAt) {
			require.Empty(t, exit.Unscorable, exit)
			return
		}
	}
}

func TestAPauseEndsThoughAnotherWorkerTidiedUpMeanwhile(t *testing.T) {
	needTracing(t)
	t.Parallel()
	s, mark := enclose(t, linux.Config{}).Begin(&sandbox.Spec{Idle: true}), marker()
	server := execute(t, s, "exec sleep "+mark)
	awaitSleepers(t, mark, 1)
	require.NoError(t, s.Pause(t.Context()))
	server.Signal(sandbox.SIGKILL)
	exitOf(t, server)
	require.NoError(t, linux.RemoveUnusedFreezers())
	s.Resume()
	late := shell("sleep 1000")
	late.TimeoutS = 0.5
	runtimetest.RequireEnding(t, s.Do(late), apiv1.Reason_timeout, runtime.KilledExitCode)
}

// awaitsInterruption takes whether it is then to fail, and a marker.
const awaitsInterruption = `
import ctypes, socket, struct, sys
ours, theirs = socket.socketpair()
ours.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 1000, 0))
open(sys.argv[2], "w")
ctypes.CDLL(None).recv(ours.fileno(), b" ", 1, 0)
exit(sys.argv[1] == "true")`

// interrupt returns once that program has ended.
func interrupt(t *testing.T, s *runtimetest.Sandbox, mark string) {
	servers := func() []int {
		return processesWhere("cmdline", func(cmdline string) bool { return strings.HasSuffix(cmdline, "\x00"+mark+"\x00") })
	}
	require.Eventually(t, func() bool {
		pids := servers()
		return len(pids) == 1 && strings.HasPrefix(procFile(pids[0], "syscall"), fmt.Sprint(unix.SYS_RECVFROM, " "))
	}, runtimetest.Patience, pollInterval)
	require.NoError(t, linux.WhileFrozen(s.Process, func() {}))
	require.Eventually(t, func() bool { return len(servers()) == 0 }, runtimetest.Patience, pollInterval)
}

func TestNoCommandIsScoredAfterAFreezeHasKilledAServer(t *testing.T) {
	needTracing(t)
	_, s, _ := beginFreezable(t)
	for _, dies := range []bool{false, true} {
		mark := marker()
		s.Output(fmt.Sprintf(`setsid python3 -c '%s' %v %s >/dev/null 2>&1 & until [ -e %[3]s ]; do sleep 0.05; done`, awaitsInterruption, dies, mark))
		interrupt(t, s, mark)
		require.Equal(t, dies, exitOf(t, execute(t, s, "false; echo FAILED")).Unscorable != "")
	}
}

func TestAChildThatFailsAfterAFreezeSpoilsOnlyItsOwnCommand(t *testing.T) {
	needTracing(t)
	_, s, _ := beginFreezable(t)
	mark := marker()
	command := execute(t, s, fmt.Sprintf("python3 -c '%s' true %s | cat", awaitsInterruption, mark))
	interrupt(t, s, mark)
	require.NotEmpty(t, exitOf(t, command).Unscorable)
	require.Empty(t, exitOf(t, execute(t, s, "true")).Unscorable)
}
