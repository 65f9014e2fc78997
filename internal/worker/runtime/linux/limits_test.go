package linux_test

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// withNeighbour returns an enclosure with one free slot, and checks at the end of the test that
// the sandbox in the other can still fork, write and allocate.
func withNeighbour(t *testing.T) *runtimetest.Harness {
	h := enclose(t, linux.Config{Slots: 2})
	neighbour := h.Begin(runtimetest.Command("sleep", "1000"))
	t.Cleanup(func() { neighbour.Output("head -c 50000000 /dev/zero | cat > file") })
	return h
}

func TestForkBomb(t *testing.T) {
	t.Parallel()
	h, mark := enclose(t, linux.Config{}), marker()
	const maxProcesses = 512
	spec := runtimetest.Command("python3", "-c", `
import os, time
count = 1
try:
    while os.posix_spawn("/bin/sleep", ["sleep", "1000"], {}): count += 1
except BlockingIOError:
    print(count, flush=True), open("full", "w"), os.execvp("sleep", ["sleep", "`+mark+`"])`)
	spec.MaxProcesses = maxProcesses
	full := h.Begin(spec)
	awaitSleepers(t, mark, 1)
	_, err := full.ReadFile(t.Context(), "full")
	require.NoError(t, err)
	h.Output(runtimetest.Shell("true | true | true"))
	full.Kill()
	// Without root its init counts too.
	require.InDelta(t, maxProcesses-1, number(t, string(full.Wait().Stdout)), 1)

	needRoot(t) // an endless one is safe only with a limit on CPU
	bomb := runtimetest.Command("bash", "-c", "f() { f | f & }; f 2>/dev/null; read -t 1000 <> <(:); while :; do :; done")
	bomb.TimeoutS, bomb.CpuMillis, bomb.MaxProcesses = 3, 200, maxProcesses
	runtimetest.RequireEnding(t, h.Run(bomb), apiv1.Reason_timeout, runtime.KilledExitCode)
}

func TestMemoryHog(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := withNeighbour(t)
	const hog = `python3 -c 'a = [b"x" * (1 << 20) for _ in range(200)]'`
	for _, script := range []string{
		"exec " + hog, hog + " && true",
		`python3 -c 'import os; fd = os.memfd_create(""); [os.write(fd, bytes(1 << 20)) for _ in range(200)]'`,
	} {
		spec := runtimetest.Shell(script)
		spec.MemoryMib = 64
		runtimetest.RequireEnding(t, h.Run(spec), apiv1.Reason_out_of_memory, runtime.KilledExitCode)
		// The next sandbox in that slot is not blamed.
		spec.Command = []string{"false"}
		runtimetest.RequireEnding(t, h.Run(spec), apiv1.Reason_completed, 1)
	}
	h.Output(runtimetest.Shell(hog)) // and it has its own limit

	// A further command and a written file count against the same limit.
	spec := runtimetest.Command("sleep", "1000")
	spec.MemoryMib = 64
	s, modest := h.Begin(spec), &apiv1.ExecRequest{Command: []string{"python3", "-c", "b'x' * (40 << 20)"}}
	runtimetest.RequireEnding(t, s.Do(modest), apiv1.Reason_completed, 0)
	require.NoError(t, s.WriteFile(t.Context(), &apiv1.File{Path: "ballast", Content: make([]byte, 30<<20)}))
	runtimetest.RequireEnding(t, s.Do(modest), apiv1.Reason_out_of_memory, runtime.KilledExitCode)
	s.Output("true")
}

func TestCPUHog(t *testing.T) {
	needRoot(t)
	t.Parallel()
	require.Less(t, number(t, withNeighbour(t).Output(cpuHog())), 0.25, "the share of a CPU that it got")
}

func cpuHog() *apiv1.CreateRequest {
	spec := runtimetest.Command("python3", "-c", `
import os, time
began = time.monotonic()
for _ in range(4):
    if os.fork() == 0:
        while time.monotonic() < began + 3: pass
        os._exit(0)
for _ in range(4): os.wait()
print(sum(os.times()[2:4]) / (time.monotonic() - began))`)
	spec.CpuMillis = 200
	return spec
}

// quotaMillis is 0 for a cgroup that has none.
func quotaMillis(dir string) int {
	v1, _ := os.ReadFile(dir + "/cpu.cfs_quota_us")
	v2, _ := os.ReadFile(dir + "/cpu.max")
	us, _ := strconv.Atoi(strings.Fields(string(v1) + string(v2))[0])
	return max(us, 0) / 100
}

