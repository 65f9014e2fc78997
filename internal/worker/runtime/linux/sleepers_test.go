package linux_test

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A napper is a sandbox that is parked, and goes on to a script when its FIFO is opened. No call of the worker's wakes it.
type napper struct {
	*runtimetest.Sandbox
	fifo string
}

func nap(t *testing.T, begin func(script string) *runtimetest.Sandbox, then string) napper {
	mark := marker()
	s := begin(fmt.Sprintf("mkfifo go; sleep %s & : <go; %s", mark, then))
	n := napper{s, fmt.Sprint("/proc/", awaitSleepers(t, mark, 1)[0], "/cwd/go")}
	require.Eventually(t, n.isParked, runtimetest.Patience, pollInterval)
	return n
}

func (n napper) isParked() bool { return linux.IsParked(n.Process) }

func (n napper) wake(t *testing.T) { require.NoError(t, os.WriteFile(n.fifo, nil, 0)) }

func (c crowdedCPU) startPatiently(script string) *runtimetest.Sandbox {
	spec := runtimetest.Shell(script)
	spec.CpuRequestMillis = 100
	return c.Begin(spec)
}

func TestASleeperThatWakesOnABusyCPUIsStarved(t *testing.T) {
	needTracing(t)
	t.Parallel()
	for _, config := range []linux.Config{{}, {Lean: true}} {
		c := crowd(t, config)
		n := nap(t, c.startPatiently, c.pinned+"timeout 2 sh -c 'while :; do :; done'")
		n.wake(t)
		require.Equal(t, sandbox.Starved, n.Wait().GetUnscorable())
	}
}

func TestAnOldSleeperIsStarvedThoughItFirstRunsWell(t *testing.T) {
	needTracing(t)
	t.Parallel()
	c := crowd(t, linux.Config{Lean: true})
	n := nap(t, c.startPatiently, "for _ in $(seq 20); do sleep 0.05; done; "+c.pinned+"timeout 3 sh -c 'while :; do :; done'")
	linux.PretendItHasSlept(n.Process, time.Hour)
	n.wake(t)
	require.Equal(t, sandbox.Starved, n.Wait().GetUnscorable())
}

func TestASleeperGetsItsTimeoutAndNoStall(t *testing.T) {
	needTracing(t)
	t.Parallel()
	n := nap(t, crowd(t, linux.Config{Lean: true}).startPatiently, "")
	require.NoError(t, n.SetTimeout(4*time.Second))
	result := n.Wait()
	runtimetest.RequireEnding(t, result, apiv1.Reason_timeout, 137)
	require.Less(t, result.Usage.StalledS, 3.0, "only its start can have had any")
}

func TestASleeperThatWakesUnseenAndIsStarvedIsNotScored(t *testing.T) {
	needTracing(t)
	if !inOwnProcess(t) {
		return
	}
	c := crowd(t, linux.Config{Lean: true})
	impatient := c.pinned + "sh -c 'while :; do :; done' & sleep 2; exit 1"
	unreported, whilePaused := nap(t, c.startPatiently, impatient), nap(t, c.startPatiently, impatient)
	linux.MissNextWakeup(unreported.Process)
	unreported.wake(t)
	require.Equal(t, sandbox.Starved, unreported.Wait().Unscorable)

	pause := fmt.Sprintf("kill -STOP %d; : >%s; while [ -e %[2]s ]; do sleep 0.1; done; kill -CONT %[1]d", os.Getpid(), whilePaused.fifo)
	require.NoError(t, exec.Command("sh", "-c", pause).Run())
	require.Equal(t, sandbox.Starved, whilePaused.Wait().Unscorable)
}

func TestASleeperThatCallsItsBrokerDuringAPauseOfTheWorkerWasFrozen(t *testing.T) {
	needTracing(t)
	if !inOwnProcess(t) {
		return
	}
	h := enclose(t, linux.Config{Lean: true})
	n := nap(t, func(script string) *runtimetest.Sandbox { return h.Begin(runtimetest.Shell(script)) }, "flock /usr true")
	require.NoError(t, exec.Command("sh", "-c", fmt.Sprintf("kill -STOP %d; : >%s; sleep 2; kill -CONT %[1]d", os.Getpid(), n.fifo)).Run())
	require.Greater(t, n.Wait().Usage.FrozenS, 1.0)
}

func TestASandboxThatWaitsForItsDiskIsNotParked(t *testing.T) {
	needTracing(t)
	r := newDiskRig(t)
	n := nap(t, r.begin, "dd if=/dev/zero of=log bs=1M count=1 oflag=direct; sleep 1000")
	const freeze, thaw = 0xc0045877, 0xc0045878 // FIFREEZE and FITHAW
	require.NoError(t, unix.IoctlSetInt(int(r.disk.Fd()), freeze, 0))
	func() {
		defer func() { require.NoError(t, unix.IoctlSetInt(int(r.disk.Fd()), thaw, 0)) }()
		n.wake(t)
		require.Eventually(t, func() bool { return !n.isParked() }, runtimetest.Patience, pollInterval)
		require.Never(t, n.isParked, 3*time.Second, pollInterval)
	}()
	require.Eventually(t, n.isParked, runtimetest.Patience, pollInterval)
}
