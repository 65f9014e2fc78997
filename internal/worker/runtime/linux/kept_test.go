package linux_test

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// runUnderInit returns a sandbox's init and its output.
func runUnderInit(t *testing.T, h *runtimetest.Harness, spec *sandbox.Spec) (init any, output string) {
	s := h.Begin(spec)
	result := s.Wait()
	runtimetest.RequireEnding(t, result, apiv1.Reason_completed, 0)
	return linux.InitOf(s.Process), string(result.Stdout)
}

func TestAnInitStaysOnlyWithinARunAndNotForEver(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{Slots: 1})
	initOf := func(run string) any {
		spec := runtimetest.Command("true")
		spec.Run = run
		init, _ := runUnderInit(t, h, spec)
		return init
	}
	initOf("a") // a run's first does not stay
	ofA := initOf("a")
	require.False(t, ofA == initOf("b"))
	uses := map[any]int{}
	for range 600 {
		uses[initOf("a")]++
	}
	require.Zero(t, uses[ofA])
	require.Less(t, len(uses), 300)
	for _, count := range uses {
		require.LessOrEqual(t, count, 256)
	}
}

func TestAnInitThatHasStayedShowsNothingOfItsLastSandbox(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{Slots: 1})
	look := func(args ...any) (init any, seen string) {
		var now unix.Timespec
		require.NoError(t, unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now)) // which files go by
		spec := python("traces", append([]any{now.Nano()}, args...)...)
		spec.MemoryMib = 4096 // so that its cgroup is not replaced for what Python leaves in the kernel's caches
		return runUnderInit(t, h, spec)
	}
	h.Run(runtimetest.Command("true")) // a run's first init does not stay
	after := func(program string) (stayed bool, seen string) {
		before, _ := look()
		spec := runtimetest.Command("python3", "-c", "import ctypes, fcntl, os, socket, time; c = ctypes.CDLL(None); "+program)
		spec.MemoryMib, spec.MaxResultBytes, spec.OutputFiles = 8192, 8<<20, []string{"out"}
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
		"c.syscall(446, c.syscall(444, b'\\6' + bytes(7), 8, 0), 0); c.open(b'/tmp', os.O_TMPFILE | os.O_RDWR, 0)": true,

		"print('x' * 4_000_000)":                                                       false,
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

func TestAProgramsPeakOfMemoryShowsNothingOfTheLastSandbox(t *testing.T) {
	needRoot(t)
	t.Parallel()
	r := open(t, linux.Config{Slots: 1, Roots: map[string]string{"static": rootWithProgram(t, "peak")}})
	h := runtimetest.Enclose(t, r, time.Hour)
	peakOf := func(size int) (init any, kib int) {
		spec := runtimetest.Command("/peak", fmt.Sprint(4*size), strings.Repeat("x", size))
		spec.Root, spec.MemoryMib = "static", 4096
		init, output := runUnderInit(t, h, spec)
		kib, err := strconv.Atoi(strings.TrimSpace(output))
		require.NoError(t, err)
		return init, kib
	}
	noiseKiB := 0.0
	if isV2 := len(linux.CgroupsOf(r)) == 1; isV2 { // where a program is forked, and so has its own peak
		noiseKiB = 256
	}
	first := map[any]int{}
	for i := range 30 {
		peakOf(i * 4000)
		init, peak := peakOf(0)
		first[init] = cmp.Or(first[init], peak)
		require.InDelta(t, first[init], peak, noiseKiB)
	}
	require.Less(t, len(first), 30)
}

// A frozen cgroup stands in for the host's lock on cgroups, since either blocks whoever joins.
func TestAStartUnderAKeptInitJoinsNoCgroup(t *testing.T) {
	freezer, set := newFreezer(t)
	h := enclose(t, linux.Config{Slots: 1})
	t.Cleanup(func() { set("freezer.state", "THAWED") })
	h.Run(runtimetest.Command("true")) // a run's first init does not stay
	last := h.Begin(runtimetest.Command("sleep", "1000"))
	set("freezer.state", "FROZEN")
	tasks, err := os.OpenFile(freezer+"/tasks", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer tasks.Close()
	require.NoError(t, linux.DivertEntrance(last.Process, tasks))
	require.NoError(t, last.SetTimeout(time.Millisecond))
	last.Wait()
	require.Equal(t, "2\n", h.Output(runtimetest.Command("grep", "-x", "2", "/sys/fs/cgroup/memory/tasks")))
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

func TestACommandThatIsStoppedInItsVisitorsMemoryStillTimesOut(t *testing.T) {
	needRoot(t)
	t.Parallel()
	s := enclose(t, linux.Config{Slots: 1}).Begin(python("snipe", int(unix.SIGSTOP), "go"))
	s.Output("true") // whose visitor stays
	require.NoError(t, s.WriteFile(t.Context(), &apiv1.File{Path: "go"}))
	awaitFile(t, s, "ready")
	// A long search for the program keeps a command between its change of user and its exec.
	slow := &apiv1.ExecRequest{Command: []string{"true"}, TimeoutS: 0.3, Env: map[string]string{"PATH": strings.Repeat("/no:", 15_000) + "/bin"}}
	reason := apiv1.Reason_completed
	for reason == apiv1.Reason_completed { // it was missed
		reason = s.Do(slow).Reason
	}
	require.Equal(t, apiv1.Reason_timeout, reason)
}
