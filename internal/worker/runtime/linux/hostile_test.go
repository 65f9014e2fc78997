package linux_test

import (
	"fmt"
	"os"
	"path/filepath"
	goruntime "runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// These payloads go for the helpers: their privileges, their deadlines and their reports.

// forever outlasts the tests' patience.
const forever = 1000

func awaitFile(t *testing.T, s *runtimetest.Sandbox, path string) {
	t.Helper()
	require.Eventually(t, func() bool {
		_, err := s.ReadFile(t.Context(), path)
		return err == nil
	}, runtimetest.Patience, pollInterval)
}

// parent returns the host's pid of a process's parent.
func parent(pid int) (ppid int) {
	_, rest, _ := strings.Cut(procFile(pid, "status"), "PPid:")
	_, _ = fmt.Sscan(rest, &ppid)
	return ppid
}

func TestNoHelperOpensAPathForThePayload(t *testing.T) {
	t.Parallel()
	spec := runtimetest.Command("sleep", "1000")
	spec.WritableRoot = true
	s := enclose(t, linux.Config{}).Begin(spec)
	s.Output("mv /dev /old && mkdir /dev && ln -s /proc/1/maps /dev/null")
	require.Empty(t, s.Output("cat"))

	spec = runtimetest.Shell("echo a > open; echo b > shut; chmod 0 shut")
	spec.OutputFiles = []string{"open", "shut"}
	require.Len(t, enclose(t, linux.Config{}).Run(spec).Files, 1, "output files are read with the sandbox's own rights")
}

func TestHelpersKeepNothingOfTheHostsOpen(t *testing.T) {
	needRoot(t) // to look
	t.Parallel()
	// Whatever started the worker may have left it a descriptor that exec does not close.
	inherited, err := unix.Open("/", unix.O_RDONLY, 0)
	require.NoError(t, err)
	defer unix.Close(inherited)
	h := enclose(t, linux.Config{})
	for _, writable := range []bool{false, true} {
		own, command := marker(), marker()
		spec := runtimetest.Command("sleep", own)
		spec.WritableRoot = writable
		s := h.Begin(spec)
		s.Output("sleep " + command + " &") // its visitor stays, to read its output
		for _, mark := range []string{own, command} {
			program := awaitSleepers(t, mark, 1)[0]
			ownProc, err := os.Stat(fmt.Sprint("/proc/", program, "/root/proc"))
			require.NoError(t, err)
			ownNetwork, _ := os.Readlink(fmt.Sprint("/proc/", program, "/ns/net"))
			fds, _ := filepath.Glob(fmt.Sprint("/proc/", parent(program), "/fd/*"))
			require.NotEmpty(t, fds)
			for _, fd := range fds {
				target, _ := os.Readlink(fd)
				if info, err := os.Stat(fd); err == nil && !os.SameFile(info, ownProc) && target != ownNetwork {
					require.Regexp(t, `^(pipe:|socket:|anon_inode:|/dev/null$)`, target)
				}
			}
		}
	}
}

func TestTheFilterIsAnAllowListWithinDockers(t *testing.T) {
	if goruntime.GOARCH != "amd64" {
		t.Skip("the program has the numbers of x86-64")
	}
	t.Parallel()
	enclose(t, linux.Config{}).Output(python("calls"))
}

func TestCannotUseUpOrChangeWhatTheKernelShares(t *testing.T) {
	t.Parallel()
	enclose(t, linux.Config{}).Output(python("shared"))
}

func TestHoldingItsOutputPutsOffNeitherTimeoutNorKill(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{})
	for range 3 { // the hold is a race, which it nearly always wins
		spec := python("hold", "/dev/stdout", forever)
		spec.TimeoutS = 2
		runtimetest.RequireEnding(t, h.Run(spec), apiv1.Reason_timeout, runtime.KilledExitCode)

		s := h.Begin(python("hold", "/dev/stdout", forever))
		awaitFile(t, s, "holding")
		require.Equal(t, "served\n", s.Output("echo served"))
		s.Kill()
		runtimetest.RequireEnding(t, s.Wait(), apiv1.Reason_killed, runtime.KilledExitCode)
	}
}

func TestHoldingACommandsOutputDoesNotPutOffItsTimeout(t *testing.T) {
	t.Parallel()
	s := liveSandbox(t)
	result := s.Do(&apiv1.ExecRequest{Command: python("hold", "/dev/stdout", forever).Command, TimeoutS: 2})
	runtimetest.RequireEnding(t, result, apiv1.Reason_timeout, runtime.KilledExitCode)

	// Here the holder is no descendant of the command, and so outlives it.
	s.Output("mkfifo pid")
	hold := python("hold", "", forever).Command
	runtimetest.RequireEnding(t, s.Do(&apiv1.ExecRequest{Command: []string{
		"sh", "-c", `(read pid < pid; exec python3 -c "$0" /proc/$pid/fd/1 1000) &`, hold[2],
	}}), apiv1.Reason_completed, 0)
	req := shell("echo $$ > pid; sleep 1000")
	req.TimeoutS = 3
	runtimetest.RequireEnding(t, s.Do(req), apiv1.Reason_timeout, runtime.KilledExitCode)
}

