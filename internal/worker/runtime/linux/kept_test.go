package linux_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// initOf runs a sandbox of a run, and names its init. A namespace's number alone could be used again.
func initOf(h *runtimetest.Harness, run string) string {
	spec := runtimetest.Command("stat", "-L", "-c", "%i %z", "/proc", "/proc/self/ns/pid")
	spec.Run = run
	return strings.Join(strings.Fields(h.Output(spec))[:5], " ")
}

func TestAnInitStaysOnlyWithinARunAndNotForEver(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{Slots: 1})
	initOf(h, "a") // a run's first does not stay
	ofA := initOf(h, "a")
	require.NotEqual(t, ofA, initOf(h, "b"))
	uses := map[string]int{}
	for range 600 {
		uses[initOf(h, "a")]++
	}
	require.NotContains(t, uses, ofA)
	require.Less(t, len(uses), 300)
	for _, count := range uses {
		require.LessOrEqual(t, count, 256)
	}
}

func TestAnInitThatHasStayedShowsNothingOfItsLastSandbox(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{Slots: 1})
	look := func(args ...any) (init, seen string) {
		spec := python("traces", args...)
		spec.MemoryMib = 4096 // so that its cgroup is not replaced for what Python leaves in the kernel's caches
		init, seen, _ = strings.Cut(h.Output(spec), "\n")
		return init, seen
	}
	after := func(program string) (stayed bool, seen string) {
		before, _ := look()
		spec := runtimetest.Command("python3", "-c", "import ctypes, fcntl, os, socket, time; c = ctypes.CDLL(None); "+program)
		spec.MemoryMib, spec.OutputFiles = 8192, []string{"out"}
		h.Output(spec)
		init, _ := look()
		_, seen = look("deeply")
		return init == before, seen
	}
	_, want := after("pass")
	for program, stays := range map[string]bool{
		"print('x' * 99999, flush=True); time.sleep(0.1)":                             true,
		"open('out', 'w').write('x'); os.mkdir('/tmp/d'); os.mkfifo('/dev/shm/f')":    true,
		"os.symlink('x', '/tmp/l'); os.remove('/tmp/l')":                              true,
		"os.open('/dev/shm', os.O_TMPFILE | os.O_RDWR)":                               true,
		"os.open('/tmp', os.O_TMPFILE | os.O_ACCMODE)":                                true,
		"fcntl.fcntl(0, fcntl.F_SETFL, os.O_NONBLOCK); fcntl.flock(0, fcntl.LOCK_EX)": true,
		"os.chmod('.', 0)":                                                          true,
		"os.utime('.', (1, 2))":                                                     true,
		"c.setxattr(b'.', b'user.a', b'b', 1, 0)":                                   true,
		"fcntl.ioctl(os.open('.', 0), 0x40086602, b'\\x40\\0\\0\\0')":               true,
		"fcntl.flock(os.open('.', 0), fcntl.LOCK_EX); os.fork() or time.sleep(100)": true,
		// Landlock refuses to open a file that has been made.
		"c.syscall(446, c.syscall(444, b'\\6' + bytes(7), 8, 0), 0); c.open(b'/tmp', os.O_TMPFILE | os.O_RDWR, 0)": false,

		"c.shmctl(c.shmget(0, 4096, 0o1600), 0, None)":                                 false,
		"assert c.semget(1, 1, 0o1600) >= 0 and c.msgget(1, 0o1600) >= 0":              false,
		"assert c.mq_open(b'/q', os.O_CREAT, 0o600, None) >= 0":                        false,
		"s = socket.create_server(('', 80)); socket.create_connection(('127.1', 80))":  false,
		"os.sendfile(os.open('/dev/null', os.O_WRONLY), os.open('/bin/sh', 0), 0, 10)": false,
	} {
		stayed, seen := after(program)
		require.Equal(t, want, seen, program)
		require.Equal(t, stays, stayed, program)
	}
}

func TestAnInitDoesNotGrowWithItsSandboxes(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{Slots: 1})
	var peaksMiB []float64
	for range 100 {
		spec := runtimetest.Command(append([]string{"true"}, make([]string, 20_000)...)...)
		spec.MemoryMib = 8192
		peaksMiB = append(peaksMiB, h.Run(spec).Usage.PeakMemoryMib)
	}
	require.Less(t, slices.Min(peaksMiB[90:]), slices.Max(peaksMiB[:10])+1)
}

func TestCallsForTheLastSandboxDoNotReachTheNext(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{Slots: 1})
	h.Run(runtimetest.Command("true"))
	last := h.Begin(runtimetest.Command("true"))
	last.Wait()
	next := h.Begin(runtimetest.Command("sleep", "0.3"))
	last.Kill()
	require.Error(t, last.SetTimeout(time.Millisecond))
	runtimetest.RequireEnding(t, next.Wait(), apiv1.Reason_completed, 0)

	h.Output(runtimetest.Command("python3", "-c", "sum(range(10**7))"))
	visited := h.Begin(runtimetest.Command("sleep", "1000"))
	require.Positive(t, visited.Do(shell("python3 -c pass")).Usage.CpuS)
	visited.Kill()
	runtimetest.RequireEnding(t, visited.Wait(), apiv1.Reason_killed, 137)
}

func TestAnIdleInitIsDismissedAndItsDeathLosesNothing(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{Slots: 1})
	leaveInit := func() (pid int) {
		mark := marker()
		s := h.Begin(runtimetest.Command("sleep", mark))
		pid = parent(awaitSleepers(t, mark, 1)[0])
		require.NoError(t, s.SetTimeout(time.Millisecond))
		runtimetest.RequireEnding(t, s.Wait(), apiv1.Reason_timeout, 137)
		return pid
	}
	leaveInit() // a run's first does not stay
	require.NoError(t, unix.Kill(leaveInit(), unix.SIGKILL))
	idle := leaveInit()
	require.Eventually(t, func() bool {
		_, err := os.Stat(fmt.Sprint("/proc/", idle))
		return err != nil
	}, runtimetest.Patience, pollInterval)
}

func TestAVisitorStaysUnlessItsCommandLeavesSomething(t *testing.T) {
	needRoot(t)
	t.Parallel()
	s := liveSandbox(t)
	visitor := func() string {
		time.Sleep(pollInterval)
		return s.Output("echo $PPID")
	}
	stayed := func() (pid string) {
		require.Eventually(t, func() bool {
			pid = visitor()
			return visitor() == pid
		}, runtimetest.Patience, pollInterval)
		time.Sleep(pollInterval)
		return pid
	}
	stayed()
	large := s.Do(shell(`python3 -c "b'x' * (100 << 20); sum(range(10**7))"`))
	time.Sleep(pollInterval)
	small := s.Do(shell("true"))
	require.Less(t, small.Usage.PeakMemoryMib, large.Usage.PeakMemoryMib/4)
	require.Less(t, small.Usage.CpuS, large.Usage.CpuS/2)

	before := stayed()
	s.Output("(until [ -e go ]; do sleep 0.02; done; echo late; touch done) &")
	require.Empty(t, s.Output("touch go; until [ -e done ]; do sleep 0.02; done"))
	require.NotEqual(t, before, stayed())

	slow := shell("sleep 1000")
	slow.TimeoutS = 0.1
	runtimetest.RequireEnding(t, s.Do(slow), apiv1.Reason_timeout, 137)
}
