package linux_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A failure of the host must never read as the program's, and a program's must never read as the host's.

// A pidsLimit is a cgroup that has all the processes of one enclosure.
type pidsLimit struct {
	t   *testing.T
	dir string
}

// holderOf returns the first process of the enclosure in which `sleep mark` runs.
func holderOf(t *testing.T, mark string) int {
	holder := awaitSleepers(t, mark, 1)[0]
	for parent(holder) != os.Getpid() {
		holder = parent(holder)
	}
	return holder
}

// encloseWithPids returns an enclosure with a live sandbox, in a new pids cgroup.
func encloseWithPids(t *testing.T) (runtime.Runtime, *runtimetest.Harness, *runtimetest.Sandbox, pidsLimit) {
	needRoot(t)
	dir, err := os.MkdirTemp("/sys/fs/cgroup/pids", "swarmbox-test-")
	if err != nil {
		t.Skip("this needs the pids controller of cgroup v1")
	}
	t.Parallel()
	t.Cleanup(func() {
		require.Eventually(t, func() bool { return os.Remove(dir) == nil }, runtimetest.Patience, pollInterval)
	})
	r := open(t, linux.Config{Slots: 2})
	h, mark := runtimetest.Enclose(t, r, time.Hour), marker()
	s := h.Begin(runtimetest.Command("sleep", mark))
	for _, pid := range family(holderOf(t, mark)) {
		_ = os.WriteFile(dir+"/cgroup.procs", fmt.Append(nil, pid), 0) // a short-lived helper may have gone
	}
	return r, h, s, pidsLimit{t, dir}
}

func (l pidsLimit) set(limit any) {
	require.NoError(l.t, os.WriteFile(l.dir+"/pids.max", fmt.Append(nil, limit), 0))
}

func (l pidsLimit) leave(room int) {
	now, err := os.ReadFile(l.dir + "/pids.current")
	require.NoError(l.t, err)
	l.set(int(number(l.t, string(now))) + room)
}

func TestAStartThatTheHostFailsIsNotThePrograms(t *testing.T) {
	_, h, bystander, pids := encloseWithPids(t)
	pids.set(0)
	_, err := h.Try(runtimetest.Command("true"))
	require.Error(t, err)
	require.NotErrorIs(t, err, runtime.ErrProgramsFault)
	pids.set("max")
	bystander.Output("true")
}

func TestAStartThatTheRequestFailsIsThePrograms(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{})
	file := func(path, content string) *apiv1.File {
		return &apiv1.File{Path: path, Content: []byte(content), Executable: true}
	}
	for name, spec := range map[string]*sandbox.Spec{
		"no such command":  runtimetest.Command("absent"),
		"a file in a file": {Command: []string{"true"}, Files: []*apiv1.File{file("a", ""), file("a/b", "")}},
		"no room":          {Command: []string{"true"}, MemoryMib: 16, Files: []*apiv1.File{file("a", strings.Repeat("x", 9<<20))}},
	} {
		if s, err := h.Try(spec); err != nil {
			require.ErrorIs(t, err, runtime.ErrProgramsFault, name)
		} else { // its start was slow
			runtimetest.RequireEnding(t, s.Wait(), apiv1.Reason_failed_to_start, 127)
		}
	}
}

func TestACommandThatTheHostCannotStartHasNotRun(t *testing.T) {
	_, _, s, pids := encloseWithPids(t)
	for room := 0; ; room++ {
		pids.leave(room)
		req := shell("echo ran >> mark")
		req.Stdin = []byte("for a feeder")
		var exit *apiv1.ExecEvent_Exit
		err := s.Exec(t.Context(), req, func(event *apiv1.ExecEvent) error {
			exit = event.Exit
			return nil
		})
		pids.set("max")
		if err == nil {
			require.Equal(t, apiv1.Reason_completed, exit.Reason)
			break
		}
		runtimetest.RequireCode(t, apiv1.Error_refused, err)
	}
	require.Equal(t, "ran\n", s.Output("cat mark"))
}

func TestAFileCallThatTheHostFailsCanBeRetried(t *testing.T) {
	_, _, s, pids := encloseWithPids(t)
	for room := range 2 {
		pids.leave(room)
		err := s.WriteFile(t.Context(), &apiv1.File{Path: "f"})
		require.True(t, err == nil || apiv1.ErrorOf(err).Retryable, "%v", err)
	}
	pids.set("max")
	require.NoError(t, s.WriteFile(t.Context(), &apiv1.File{Path: "f"}))
}

