package linux_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/backend"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/gvisor"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

var underGVisor = flag.Bool("gvisor", false, "give every sandbox gVisor; tests that look at programs from the host then fail")

func findGVisor(t testing.TB) []backend.Kernel {
	needRoot(t)
	kernel, err := gvisor.Open("../../../../bin/" + gvisor.DirName)
	if errors.Is(err, os.ErrNotExist) {
		t.Skip("this needs make gvisor, which make test runs")
	}
	require.NoError(t, err)
	return []backend.Kernel{kernel}
}

// Its hundreds of boots take every CPU for a while, so no other test runs beside it.
func TestContractUnderGVisor(t *testing.T) {
	runtimetest.Contract(t, func(t *testing.T) runtime.Runtime { return open(t, linux.Config{Kernels: findGVisor(t)}) })
}

func TestContractOfProgramsUnderGVisor(t *testing.T) {
	t.Parallel()
	runtimetest.ContractOfPrograms(t, func(t *testing.T) runtime.Runtime { return open(t, linux.Config{Kernels: findGVisor(t)}) })
}

// These tests of the native backend hold as they are.
func TestOtherTestsUnderGVisor(t *testing.T) {
	findGVisor(t)
	t.Parallel()
	names := []string{
		"LiveStdin", "AWriteToACommandThatIsNotReadingSaysHowFarItGot", "AKillThatComesAsItsCommandEndsSparesTheNext", "FileNamesCannotEscape",
		"AWriteThatDoesNotFitLeavesWhatWasThere", "AWriteKeepsModesAndLinks", "ExecSettings", "LargeStreamsAndFiles", "FilesHaveTheSandboxsPermissions",
		"AnExitDoesNotWaitForAServerThatOnlyHoldsTheOutput", "AFullDiskLosesTheSandboxesThatWriteAndNoLaterOne", "WritableRoot",
	}
	output, err := exec.Command(os.Args[0], "-gvisor", "-test.v", "-test.run", "^Test("+strings.Join(names, "|")+")$").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, len(names), strings.Count(string(output), "\n--- PASS"), "%s", output)
}

// The second command only waits, and has the same verdict.
func TestAGuestThatRunsOutOfMemoryIsTheProgramsFault(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{Kernels: findGVisor(t)})
	for _, hog := range []string{"a = [b'x' * (1 << 20) for _ in range(999)]", "while os.write(os.pipe()[1], bytes(1 << 16)): pass"} {
		command := []string{"python3", "-Sc", "import os\n" + hog}
		runtimetest.RequireEnding(t, h.Run(&sandbox.Spec{Command: command, MemoryMib: 64}), apiv1.Reason_out_of_memory, runtime.KilledExitCode)

		s := h.Begin(&sandbox.Spec{Idle: true, MemoryMib: 64, OutputFiles: []string{"early"}})
		bystander := s.Converse(runtimetest.Bash("echo kept >early; echo ready; exec sleep 1000"))
		bystander.Hear("ready")
		runtimetest.RequireEnding(t, s.Do(&apiv1.ExecRequest{Command: command}), apiv1.Reason_out_of_memory, runtime.KilledExitCode)
		s.Kill()
		result := s.Wait()
		require.Equal(t, "kept\n", string(result.Files[0].Content))
		bystander.RequireEnding(result.Reason, runtime.KilledExitCode)
	}
}

// The command's many mappings make its exit slow, and its daemon is not an orphan until that is over.
func TestAGuestsCommandThatIsSlowToDieLeavesNoDescendant(t *testing.T) {
	t.Parallel()
	s := enclose(t, linux.Config{Kernels: findGVisor(t)}).Begin(&sandbox.Spec{Idle: true, MemoryMib: 512})
	d := s.Converse(&apiv1.ExecRequest{KillScope: apiv1.ExecRequest_descendants, Command: []string{"python3", "-uSc", `import mmap, subprocess, time
print(subprocess.Popen(["sleep", "1000"], start_new_session=True).pid, file=open("daemon", "w"))
held = [mmap.mmap(-1, 4096) for _ in range(20000)]
print("ready")
time.sleep(1000)`}})
	d.Hear("ready")
	d.Cancel()
	d.RequireEnding(apiv1.Reason_killed, runtime.KilledExitCode)
	require.Equal(t, "dead\n", s.Output("for i in $(seq 300); do grep -qs 'State:.[^Z]' /proc/$(cat daemon)/status || exec echo dead; sleep 0.1; done; echo alive"))
}

