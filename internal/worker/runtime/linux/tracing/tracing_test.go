package tracing

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAKillByTheHostIsSeenOnAKernelThatDoesNotDescribeItsTypes(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	// These uids are below any worker's.
	sandboxes := Sandboxes{FirstUID: 1 << 29, FirstRangeUID: 1 << 31, UIDsPerRange: 1 << 16, HelperName: "helper"}
	uid := sandboxes.FirstUID + uint32(os.Getpid())
	tracer, err := open(t.TempDir()+"/absent", sandboxes, 1, t.TempDir())
	require.NotNil(t, tracer, "%v", err)
	defer tracer.Close()
	watch, err := tracer.Watch(Key{Number: uid, Namespace: 1})
	require.NoError(t, err)
	defer watch.End()
	start := func(script string) *exec.Cmd {
		cmd := exec.Command("sh", "-c", script)
		cmd.Dir, cmd.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid}}
		require.NoError(t, cmd.Start())
		return cmd
	}

	require.ErrorContains(t, start("kill -9 $$").Wait(), "killed")
	require.False(t, watch.Failed(), "it killed itself")

	// A process that has exited can still be killed, and the kernel soon gives its address to another.
	for range 100 {
		dead := exec.Command("true")
		require.NoError(t, dead.Start())
		for unix.Waitid(unix.P_PID, dead.Process.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR {
		}
		require.NoError(t, syscall.Kill(dead.Process.Pid, syscall.SIGKILL))
		require.NoError(t, dead.Wait())
		require.NoError(t, start("").Wait())
	}
	require.False(t, watch.Failed(), "those were not a sandbox's")

	sleeper := start("exec sleep 1000")
	require.NoError(t, syscall.Kill(sleeper.Process.Pid, syscall.SIGKILL))
	require.ErrorContains(t, sleeper.Wait(), "killed")
	require.True(t, watch.Failed())
}

func TestAHostsWorkersShareTheProgramsThatLimitMemory(t *testing.T) {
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
	shared := idOf(first.memory.accounts)
	require.NotZero(t, shared)
	require.NoError(t, first.Close())
	third := join()
	require.Equal(t, shared, idOf(third.memory.accounts))
	require.Len(t, third.memory.links, 4)
	require.NoError(t, second.Close())
	require.NoError(t, third.Close())
	require.NoError(t, join().Close(), "once the last has gone")
}

// Callers close what they were given before they look at the error, and 0 would be some other file.
func TestAFailedCallGivesNoDescriptor(t *testing.T) {
	const noSuchType = 1 << 30
	descriptor, err := newMap(noSuchType, countBytes, 1, 0)
	require.Error(t, err)
	require.Equal(t, -1, descriptor)
}