func TestHoldingACommandsOutputDoesNotPutOffItsSandboxsEnd(t *testing.T) {
	t.Parallel()
	s := liveSandbox(t)
	s.Output("mkfifo pid")
	holder := []string{"sh", "-c", `(read pid < pid; exec python3 -c "$0" /proc/$pid/fd/1 1000) &`, python("hold", "", forever).Command[2]}
	runtimetest.RequireEnding(t, s.Do(&apiv1.ExecRequest{Command: holder}), apiv1.Reason_completed, 0)
	d := s.Converse(shell("echo $$ > pid; sleep 1000"))
	awaitFile(t, s, "holding")
	s.Kill()
	runtimetest.RequireEnding(t, s.Wait(), apiv1.Reason_killed, runtime.KilledExitCode)
	d.RequireEnding(apiv1.Reason_killed, runtime.KilledExitCode)
}

func TestSignallingHelpersCannotSpoilACall(t *testing.T) {
	needRoot(t) // without it they are the sandbox's own user
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		s := enclose(t, linux.Config{}).Begin(python("snipe", int(signal)))
		awaitFile(t, s, "ready")
		// A long search for the program keeps a command between its change of user and its exec.
		slow := &apiv1.ExecRequest{Command: []string{"true"}, TimeoutS: 0.3, Env: map[string]string{"PATH": strings.Repeat("/no:", 10_000) + "/bin"}}
		for range 5 {
			file, err := s.ReadFile(t.Context(), "answer")
			require.NoError(t, err)
			require.Len(t, file.Content, 8<<20)
			require.NoError(t, s.WriteFile(t.Context(), &apiv1.File{Path: "copy", Content: file.Content}))
			require.Contains(t, []apiv1.Reason{apiv1.Reason_completed, apiv1.Reason_timeout}, s.Do(slow).Reason)
		}
		s.Kill()
	}
}

func TestAWriteThatFindsNoMemoryIsTheSandboxsFault(t *testing.T) {
	needRoot(t)
	t.Parallel()
	// Memory that belongs to no process leaves the writer the largest.
	spec := runtimetest.Shell(`python3 -c 'import os; fd = os.memfd_create("", 0); os.posix_fallocate(fd, 0, 48 << 20); open("full", "w"); os.execvp("sleep", ["sleep", "1000"])'`)
	spec.MemoryMib = 64
	s := enclose(t, linux.Config{}).Begin(spec)
	awaitFile(t, s, "full")
	runtimetest.RequireCode(t, apiv1.Error_bad_request, s.WriteFile(t.Context(), &apiv1.File{Path: "f", Content: make([]byte, 30<<20)}))
}

func TestASandboxWhoseInitTheHostKillsHasNoResult(t *testing.T) {
	t.Parallel()
	h, mark := enclose(t, linux.Config{Slots: 1}), marker()
	s := h.Begin(runtimetest.Command("sleep", mark))
	init := parent(awaitSleepers(t, mark, 1)[0])
	err := s.Exec(t.Context(), shell("echo; sleep 1000"), func(*apiv1.ExecEvent) error { return syscall.Kill(init, syscall.SIGKILL) })
	runtimetest.RequireCode(t, apiv1.Error_lost, err)
	require.Nil(t, s.Wait())
	require.Empty(t, sleepers(mark))
	require.NoError(t, h.Extend(time.Now().Add(time.Hour)))
	h.Output(runtimetest.Command("true"))
}

func TestAnInitSleepsWhileItsProgramIsSlowToDie(t *testing.T) {
	_, set := newFreezer(t)
	mark := marker()
	s := enclose(t, linux.Config{}).Begin(runtimetest.Command("sleep", mark))
	t.Cleanup(func() { set("freezer.state", "THAWED") })
	program := awaitSleepers(t, mark, 1)[0]
	wakes := func() (count int) {
		_, rest, _ := strings.Cut(procFile(parent(program), "status"), "\nvoluntary_ctxt_switches:")
		_, _ = fmt.Sscan(rest, &count)
		return count
	}
	set("cgroup.procs", program)
	set("freezer.state", "FROZEN")
	before := wakes()
	s.Kill()
	time.Sleep(2 * time.Second)
	require.Less(t, wakes()-before, 25)
	set("freezer.state", "THAWED")
	runtimetest.RequireEnding(t, s.Wait(), apiv1.Reason_killed, runtime.KilledExitCode)
}

func TestRunningFromPidToPidIsNoEscape(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{})
	for _, pids := range []int{5, 100, 1000} { // how far it has run when the program ends
		h.Output(runtimetest.Command("python3", "-c", fmt.Sprintf(`
import os
far, tell = os.pipe()
if os.fork(): os.read(far, 1), os._exit(0)
while True:
    if os.getpid() >= %d: os.write(tell, b".")
    if os.fork(): os._exit(0)
    os.setsid()`, pids)))
	}
}