func TestAGuestThatDiesOfAnythingElseIsLost(t *testing.T) {
	t.Parallel()
	for _, killer := range []string{"sh", unseenShell(t)} {
		h, mark := enclose(t, linux.Config{Kernels: findGVisor(t)}), 1000+rand.Uint32N(1<<20)
		s := h.Begin(&sandbox.Spec{Idle: true, MemoryMib: mark})
		command, err := s.Process.Exec(t.Context(), runtimetest.Bash("sleep 1000"))
		require.NoError(t, err)
		require.NoError(t, exec.Command(killer, "-c", "kill -9 "+sentryWith(t, mark)).Run())
		runtimetest.RequireCode(t, apiv1.Error_lost, command.Follow(func(*apiv1.ExecEvent) error { return nil }))
		require.Nil(t, s.Wait())
	}
}

// A crashable kernel panics at SIGUSR2, as it would at a bug.
type crashable struct{ backend.Kernel }

func (k crashable) Launch(spec *sandbox.Spec) backend.Launch {
	launch := k.Kernel.Launch(spec)
	launch.Command = slices.Insert(launch.Command, 1, fmt.Sprint("--panic-signal=", int(unix.SIGUSR2)))
	return launch
}

func TestACrashOfAGuestIsItsProgramsUnlessItsHostHadAHand(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{Kernels: []backend.Kernel{crashable{findGVisor(t)[0]}}})
	crash := func(killer string, spec *sandbox.Spec) *apiv1.Result {
		spec.MemoryMib = 1000 + rand.Uint32N(1<<20)
		s := h.Begin(spec)
		s.Output("true")
		require.NoError(t, exec.Command(killer, "-c", "kill -USR2 "+sentryWith(t, spec.MemoryMib)).Run())
		return s.Wait()
	}
	require.Nil(t, crash("sh", runtimetest.Command("sleep", "1000")))
	for _, spec := range []*sandbox.Spec{runtimetest.Command("sleep", "1000"), {Idle: true}} {
		var result *apiv1.Result // which is nil if a busy host has starved it
		for giveUpAt := time.Now().Add(10 * runtimetest.Patience); result == nil && time.Now().Before(giveUpAt); {
			result = crash(unseenShell(t), spec)
		}
		runtimetest.RequireEnding(t, result, apiv1.Reason_out_of_memory, runtime.KilledExitCode)
	}
}

// unseenShell returns one that the tracer takes for a helper, so its signals have no cause that the worker can see.
func unseenShell(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "swarmbox-helper")
	require.NoError(t, exec.Command("cp", "/bin/sh", path).Run())
	return path
}

func TestAStopOfAGuestByItsHostIsSeen(t *testing.T) {
	t.Parallel()
	h, mark := enclose(t, linux.Config{Kernels: findGVisor(t)}), 1000+rand.Uint32N(1<<20)
	s := h.Begin(&sandbox.Spec{Command: []string{"sh", "-c", "until [ -e go ]; do sleep 0.1; done"}, MemoryMib: mark})
	require.NoError(t, exec.Command("sh", "-c", "kill -STOP $0; sleep 0.3; kill -CONT $0", sentryWith(t, mark)).Run())
	require.NoError(t, s.WriteFile(t.Context(), &apiv1.File{Path: "go"}))
	require.Equal(t, sandbox.Frozen, s.Wait().Unscorable, "though it succeeded, since its timers cannot be seen")
}

// sentryWith returns the pid of the kernel of the one guest that has so much memory.
func sentryWith(t *testing.T, memoryMiB uint32) string {
	pid, err := exec.Command("pgrep", "--oldest", "-f", fmt.Sprintf("^runsc-sandbox .*--total-memory=%d( |$)", int64(memoryMiB)<<20)).Output()
	require.NoError(t, err)
	return strings.TrimSpace(string(pid))
}