func TestASandboxWhoseForkTheHostRefusesIsLost(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h, mark := enclose(t, linux.Config{Slots: 2}), marker()
	s := h.Begin(&sandbox.Spec{Command: []string{"sleep", mark}, MaxProcesses: 512})
	pids := pidsLimit{t, filepath.Dir(cgroupOf(awaitSleepers(t, mark, 1)[0], "pids"))} // above all of the worker's sandboxes
	defer pids.set("max")
	s.Output(`python3 -c '
import os
try:
    while True: os.posix_spawn("/bin/sleep", ["sleep", "1000"], {})
except BlockingIOError: pass'`) // its own limit loses nothing
	s.Kill()
	require.NotNil(t, s.Wait())

	s = h.Begin(&sandbox.Spec{Idle: true})
	req := shell("echo ready; read go; (true); exit 0")
	req.OpenStdin = true
	command, err := s.Process.Exec(t.Context(), req)
	require.NoError(t, err)
	pids.set(0)
	_, err = command.WriteStdin(t.Context(), nil, true)
	require.NoError(t, err)
	runtimetest.RequireCode(t, apiv1.Error_lost, command.Follow(func(*apiv1.ExecEvent) error { return nil }))
	require.Nil(t, s.Wait())
}

func TestAWriterThatTheHostKillsIsNotTheCallersFault(t *testing.T) {
	needRoot(t)
	t.Parallel()
	mark := marker()
	spec := runtimetest.Command("sleep", mark)
	spec.CpuMillis = 10 // which makes the write slow
	s := enclose(t, linux.Config{}).Begin(spec)
	program := awaitSleepers(t, mark, 1)[0]
	members := cgroupOf(program, "memory") + "/cgroup.procs"
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			pids, _ := os.ReadFile(members)
			for text := range strings.FieldsSeq(string(pids)) {
				if pid := int(number(t, text)); pid != program {
					_ = syscall.Kill(pid, syscall.SIGKILL)
				}
			}
		}
	}()
	var err error
	for err == nil {
		err = s.WriteFile(t.Context(), &apiv1.File{Path: "f", Content: make([]byte, 30<<20)})
	}
	runtimetest.RequireCode(t, apiv1.Error_unavailable, err)
}

func needTracing(t *testing.T) {
	needRoot(t)
	if unix.Access("/sys/kernel/btf/vmlinux", unix.R_OK) != nil {
		t.Skip("this needs a kernel that describes its types")
	}
}

func TestASandboxInWhichAProgramOfTheHostKillsIsLost(t *testing.T) {
	needTracing(t)
	t.Parallel()
	h := enclose(t, linux.Config{Slots: 2})
	bystander := h.Begin(&sandbox.Spec{Idle: true})
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGABRT, syscall.SIGUSR1, syscall.SIGSEGV, syscall.SIGALRM} {
		for _, script := range []string{"exec sleep %s", "sleep %s && echo pass || echo fail"} {
			mark := marker()
			s := h.Begin(runtimetest.Shell(fmt.Sprintf(script, mark)))
			signalAll(awaitSleepers(t, mark, 1), signal)
			require.Nil(t, s.Wait(), "%v: %s", signal, script)
		}
	}
	bystander.Output("true")
	h.Output(runtimetest.Command("true")) // in the same slot
}

// Workers that do not share /dev/shm, as in two containers, can hand out the same uids.
func TestAKillOfAStrangerWithTheSameUIDLosesNothing(t *testing.T) {
	needTracing(t)
	t.Parallel()
	s := enclose(t, linux.Config{}).Begin(&sandbox.Spec{Idle: true})
	var uid uint32
	_, err := fmt.Sscan(s.Output("id -u"), &uid)
	require.NoError(t, err)
	stranger := exec.Command("sleep", "1000")
	stranger.Dir = "/"
	stranger.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}, Cloneflags: syscall.CLONE_NEWPID}
	require.NoError(t, stranger.Start())
	require.NoError(t, stranger.Process.Kill())
	require.Error(t, stranger.Wait())
	s.Output("true")
}

func TestASandboxCannotImitateAKillFromTheHost(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{})
	for name, script := range map[string]string{
		"kill":               "os.kill(os.getpid(), 9)",
		"tgkill":             "signal.raise_signal(9)",
		"a limit on its CPU": "resource.setrlimit(resource.RLIMIT_CPU, (1, 1))\nwhile True: pass",
		"a timer":            "t = ctypes.c_void_p(); libc.timer_create(1, struct.pack('qii48x', 0, 9, 0), ctypes.byref(t)); libc.timer_settime(t, 0, struct.pack('4q', 0, 0, 0, 10**7), None)",
		"its parent's death": "\nif os.fork() == 0:\n  if os.fork() == 0: libc.prctl(1, 9); time.sleep(9)\n  time.sleep(0.2); os._exit(0)\nos.wait(); time.sleep(0.2); os.kill(os.getpid(), 9)",
	} {
		result := h.Run(runtimetest.Command("python3", "-c", "import ctypes, os, resource, signal, struct, time; libc = ctypes.CDLL(None)\n"+script+"\ntime.sleep(1000)"))
		require.NotNil(t, result, name)
		runtimetest.RequireEnding(t, result, apiv1.Reason_completed, runtime.KilledExitCode)
	}
}

