package tracing

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// openAccount also returns how to start a process in it, as the first of a pid namespace.
func openAccount(t *testing.T) (*Account, *syscall.SysProcAttr) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	// These uids are below any worker's.
	sandboxes := Sandboxes{FirstUID: 1 << 29, FirstRangeUID: 1 << 31, UIDsPerRange: 1 << 16, HelperName: "helper"}
	tracer, err := Open(sandboxes, 1, t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { _ = tracer.Close() })
	var above unix.Stat_t
	require.NoError(t, unix.Stat("/proc/self/ns/pid", &above))
	key := Key{Number: sandboxes.FirstUID + uint32(os.Getpid()), Namespace: uint32(above.Ino)}
	account, err := tracer.OpenAccount(key, 1<<30)
	require.NoError(t, err)
	t.Cleanup(account.End)
	return account, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: key.Number}, Cloneflags: unix.CLONE_NEWPID}
}

func TestAFailureIsKnownByThePidInItsSandbox(t *testing.T) {
	account, sandboxed := openAccount(t)
	for _, program := range []string{"true", "false"} {
		cmd := exec.CommandContext(t.Context(), program)
		cmd.Dir, cmd.SysProcAttr = "/", sandboxed
		_ = cmd.Run()
		require.Equal(t, program == "false", account.HasFailed(1))
	}
}

func TestAStopIsTimedUntilEveryProcessGoesOn(t *testing.T) {
	account, sandboxed := openAccount(t)
	var pids [2]int
	for i := range pids {
		cmd := exec.CommandContext(t.Context(), "sleep", "1000")
		cmd.Dir, cmd.SysProcAttr = "/", sandboxed
		require.NoError(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() })
		pids[i] = cmd.Process.Pid
	}
	send := func(signal unix.Signal, pids ...int) {
		for _, pid := range pids {
			require.NoError(t, unix.Kill(pid, signal))
		}
	}

	const spell = 50 * time.Millisecond
	send(unix.SIGCONT, pids[0])
	require.Zero(t, account.HostFaults())
	send(unix.SIGSTOP, pids[0], pids[0], pids[1])
	send(unix.SIGCONT, pids[1], pids[1])
	time.Sleep(spell)
	require.GreaterOrEqual(t, account.HostFaults().LongestStop, spell, "one is still stopped")
	send(unix.SIGCONT, pids[0])
	over := account.HostFaults()
	require.GreaterOrEqual(t, over.LongestStop, spell)
	require.Equal(t, HostFaults{LongestStop: over.LongestStop, AllStops: over.LongestStop}, account.HostFaults())

	send(unix.SIGSTOP, pids[1])
	send(unix.SIGCONT, pids[1])
	again := account.HostFaults()
	require.Greater(t, again.AllStops, again.LongestStop)
	require.False(t, again.Signalled)
	send(unix.SIGWINCH, pids[0])
	require.True(t, account.HostFaults().Signalled)
}

func TestAHostsWorkersShareTheProgramsThatKeepAccounts(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	hostDir := t.TempDir()
	join := func() *Tracer {
		tracer, err := Open(Sandboxes{FirstUID: 1 << 30, FirstRangeUID: 1 << 31, UIDsPerRange: 1 << 16}, 1, hostDir)
		require.NoError(t, err)
		return tracer
	}
	first, second := join(), join()
	shared := idOf(first.host.accounts)
	require.NotZero(t, shared)
	require.NoError(t, first.Close())
	third := join()
	require.Equal(t, shared, idOf(third.host.accounts))
	links := 25 + int(min(oldFreezerHierarchy(), 1)) // one is only for cgroup v1
	if third.showsSteal {
		links++
	}
	require.Len(t, third.host.links, links)
	require.NoError(t, second.Close())
	require.NoError(t, third.Close())
	require.NoError(t, join().Close(), "once the last has gone")
}

func TestWorkersThatWaitForASlowOneShareOneSetToo(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	hostDir := t.TempDir()
	slow, err := openSharedIDs(hostDir)
	require.NoError(t, err)
	defer slow.Close()
	require.True(t, takeTurn(slow, 0))

	tracers := make([]*Tracer, 6)
	var opening errgroup.Group
	for i := range tracers {
		opening.Go(func() (err error) {
			tracers[i], err = Open(Sandboxes{FirstUID: 1 << 30, FirstRangeUID: 1 << 31, UIDsPerRange: 1 << 16}, 1, hostDir)
			return err
		})
	}
	require.NoError(t, opening.Wait())
	sets := map[uint32]bool{}
	for _, tracer := range tracers {
		sets[idOf(tracer.host.accounts)] = true
		require.NoError(t, tracer.Close())
	}
	require.Len(t, sets, 1)
}

// Callers close what they were given before they look at the error, and 0 would be some other file.
func TestAFailedCallGivesNoDescriptor(t *testing.T) {
	const noSuchType = 1 << 30
	descriptor, err := newMap(noSuchType, countBytes, 1, 0)
	require.Error(t, err)
	require.Equal(t, -1, descriptor)
}