func TestAGuestHasItsOwnSizeAndLimitOfProcesses(t *testing.T) {
	t.Parallel()
	spec := runtimetest.Command("python3", "-Sc", `
import os, time
print(os.cpu_count(), os.sysconf("SC_PHYS_PAGES") >> 8, "gVisor" in os.popen("dmesg").read(), end=" ", flush=True)
try:
    for count in range(1, 99):
        os.fork() or time.sleep(1000)
except BlockingIOError:
    print(count)`)
	spec.CpuMillis, spec.MemoryMib, spec.MaxProcesses = 2500, 300, 12
	require.Equal(t, "3 300 True 12\n", enclose(t, linux.Config{Kernels: findGVisor(t)}).Output(spec))
}

func TestAProgramThatHoldsAllItsGuestsDescriptorsIsBlamed(t *testing.T) {
	t.Parallel()
	kernels := findGVisor(t)
	var limit unix.Rlimit
	if require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)); limit.Max > 2000 { // a guest may have as many as its worker
		output, err := exec.Command("prlimit", "--nofile=2000", os.Args[0], "-test.run", t.Name()).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	s := enclose(t, linux.Config{Kernels: kernels}).Begin(&sandbox.Spec{Idle: true})
	req := runtimetest.Bash(`exec python3 -Suc '
import socket, sys
held = []
try:
    while True: held.append(socket.socket())
except OSError: print("full"), sys.stdin.readline(), held.clear()'`)
	req.OpenStdin = true
	holder := s.Converse(req)
	holder.Hear("full")
	result := s.Do(runtimetest.Bash("true"))
	runtimetest.RequireEnding(t, result, apiv1.Reason_failed_to_start, 127)
	require.Contains(t, string(result.Stderr), "too many open files")
	runtimetest.RequireCode(t, apiv1.Error_bad_request, s.WriteFile(t.Context(), &apiv1.File{Path: "f"}))
	holder.Say("\n")
	holder.RequireEnding(apiv1.Reason_completed, 0)
	s.Output("true")
}

func TestAChangeToAGuestsRootThatItMeetsLosesIt(t *testing.T) {
	t.Parallel()
	for _, writable := range []bool{false, true} {
		dir := tinyRoot(t)
		h := enclose(t, linux.Config{Kernels: findGVisor(t), Roots: map[string]string{"tiny": dir}})
		const wait = "touch ready; until [ -e go ]; do sleep 0.05; done; cat "
		reader, bystander := h.Begin(inRoot("tiny", writable, wait+"/etc/deep/file")), h.Begin(inRoot("tiny", writable, wait+"/top"))
		awaitFile(t, reader, "ready")
		time.Sleep(30 * time.Millisecond) // files' times move in ticks of up to 10 ms
		require.NoError(t, os.WriteFile(dir+"/etc/deep/file", []byte("new\n"), 0o644))
		for _, s := range []*runtimetest.Sandbox{reader, bystander} {
			_ = s.WriteFile(t.Context(), &apiv1.File{Path: "go"}) // it may end before the answer
		}
		require.Nil(t, reader.Wait(), "it has a result")
		runtimetest.RequireEnding(t, bystander.Wait(), apiv1.Reason_completed, 0)
	}
}

// Each hole splits one of the host's mappings, and gVisor does not survive the refusal of the last.
func TestAProgramThatUsesUpItsGuestsMappingsIsBlamed(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{Kernels: findGVisor(t)})
	most, err := os.ReadFile("/proc/sys/vm/max_map_count")
	require.NoError(t, err)
	if number(t, string(most)) > 1<<16 {
		t.Skip("this host allows too many")
	}
	spec := runtimetest.Command("python3", "-Sc", `
import ctypes, mmap, os
file = os.open("sparse", os.O_RDWR | os.O_CREAT)
os.ftruncate(file, 1 << 30)
whole = mmap.mmap(file, 0)
whole[0] = 1
start, unmap = ctypes.addressof(ctypes.c_char.from_buffer(whole)), ctypes.CDLL(None).munmap
for page in range(1, 1 << 18, 2):
    unmap(ctypes.c_void_p(start + (page << 12)), 4096)`)
	s := h.Begin(spec)
	<-s.Gone() // it makes 65,000 slow calls, which could outlast any patience on a busy host
	runtimetest.RequireEnding(t, s.Wait(), apiv1.Reason_out_of_memory, runtime.KilledExitCode)
}