// Both are EIO to the kernel, as a failing disk is.
func TestASandboxCannotImitateABadDisk(t *testing.T) {
	t.Parallel()
	s := liveSandbox(t)
	s.Output(`ln -s /proc/2/mem memory; echo > l; chmod +x l; python3 -c '
import re
program = open("/usr/bin/env", "rb").read()
loader = re.search(rb"/lib[^\0]*/ld-[^\0]*", program)[0]
open("short", "wb").write(program.replace(loader, b"./l".ljust(len(loader), b"\0")))'; chmod +x short`)
	runtimetest.RequireEnding(t, s.Do(&apiv1.ExecRequest{Command: []string{"./short"}}), apiv1.Reason_failed_to_start, 127)
	_, err := s.ReadFile(t.Context(), "memory")
	require.False(t, apiv1.ErrorOf(err).Retryable, "%v", err)
	s.Output("true")
}

// Opening a terminal that has not been unlocked gives EIO too.
func TestALinkToALockedTerminalIsNotABadDisk(t *testing.T) {
	t.Parallel()
	s := liveSandbox(t)
	req := shell("ln -s /dev/pts/1 locked; exec 3</dev/ptmx; echo held; sleep 1000")
	req.Terminal = &apiv1.Terminal{}
	s.Converse(req).Hear("held")
	_, err := s.ReadFile(t.Context(), "locked")
	runtimetest.RequireCode(t, apiv1.Error_bad_request, err)
	runtimetest.RequireCode(t, apiv1.Error_bad_request, s.WriteFile(t.Context(), &apiv1.File{Path: "locked"}))
}

func TestASandboxThatHoldsAllItsTerminalsIsBlamed(t *testing.T) {
	needRoot(t)
	t.Parallel()
	s := liveSandbox(t)
	req := &apiv1.ExecRequest{Terminal: &apiv1.Terminal{}, Command: []string{"python3", "-c", `
import os, time
for _ in range(31): os.close(os.openpty()[0])
print("held", flush=True), time.sleep(1000)`}}
	s.Converse(req).Hear("held")
	runtimetest.RequireEnding(t, s.Do(req), apiv1.Reason_failed_to_start, 127)
}

// The limit is put on the dock's cgroup, as on a pod's.
func TestASandboxInWhichTheHostKillsForMemoryIsLost(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h, mark := enclose(t, linux.Config{Slots: 1}), marker()
	first := h.Begin(runtimetest.Command("sleep", mark))
	slot := cgroupOf(awaitSleepers(t, mark, 1)[0], "memory")
	first.Kill()
	first.Wait()
	limit := func(bytes string) {
		v1, v2 := os.WriteFile(slot+"/../memory.limit_in_bytes", []byte(bytes), 0), os.WriteFile(slot+"/../memory.max", []byte(bytes), 0)
		require.True(t, v1 == nil || v2 == nil, "%v", v1)
	}
	limit("64M")
	defer limit("1000G")

	const hog = `python3 -c 'b"x" * (200 << 20)'`
	require.Nil(t, h.Run(runtimetest.Shell("exec "+hog)))
	require.Nil(t, h.Run(runtimetest.Shell(hog+" && echo pass || echo fail")), "whatever its exit code")
	s := h.Begin(&sandbox.Spec{Idle: true})
	runtimetest.RequireCode(t, apiv1.Error_lost, s.Exec(t.Context(), shell(hog), func(*apiv1.ExecEvent) error { return nil }))
	require.Nil(t, s.Wait())

	limit("1000G")
	own := runtimetest.Shell("for i in 1 2 3 4 5 6 7 8; do " + hog + " & done; wait; exit 1")
	own.MemoryMib = 64
	runtimetest.RequireEnding(t, h.Run(own), apiv1.Reason_out_of_memory, 1)
}

const aloneEnv = "SWARMBOX_TEST_ALONE"

// inOwnProcess runs the test again in a process of its own, and reports whether this is that one.
func inOwnProcess(t *testing.T) bool {
	if os.Getenv(aloneEnv) != "" {
		return true
	}
	t.Parallel()
	cmd := exec.Command("/proc/self/exe", "-test.run=^"+t.Name()+"$", "-sandboxes="+strconv.Itoa(*sandboxes))
	cmd.Env = append(os.Environ(), aloneEnv+"=1")
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return false
}

