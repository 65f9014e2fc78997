package linux_test

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func statusField(pid int, name string) string {
	status, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/status"))
	if found := regexp.MustCompile(name + `:\s+(\S+)`).FindSubmatch(status); found != nil {
		return string(found[1])
	}
	return ""
}

func TestAPauseStopsTimeoutsAndKeepsCommands(t *testing.T) {
	const timeout = 4 * time.Second
	_, s, _ := beginFreezable(t)
	during := execute(t, s, "until [ -e end ]; do sleep 0.05; done")
	req := shell("sleep 1000")
	req.TimeoutS = timeout.Seconds()
	began := time.Now()
	timed, err := s.Process.Exec(t.Context(), req)
	require.NoError(t, err)
	require.NoError(t, s.Pause(t.Context()))
	pausedInTime := time.Since(began) < timeout
	time.Sleep(timeout)
	s.Resume()

	require.True(t, sandbox.Scorable(usageOf(t, execute(t, s, "touch end"))))
	spanning := usageOf(t, during)
	require.GreaterOrEqual(t, spanning.FrozenS, timeout.Seconds())
	require.False(t, spanning.Starved && spanning.StalledS < 0.25, "a pause is no stall")
	if usage := usageOf(t, timed); pausedInTime {
		require.GreaterOrEqual(t, time.Since(began), 2*timeout)
		require.GreaterOrEqual(t, usage.FrozenS, timeout.Seconds())
	}
	req.TimeoutS = 0.1
	runtimetest.RequireEnding(t, s.Do(req), apiv1.Reason_timeout, runtime.KilledExitCode)
}

func TestShortPausesAddUp(t *testing.T) {
	const pauses, each = 4, sandbox.MaxFrozen / 3
	_, s, _ := beginFreezable(t)
	during := execute(t, s, "until [ -e end ]; do sleep 0.05; done")
	for range pauses {
		require.NoError(t, s.Pause(t.Context()))
		time.Sleep(each)
		s.Resume()
	}
	require.True(t, sandbox.Scorable(usageOf(t, execute(t, s, "touch end"))))
	require.GreaterOrEqual(t, usageOf(t, during).FrozenS, (pauses * each).Seconds())
}

func TestAPauseStopsACommandThatHasOnlyJustBegun(t *testing.T) {
	needRoot(t)
	t.Parallel()
	s := enclose(t, linux.Config{Slots: 1}).Begin(&sandbox.Spec{Idle: true, Files: []*apiv1.File{{Path: "ticks"}}})
	ticks := func() int {
		file, err := s.ReadFile(t.Context(), "ticks")
		require.NoError(t, err)
		return len(file.Content)
	}
	for range 20 {
		command := execute(t, s, "while :; do echo >>ticks; done")
		require.NoError(t, s.Pause(t.Context()))
		before := ticks()
		time.Sleep(30 * time.Millisecond)
		require.Equal(t, before, ticks())
		command.Signal(sandbox.SIGKILL)
		require.NotZero(t, usageOf(t, command).FrozenS)
		s.Resume()
	}
}

func TestAFenceKillsAPausedSandbox(t *testing.T) {
	_, s, mark := beginFreezable(t)
	require.NoError(t, s.Pause(t.Context()))
	require.NoError(t, syscall.Kill(holderOf(t, mark), syscall.SIGKILL))
	require.Nil(t, s.Wait())
	require.Empty(t, sleepers(mark))
	s.Resume()
}

