package linux_test

import (
	"cmp"
	"embed"
	"encoding/json"
	"fmt"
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
)

func TestMain(m *testing.M) {
	if dir := os.Getenv(workerDirEnv); dir != "" {
		actAsWorker(dir)
	}
	os.Exit(m.Run())
}

func TestContract(t *testing.T) {
	t.Parallel()
	runtimetest.Contract(t, func(t *testing.T) runtime.Runtime { return open(t, linux.Config{}) })
}

func TestContractOfPrograms(t *testing.T) {
	needRoot(t)
	t.Parallel()
	runtimetest.ContractOfPrograms(t, func(t *testing.T) runtime.Runtime { return open(t, linux.Config{}) })
}

// TestWithoutRoot runs this package's tests again as nobody.
func TestWithoutRoot(t *testing.T) {
	needRoot(t)
	t.Parallel()
	dir := readableDir(t)
	self, err := os.Executable()
	require.NoError(t, err)
	require.NoError(t, exec.Command("cp", self, dir+"/test").Run())
	cmd := exec.Command(dir+"/test", "-test.v", "-sandboxes=1000")
	cmd.Dir, cmd.Env = dir, []string{"PATH=/usr/bin:/bin"}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS: TestCannotGainPrivileges")
	require.Contains(t, string(output), "--- PASS: TestRunsWithoutLimitsOnlyIfAllowed")
}

func TestSaysWhatIsNotEnforced(t *testing.T) {
	t.Parallel()
	said := strings.Join(linux.Unenforced(), "\n")
	require.Equal(t, os.Geteuid() == 0, said == "")
	hog := runtimetest.Command("python3", "-c", "b'x' * (64 << 20)")
	hog.MemoryMib = 32
	unlimited := enclose(t, linux.Config{}).Run(hog).ExitCode == 0
	require.Equal(t, unlimited, strings.Contains(said, "memory limits"))
}

func TestRunsWithoutLimitsOnlyIfAllowed(t *testing.T) {
	if !linux.NeedsAllowNoLimits() {
		t.Skip("this needs a user who cannot make cgroups")
	}
	_, err := linux.Open(linux.Config{Dir: t.TempDir(), Slots: 1, AllowUntraced: true})
	require.ErrorContains(t, err, "--allow-no-limits")
}

func TestSaysThatTheLastRunIsStillDying(t *testing.T) {
	t.Parallel()
	config := linux.Config{Dir: t.TempDir(), Slots: 1}
	open(t, config)
	_, err := linux.Open(config)
	require.ErrorIs(t, err, runtime.ErrStillDying)
}

const pollInterval = 20 * time.Millisecond

func needRoot(t testing.TB) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
}

func open(t testing.TB, config linux.Config) runtime.Runtime {
	t.Helper()
	config.Dir, config.Slots = cmp.Or(config.Dir, t.TempDir()), cmp.Or(config.Slots, runtimetest.Slots)
	config.AllowNoLimits, config.AllowUntraced = true, true
	if *underGVisor {
		config.Kernels = findGVisor(t)
	}
	r, err := linux.Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, r.Close()) })
	if len(config.Kernels) > 0 {
		return runtimetest.Requiring(config.Kernels[0].Isolation(), r)
	}
	return r
}

func enclose(t *testing.T, config linux.Config) *runtimetest.Harness {
	t.Helper()
	return runtimetest.Enclose(t, open(t, config), time.Hour)
}

// readableDir is a temporary directory that other users can enter.
func readableDir(t *testing.T) string {
	dir := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(dir), 0o755))
	require.NoError(t, os.Chmod(dir, 0o755))
	return dir
}

//go:embed testdata/*.py
var programs embed.FS

// forbiddenCalls are system calls that the filter must answer for. Of clone it refuses only some uses.
var forbiddenCalls = map[string]int{
	"clone": unix.SYS_CLONE, "clone3": unix.SYS_CLONE3, "unshare": unix.SYS_UNSHARE, "setns": unix.SYS_SETNS,
	"mount": unix.SYS_MOUNT, "umount2": unix.SYS_UMOUNT2, "open_tree": unix.SYS_OPEN_TREE, "listmount": unix.SYS_LISTMOUNT,
	"pidfd_getfd": unix.SYS_PIDFD_GETFD,
	"add_key":     unix.SYS_ADD_KEY, "keyctl": unix.SYS_KEYCTL, "bpf": unix.SYS_BPF, "io_uring_setup": unix.SYS_IO_URING_SETUP,
	"perf_event_open": unix.SYS_PERF_EVENT_OPEN, "open_by_handle_at": unix.SYS_OPEN_BY_HANDLE_AT, "io_setup": unix.SYS_IO_SETUP,
}

// python returns a spec that runs one of the programs in testdata.
func python(name string, args ...any) *sandbox.Spec {
	prelude, _ := programs.ReadFile("testdata/prelude.py")
	program, err := programs.ReadFile("testdata/" + name + ".py")
	if err != nil {
		panic(err)
	}
	numbers, _ := json.Marshal(forbiddenCalls)
	spec := runtimetest.Command("python3", "-c", fmt.Sprintf("NUMBERS = %s\n%s%s", numbers, prelude, program))
	for _, arg := range args {
		spec.Command = append(spec.Command, fmt.Sprint(arg))
	}
	return spec
}

// marker returns a number of seconds to sleep that no other process of the host has.
func marker() string { return fmt.Sprintf("%d.%d", 100_000+os.Getpid(), time.Now().UnixNano()) }

// sleepers returns the host's pids of the processes that run `sleep marker`.
func sleepers(marker string) []int {
	return processesWhere("cmdline", func(cmdline string) bool { return cmdline == "sleep\x00"+marker+"\x00" })
}

func processesWhere(file string, matches func(content string) bool) (pids []int) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil && matches(procFile(pid, file)) {
			pids = append(pids, pid)
		}
	}
	return pids
}

// procFile is empty if the process has gone.
func procFile(pid int, name string) string {
	content, _ := os.ReadFile(fmt.Sprint("/proc/", pid, "/", name))
	return string(content)
}

func awaitSleepers(t *testing.T, marker string, count int) (pids []int) {
	t.Helper()
	for deadline := time.Now().Add(runtimetest.Patience); ; time.Sleep(pollInterval) {
		pids = sleepers(marker)
		if len(pids) == count {
			return pids
		}
		require.True(t, time.Now().Before(deadline), "want %d processes, and there are %d", count, len(pids))
	}
}