// leaveDescriptors lets this process open only so many more, until restore is called.
func leaveDescriptors(t *testing.T, count int) (restore func()) {
	var usual syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	limitNow := func() (limit int) {
		for left := count; ; limit++ {
			if _, err := unix.FcntlInt(uintptr(limit), unix.F_GETFD, 0); err != nil {
				left--
			}
			if left < 0 {
				return limit
			}
		}
	}
	limit := limitNow()
	for range 2 { // the worker holds some for a moment whenever it looks at its roots
		time.Sleep(pollInterval)
		limit = min(limit, limitNow())
	}
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: uint64(limit), Max: usual.Max}))
	return func() { _ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual) }
}

func TestAWorkerThatIsShortOfDescriptorsLives(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	h := enclose(t, linux.Config{Slots: 2})
	bystander := h.Begin(&sandbox.Spec{Idle: true})
	for left := range 10 {
		spec := runtimetest.Command("true")
		for host := range 16 {
			spec.AllowNetwork = append(spec.AllowNetwork, fmt.Sprintf("192.0.2.%d:80", 1+host))
		}
		restore := leaveDescriptors(t, left)
		s, err := h.Try(spec)
		restore()
		require.NotErrorIs(t, err, runtime.ErrProgramsFault)
		if err == nil {
			s.Wait()
		}
	}
	bystander.Output("true")
}

func TestAKillForMemoryIsCountedThoughTheWorkerIsShortOfDescriptors(t *testing.T) {
	needRoot(t)
	if !inOwnProcess(t) {
		return
	}
	h := enclose(t, linux.Config{Slots: 1})
	spec := runtimetest.Command("python3", "-c", "import time; time.sleep(0.2); b'x' * (100 << 20)")
	spec.MemoryMib = 32
	s := h.Begin(spec)
	restore := leaveDescriptors(t, 0)
	time.Sleep(2 * time.Second)
	restore()
	runtimetest.RequireEnding(t, s.Wait(), apiv1.Reason_out_of_memory, runtime.KilledExitCode)
	spec.Command = []string{"false"}
	runtimetest.RequireEnding(t, h.Run(spec), apiv1.Reason_completed, 1)
}

func TestAConnectionWaitsForTheWorkersDescriptors(t *testing.T) {
	if inOwnProcess(t) {
		connectWithoutDescriptors(t, true)
	}
}

func TestAConnectionWaitsToBeAccepted(t *testing.T) {
	if inOwnProcess(t) {
		connectWithoutDescriptors(t, false)
	}
}

// Only descriptor 0 is below the limit, so nothing that the worker closes meanwhile can end the shortage.
func connectWithoutDescriptors(t *testing.T, hasOneToAccept bool) {
	server, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer server.Close()
	spec := &sandbox.Spec{Idle: true, AllowNetwork: []string{server.Addr().String()}}
	s := enclose(t, linux.Config{}).Begin(spec)
	port := server.Addr().(*net.TCPAddr).Port
	req := &apiv1.ExecRequest{OpenStdin: true, Command: []string{"python3", "-c", fmt.Sprintf(`
import socket
print("ready", flush=True), input()
print(socket.create_connection(("127.0.0.1", %d)).recv(2))`, port)}}
	d := s.Converse(req)
	d.Hear("ready")
	var usual syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1, Max: usual.Max}))
	if hasOneToAccept {
		require.NoError(t, os.Stdin.Close())
	}
	d.Say("go\n")
	time.Sleep(2 * time.Second)
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual))
	require.NoError(t, server.(*net.TCPListener).SetDeadline(time.Now().Add(runtimetest.Patience/4)))
	conn, err := server.Accept()
	require.NoError(t, err)
	defer conn.Close()
	fmt.Fprint(conn, "hi")
	d.Hear("b'hi'")
	s.Kill()
	require.False(t, sandbox.Scorable(s.Wait().Usage), "the wait may have outlasted the program's patience")
}

func TestCallsLeaveDescriptorsForStarts(t *testing.T) {
	if !inOwnProcess(t) {
		return
	}
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 530, Max: 530}))
	h := enclose(t, linux.Config{Slots: 8})
	req := &apiv1.ExecRequest{Command: []string{"cat"}, OpenStdin: true}
	for range 3 {
		s := h.Begin(&sandbox.Spec{Idle: true})
		for range 100 {
			if command, err := s.Process.Exec(t.Context(), req); err == nil {
				runtimetest.Follow(t, command)
			} else {
				runtimetest.RequireCode(t, apiv1.Error_refused, err)
			}
		}
	}
	h.Output(runtimetest.Command("true"))
}