// ampleMillis is more than one process can use.
const ampleMillis = 1200

func setQuota(t *testing.T, dir string, millis int) {
	file := dir + "/cpu.max"
	if _, err := os.Stat(file); err != nil {
		file = dir + "/cpu.cfs_quota_us"
	}
	require.NoError(t, os.WriteFile(file, []byte(strconv.Itoa(millis*100)), 0))
}

func TestASharedQuotaGivesWayToOneEachWhenSandboxesGetBusy(t *testing.T) {
	needRoot(t)
	t.Parallel()
	r := open(t, linux.Config{Slots: 4, SharedCPUMillis: 100})
	h, dock := runtimetest.Enclose(t, r, time.Hour), linux.CPUCgroupOf(r)
	cgroupOfNew := func(cpuMillis uint32) string {
		mark := marker()
		spec := runtimetest.Command("sleep", mark)
		spec.CpuMillis = cpuMillis
		h.Begin(spec)
		return cgroupOf(awaitSleepers(t, mark, 1)[0], "cpu")
	}
	require.Equal(t, 100, quotaMillis(dock))
	setQuota(t, dock, ampleMillis) // on a slow CPU even this start would outgrow it
	large := cgroupOfNew(1500)
	require.Equal(t, [2]int{0, ampleMillis}, [2]int{quotaMillis(large), quotaMillis(dock)})
	setQuota(t, dock, 100)

	spinner := h.Begin(runtimetest.Shell("while :; do :; done"))
	require.Eventually(t, func() bool { return quotaMillis(large) == 1500 }, runtimetest.Patience, pollInterval)
	spinner.Kill()
	require.Zero(t, quotaMillis(dock))
	require.Equal(t, 700, quotaMillis(cgroupOfNew(700)))
	require.Less(t, number(t, h.Output(cpuHog())), 0.25)
}

// A worker for 8 sandboxes has 9 slots, so the later of these shapes get one that another has had.
func TestEachShapeGetsItsOwnLimits(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{Slots: 8})
	for round := range uint32(24) {
		mark := marker()
		spec := runtimetest.Command("sleep", mark)
		spec.CpuMillis = 100 + 10*(round%12)
		s := h.Begin(spec)
		require.EqualValues(t, spec.CpuMillis, quotaMillis(cgroupOf(awaitSleepers(t, mark, 1)[0], "cpu")))
		require.Equal(t, "sandbox\n", s.Output("whoami"))
		s.Kill()
		s.Wait()
	}
}

func TestDiskFiller(t *testing.T) {
	t.Parallel()
	h := withNeighbour(t)
	for _, script := range []string{
		"cat /dev/zero > /work/f", "cat /dev/zero > /tmp/f", "cat /dev/zero > /dev/shm/f", "cat /dev/zero > /usr/f",
		"head -c 20000000 /dev/zero | tee /tmp/f > /work/f", "seq 100000 | xargs touch",
	} {
		spec := runtimetest.Shell(script + " || exit 1")
		spec.MemoryMib, spec.WritableRoot = 64, strings.Contains(script, "/usr")
		result := h.Run(spec)
		runtimetest.RequireEnding(t, result, apiv1.Reason_completed, 1)
		require.Contains(t, string(result.Stderr), "No space left on device")
	}
}

func TestEndlessPrinter(t *testing.T) {
	t.Parallel()
	h := withNeighbour(t)
	spec := runtimetest.Shell("yes >&2 & yes")
	spec.TimeoutS, spec.MaxResultBytes = 2, 100_000
	result := h.Run(spec)
	runtimetest.RequireEnding(t, result, apiv1.Reason_timeout, runtime.KilledExitCode)
	require.True(t, result.Truncated)
	require.Equal(t, 100_000, len(result.Stdout)+len(result.Stderr))

	// One that does end is not disturbed, and a huge output file is cut too.
	spec = runtimetest.Shell("truncate -s 1T sparse; head -c 100000000 /dev/zero")
	spec.OutputFiles = []string{"sparse"}
	result = h.Run(spec)
	runtimetest.RequireEnding(t, result, apiv1.Reason_completed, 0)
	require.True(t, result.Truncated)
	require.Len(t, result.Stdout, int(spec.MaxResultBytes))
}

func number(t *testing.T, text string) float64 {
	n, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	require.NoError(t, err)
	return n
}
