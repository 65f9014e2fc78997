package tracing

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
)

// No hypervisor can be told to steal, so the programs are told that a CPU's clock is what has been stolen from it.
func TestStolenTimeStarvesAThreadThatKeepsItsCPU(t *testing.T) {
	if _, err := os.Stat("/sys/fs/cgroup/cpu/tasks"); err != nil || os.Geteuid() != 0 {
		t.Skip("this needs root and cgroup v1")
	}
	kernel := runnableLayout(t)
	kernel[stolenFromCPU] = kernel["rq.clock"]
	dir, err := os.MkdirTemp(ownCPUCgroup(t), "stolen")
	require.NoError(t, err)
	defer os.Remove(dir)
	count, err := attachCounter(t, kernel).CountStalls(dir, 1)
	require.NoError(t, err)
	defer count.End()

	loop := exec.Command("sh", "-c", `echo $$ >"$0/tasks"; while :; do :; done`, dir)
	require.NoError(t, loop.Start())
	defer func() { _, _ = loop.Process.Kill(), loop.Wait() }()
	waited := func() (waited time.Duration) {
		text, _ := os.ReadFile(fmt.Sprint("/proc/", loop.Process.Pid, "/schedstat"))
		_, _ = fmt.Sscan(string(text), new(int64), &waited)
		return waited
	}
	require.Eventually(t, func() bool {
		stalls := count.Read()
		return !stalls.StarvedAt.IsZero() && stalls.Total-waited() > StarvedAfter
	}, 2*time.Minute, 10*time.Millisecond)
}

func runnableLayout(t testing.TB) layout {
	description, err := os.ReadFile("/sys/kernel/btf/vmlinux")
	if err != nil {
		t.Skip(err)
	}
	kernel, err := readLayout(description, append(slices.Clone(runnableTypes), "task_struct", "cgroup")...)
	require.NoError(t, err)
	return kernel
}

func attachCounter(t testing.TB, kernel layout) *Tracer {
	host := &hostTracer{}
	tallies, err := host.links.attachForStalls(kernel)
	require.NoError(t, err)
	host.tallies = tallies
	t.Cleanup(func() {
		host.links.close()
		unix.Close(tallies)
	})
	return &Tracer{host: host}
}

func ownCPUCgroup(t testing.TB) string {
	own, err := os.ReadFile("/proc/self/cgroup")
	require.NoError(t, err)
	dir, err := cgroup.DirOf(string(own), "cpu")
	require.NoError(t, err)
	return dir
}

// Each operation is two wake-ups and two switches, between processes on one CPU.
const pingPong = `import os, sys
os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
(a, b), (c, d) = os.pipe(), os.pipe()
mine, others = (a, d) if os.fork() else (c, b)
if mine == a: os.write(others, b"x")
for _ in range(int(sys.argv[1])): os.write(others, os.read(mine, 1))`

func BenchmarkSwitches(b *testing.B) {
	if os.Geteuid() != 0 {
		b.Skip("this needs root")
	}
	run := func(b *testing.B) {
		require.NoError(b, exec.Command("python3", "-Sc", pingPong, strconv.Itoa(b.N)).Run())
	}
	b.Run("untraced", run)

	tracer := attachCounter(b, runnableLayout(b))
	b.Run("uncounted", run)

	count, err := tracer.CountStalls(ownCPUCgroup(b), 1)
	require.NoError(b, err)
	defer count.End()
	b.Run("counted", run)
}
