package linux_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	goruntime "runtime"
	"syscall"
	"testing"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// requireHoldIsSeen holds one sandbox that then ends by itself, and one that runs out of time.
func requireHoldIsSeen(t *testing.T, hold func(pid int)) {
	h := enclose(t, linux.Config{})
	held := func() *runtimetest.Sandbox {
		mark := marker()
		s := h.Begin(runtimetest.Shell("sleep " + mark + " & " + untilGo))
		hold(awaitSleepers(t, mark, 1)[0])
		return s
	}
	require.GreaterOrEqual(t, letGo(t, held()).GetUsage().GetFrozenS(), sandbox.MaxFrozen.Seconds())
	late := held()
	require.NoError(t, late.SetTimeout(time.Millisecond))
	require.Nil(t, late.Wait())
}

func TestAFreezeOfOneSandboxByCgroupV1IsSeen(t *testing.T) {
	needTracing(t)
	_, set := newFreezer(t)
	requireHoldIsSeen(t, func(pid int) {
		set("cgroup.procs", pid)
		set("freezer.state", "FROZEN")
		time.Sleep(freeze)
		set("freezer.state", "THAWED")
	})
}

func TestAFreezeOfOneSandboxByCgroupV2IsSeen(t *testing.T) {
	needTracing(t)
	t.Parallel()
	requireHoldIsSeen(t, newHostFreezer(t))
}

// newHostFreezer returns what holds a process for a while, with the freezer of cgroup v2.
func newHostFreezer(t *testing.T) (hold func(pid int)) {
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter("cgroup2"))
	require.NoError(t, err)
	require.NotEmpty(t, mounts)
	freezer, err := os.MkdirTemp(mounts[0].Mountpoint, "swarmbox-test-")
	require.NoError(t, err)
	t.Cleanup(func() {
		require.Eventually(t, func() bool { return os.Remove(freezer) == nil }, runtimetest.Patience, pollInterval)
	})
	set := func(file string, value int) {
		require.NoError(t, os.WriteFile(freezer+"/"+file, fmt.Append(nil, value), 0))
	}
	return func(pid int) {
		set("cgroup.procs", pid)
		set("cgroup.freeze", 1)
		time.Sleep(2 * freeze) // it needs a CPU to freeze on
		set("cgroup.freeze", 0)
	}
}

func TestAHostsDebuggerIsSeen(t *testing.T) {
	needTracing(t)
	t.Parallel()
	requireHoldIsSeen(t, func(pid int) { debug(t, pid, func() { time.Sleep(freeze) }) })
}

// debug stops a process as a debugger of the host does.
func debug(t *testing.T, pid int, meanwhile func()) {
	goruntime.LockOSThread()
	defer goruntime.UnlockOSThread()
	require.NoError(t, unix.PtraceSeize(pid))
	require.NoError(t, unix.PtraceInterrupt(pid))
	_, err := syscall.Wait4(pid, nil, unix.WALL, nil)
	require.NoError(t, err)
	meanwhile()
	require.NoError(t, unix.PtraceDetach(pid))
}

// requireHoldSpoilsOnlyItsOwnCommands holds a sandbox's server twice, and runs commands during and after each hold.
func requireHoldSpoilsOnlyItsOwnCommands(t *testing.T, hold func(pid int, meanwhile func())) {
	mark := marker()
	s := enclose(t, linux.Config{}).Begin(runtimetest.Command("sleep", mark))
	server := awaitSleepers(t, mark, 1)[0]
	isScorable := func() bool { return sandbox.Scorable(usageOf(t, execute(t, s, "sleep 1"))) }
	for range 2 {
		hold(server, func() { require.False(t, isScorable()) })
		require.Eventually(t, isScorable, runtimetest.Patience, pollInterval) // a busy host can freeze one
	}
}

func TestADebuggersHoldEndsWhenItLetsGo(t *testing.T) {
	needTracing(t)
	t.Parallel()
	requireHoldSpoilsOnlyItsOwnCommands(t, func(pid int, meanwhile func()) { debug(t, pid, meanwhile) })
}

func TestAHoldOfCgroupV1EndsWhenItsProcessLeavesTheFreezer(t *testing.T) {
	needTracing(t)
	freezer, set := newFreezer(t)
	requireHoldSpoilsOnlyItsOwnCommands(t, func(pid int, meanwhile func()) {
		set("cgroup.procs", pid)
		meanwhile()
		require.NoError(t, os.WriteFile(filepath.Dir(freezer)+"/cgroup.procs", fmt.Append(nil, pid), 0))
	})
}

func TestAFileCallThatWaitedForAStoppedHelperIsNotBlamedOnABusySandbox(t *testing.T) {
	needRoot(t)
	t.Parallel()
	for _, helper := range []string{"init", "visitor"} {
		s, mark := enclose(t, linux.Config{}).Begin(&sandbox.Spec{Idle: true}), marker()
		require.NoError(t, s.WriteFile(t.Context(), &apiv1.File{Path: "file", Content: make([]byte, 4<<20)}))
		command := s.Converse(shell("while :; do :; done & exec sleep " + mark))
		stopped := []int{parent(awaitSleepers(t, mark, 1)[0])}
		if helper == "init" {
			stopped[0] = parent(stopped[0])
		}
		ctx, timeIsUp := context.WithCancelCause(t.Context())
		err := s.Process.ReadFile(ctx, &apiv1.ReadFileRequest{Path: "file"}, func(*nodev1.FilePiece) error {
			if ctx.Err() == nil {
				signalAll(stopped, syscall.SIGSTOP)
				linux.PretendTimeHasPassed(s.Process, time.Hour, 0)
				timeIsUp(linux.ErrHeldUp)
			}
			time.Sleep(200 * time.Millisecond) // until the call has noticed
			return nil
		})
		signalAll(stopped, syscall.SIGCONT)
		runtimetest.RequireCode(t, apiv1.Error_unavailable, err)
		command.Cancel()
	}
}

func TestAProgramThatAsksToBeTracedIsNotExcused(t *testing.T) {
	needTracing(t)
	t.Parallel()
	spec := runtimetest.Command("python3", "-c", "import ctypes, os; ctypes.CDLL(None).ptrace(0, 0, 0, 0); os.kill(os.getpid(), 19)")
	spec.TimeoutS = 2
	result := enclose(t, linux.Config{}).Begin(spec).Wait()
	runtimetest.RequireEnding(t, result, apiv1.Reason_timeout, runtime.KilledExitCode)
	require.True(t, sandbox.Scorable(result.Usage))
}