func TestAPauseThatCannotFinishIsUndoneAndASnapshotLeavesOneAsItIs(t *testing.T) {
	const freezeDisk, thawDisk = 0xc0045877, 0xc0045878 // FIFREEZE and FITHAW
	mark := marker()
	s := newDiskRig(t).begin("sleep " + mark + " & until [ -e /dev/shm/go ]; do sleep 0.05; done; echo >written; sleep 1000")
	writer := parent(awaitSleepers(t, mark, 1)[0])
	var disk int
	require.NoError(t, s.Pause(t.Context()))
	require.NoError(t, s.ReadFiles(t.Context(), func(_ context.Context, upper *os.File) (err error) {
		disk, err = unix.FcntlInt(upper.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		return err
	}))
	defer unix.Close(disk)
	runtimetest.RequireCode(t, apiv1.Error_refused, s.SetTimeout(time.Hour))
	s.Resume()

	require.NoError(t, unix.IoctlSetInt(disk, freezeDisk, 0))
	defer unix.IoctlSetInt(disk, thawDisk, 0)
	s.Output("echo >/dev/shm/go")
	require.Eventually(t, func() bool {
		stack, _ := os.ReadFile(fmt.Sprint("/proc/", writer, "/stack"))
		return regexp.MustCompile("want_write|start_write").Match(stack)
	}, runtimetest.Patience, pollInterval)
	require.ErrorContains(t, s.Pause(t.Context()), "would not stop")
	require.Equal(t, "it runs on\n", s.Output("echo it runs on"))

	require.NoError(t, unix.IoctlSetInt(disk, thawDisk, 0))
	s.Output("until [ -e written ]; do sleep 0.05; done")
	require.NoError(t, s.Pause(t.Context()))
}

// Few hosts of tests have swap. The guest of `make test-cgroup-v2` runs this with and without.
func TestAPausedSandboxGoesToSwapIfThereIsAny(t *testing.T) {
	const heldKiB = 64 << 10
	needRoot(t)
	t.Parallel()
	mark := marker()
	s := enclose(t, linux.Config{Slots: 1}).Begin(runtimetest.Command("python3", "-c", fmt.Sprintf(`
import os, subprocess, time
held = b"x" * (%d << 10)
subprocess.Popen(["sleep", "%s"])
while not os.path.exists("go"): time.sleep(0.05)
print(held.count(b"x") >> 10)`, heldKiB, mark)))
	holder := parent(awaitSleepers(t, mark, 1)[0])
	var host unix.Sysinfo_t
	require.NoError(t, unix.Sysinfo(&host))
	require.NoError(t, s.Pause(t.Context()))
	if host.Freeswap*uint64(host.Unit) > 2*heldKiB<<10 {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			swappedKiB, _ := strconv.Atoi(statusField(holder, "VmSwap"))
			assert.Greater(t, swappedKiB, heldKiB*3/4)
			assert.Less(t, linux.MemoryUsedBytes(s.Process), int64(heldKiB<<10/2))
		}, runtimetest.Patience, pollInterval)
	}
	s.Resume()
	require.GreaterOrEqual(t, linux.MemoryUsedBytes(s.Process), int64(heldKiB<<10), "it counts against its limit again, untouched")
	require.Equal(t, fmt.Sprintln(heldKiB), string(letGo(t, s).Stdout))
}

// beginBrokered returns a sandbox, and its program, which is waiting for its broker to splice what is written to "fifo".
func beginBrokered(t *testing.T) (_ *runtimetest.Sandbox, pid int) {
	mark := marker()
	s := enclose(t, linux.Config{Slots: 1}).Begin(runtimetest.Command("python3", "-c", `
import os, subprocess
os.mkfifo("fifo")
source, (out, into) = os.open("fifo", os.O_RDWR), os.pipe()
subprocess.Popen(["sleep", "`+mark+`"])
print(os.read(out, os.splice(source, into, 100)))`))
	pid = parent(awaitSleepers(t, mark, 1)[0])
	require.Eventually(t, func() bool {
		place, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/wchan"))
		return regexp.MustCompile("seccomp").Match(place)
	}, runtimetest.Patience, pollInterval)
	s.Output(`python3 -c 'import os; (a, b), (c, d) = os.pipe(), os.pipe(); os.write(b, b"x"); os.splice(a, d, 1)'`) // brokers have come by then
	return s, pid
}

// The kernel never calls such a sandbox frozen.
func TestAPauseKeepsACallThatWaitsForItsBroker(t *testing.T) {
	needRoot(t)
	t.Parallel()
	s, _ := beginBrokered(t)
	require.NoError(t, s.Pause(t.Context()))
	time.Sleep(freeze)
	s.Resume()
	_ = execute(t, s, "printf spliced >fifo").Follow(func(*apiv1.ExecEvent) error { return nil }) // the sandbox may end first
	result := s.Wait()
	require.Equal(t, "b'spliced'\n", string(result.Stdout)+string(result.Stderr))
	require.GreaterOrEqual(t, result.Usage.FrozenS, freeze.Seconds())
}

func TestAHostsFreezerIsSeenWhileACallWaitsForItsBroker(t *testing.T) {
	needTracing(t)
	t.Parallel()
	hold := newHostFreezer(t)
	s, pid := beginBrokered(t)
	hold(pid)
	require.True(t, sandbox.Scorable(usageOf(t, execute(t, s, "sleep 0.9"))), "it is over")
	s.Kill()
	require.GreaterOrEqual(t, s.Wait().Usage.FrozenS, freeze.Seconds())
}
