package linux_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestALeanInitServesEveryRunOfOneTenant(t *testing.T) {
	h := encloseLean(t, 1)
	initOf := func(run string) any {
		spec := runtimetest.Command("true")
		spec.Run, spec.MemoryMib = run, 4096 // so that its cgroup is not replaced for what it leaves in the kernel's caches
		init, _ := runUnderInit(t, h, spec)
		return init
	}
	first := initOf("ann~a")
	require.True(t, first == initOf("ann~b"))
	require.False(t, first == initOf("bob~a"))
}

func TestALeanInitThatHasStayedShowsNothingOfItsLastSandbox(t *testing.T) {
	h := encloseLean(t, 1)
	run := func(program string) (init any, output string) {
		spec := runtimetest.Command("python3", "-Sc", "import fcntl, os, struct, time\n"+program)
		spec.MemoryMib, spec.MaxResultBytes, spec.OutputFiles = 8192, 8<<20, []string{"out"}
		return runUnderInit(t, h, spec)
	}
	look := func() (init any, seen string) {
		var now unix.Timespec
		require.NoError(t, unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now)) // which files go by
		return run(fmt.Sprintf(`
print(os.getpid(), os.getcwd(), fcntl.fcntl(0, fcntl.F_GETFL))
for path in "/work", "/tmp", "/dev/shm":
    s, fd = os.stat(path), os.open(path, 0)
    fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
    is_new = all(%d <= t <= time.time_ns() for t in (s.st_atime_ns, s.st_mtime_ns, s.st_ctime_ns))
    print(oct(s.st_mode), s.st_nlink, s.st_size, is_new, os.listdir(fd), os.listxattr(fd), fcntl.ioctl(fd, 0x80086601, bytes(8)))`, now.Nano()))
	}
	_, want := look()
	require.NotContains(t, want, "False")
	const defaultACL = "struct.pack('<I' + 'HHi' * 3, 2, 1, 7, -1, 4, 0, -1, 32, 0, -1)"
	for program, stays := range map[string]bool{
		"print('x' * 99999, flush=True); time.sleep(0.1)":                               true,
		"open('out', 'w').write('x'); os.makedirs('/tmp/0/1'); os.mkfifo('/dev/shm/f')": true,
		"os.makedirs('a/b/c'); os.chmod('a', 0)":                                        true,
		"os.utime('.', (1, 2**33))":                                                     true,
		"fcntl.fcntl(0, fcntl.F_SETFL, os.O_NONBLOCK)":                                  true,
		"fcntl.flock(os.open('.', 0), fcntl.LOCK_EX)":                                   false, // which needs a broker
		"os.fork() or time.sleep(100)":                                                  true,
		"os.chmod('.', 0o2700)":                                                         false,
		"os.setxattr('.', 'system.posix_acl_default', " + defaultACL + ")":              false,
		"fcntl.ioctl(os.open('.', 0), 0x40086602, b'\\x40\\0\\0\\0')":                   false,
		"print('x' * 4_000_000)":                                                        false,
	} {
		before, _ := run(program)
		init, seen := look()
		require.Equal(t, want, seen, program)
		require.Equal(t, stays, init == before, program)
	}
}

func TestALeanSlotHasAnInitAheadWhoseDeathLosesNothing(t *testing.T) {
	h := encloseLean(t, 1)
	leaveInit := func() (pid int) {
		mark := marker()
		s := h.Begin(runtimetest.Command("sleep", mark))
		pid = parent(awaitSleepers(t, mark, 1)[0])
		require.NoError(t, s.SetTimeout(1))
		runtimetest.RequireEnding(t, s.Wait(), apiv1.Reason_timeout, 137)
		return pid
	}
	require.Eventually(t, func() bool { return linux.IdleInitsOf(h.Enclosure) == 1 }, runtimetest.Patience, pollInterval)
	require.NoError(t, unix.Kill(leaveInit(), unix.SIGKILL))
	leaveInit()
}

// A program that ends at once has its output sent from its pipes, and one that lingers from its init's memory.
func TestALeanSandboxsOutputIsWholeUpToItsLimit(t *testing.T) {
	h := encloseLean(t, 1)
	for _, linger := range []string{"pass", "time.sleep(0.05)"} {
		for _, size := range []int{0, 1, 30_000, 60_000} {
			for _, outputFiles := range [][]string{nil, {"absent"}} {
				spec := runtimetest.Command("python3", "-Sc", fmt.Sprintf(
					"import os, time; os.write(2, b'e' * 10); os.write(1, b'o' * %d); %s; os._exit(0)", size, linger))
				spec.MaxResultBytes, spec.OutputFiles = 50_000, outputFiles
				result := h.Run(spec)
				runtimetest.RequireEnding(t, result, apiv1.Reason_completed, 0)
				require.Equal(t, strings.Repeat("e", 10), string(result.Stderr))
				require.Equal(t, strings.Repeat("o", min(size, 49_990)), string(result.Stdout))
				require.Equal(t, size > 49_990, result.Truncated)
			}
		}
	}
}

// A worker does not wait long for an init that it has dismissed, and the slot's next has directories of the same name.
func TestALeanInitThatIsSlowToLeaveRemovesNothingOfTheNextSandboxs(t *testing.T) {
	h, mark := encloseLean(t, 1), marker()
	last := h.Begin(runtimetest.Command("sleep", mark))
	init := parent(awaitSleepers(t, mark, 1)[0])
	require.NoError(t, last.SetTimeout(1))
	last.Wait()
	require.NoError(t, unix.Kill(init, unix.SIGSTOP))
	next := h.Begin(&sandbox.Spec{Idle: true}) // which takes no init that has stayed
	require.NoError(t, unix.Kill(init, unix.SIGCONT))
	require.Eventually(t, func() bool { return unix.Kill(init, 0) != nil }, runtimetest.Patience, pollInterval)
	next.Output("touch /work/f /tmp/f /dev/shm/f")
}
