package linux_test

import (
	"fmt"
	"os"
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
	requireHoldIsSeen(t, func(pid int) {
		goruntime.LockOSThread()
		defer goruntime.UnlockOSThread()
		require.NoError(t, unix.PtraceSeize(pid))
		require.NoError(t, unix.PtraceInterrupt(pid))
		_, err := syscall.Wait4(pid, nil, unix.WALL, nil)
		require.NoError(t, err)
		time.Sleep(freeze)
		require.NoError(t, unix.PtraceDetach(pid))
	})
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
