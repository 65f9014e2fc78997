package hostlimits

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
)

// A fakeHost is a directory that stands for /proc and for cgroups, whose limits no test may change for the whole machine.
type fakeHost struct {
	t   *testing.T
	dir string
}

func (h fakeHost) write(path string, content any) {
	path = filepath.Join(h.dir, path)
	require.NoError(h.t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(h.t, os.WriteFile(path, fmt.Appendln(nil, content), 0o644))
}

func (h fakeHost) haveThreads(count int) {
	h.write("proc/loadavg", fmt.Sprintf("0.1 0.2 0.3 1/%d 99", count))
}

// newFakeHost has a spawner in the cgroup pod/worker/nodes, under cgroup v2 on Linux 6.11.
func newFakeHost(t *testing.T) (fakeHost, *ForkRefusals) {
	h := fakeHost{t, t.TempDir()}
	h.write("proc/1/cgroup", "0::/pod/worker/nodes")
	h.write("proc/sys/kernel/threads-max", 10_000)
	h.write("proc/sys/kernel/pid_max", 1<<22)
	h.haveThreads(100)
	h.write("pod/worker/nodes/cgroup.procs", 1)
	for _, dir := range []string{"pod", "pod/worker"} {
		h.write(dir+"/cgroup.procs", "")
		h.write(dir+"/pids.max", "max")
		h.write(dir+"/pids.events", "max 0")
		h.write(dir+"/pids.events.local", "max 0")
	}
	f := &ForkRefusals{Proc: h.dir + "/proc", Spawner: 1, cgroups: "0::/pod/worker/nodes\n", dirs: cgroup.WithAncestors(h.dir + "/pod/worker/nodes")}
	t.Cleanup(f.Close)
	f.Locate()
	return h, f
}

func limitOf(f *ForkRefusals) int64 {
	processes, _ := f.Limit()
	return processes
}

func TestAPidsLimitAboveTheWorkersCgroupIsKnown(t *testing.T) {
	h, f := newFakeHost(t)
	h.write("pod/pids.max", 4096)
	require.EqualValues(t, 4096, limitOf(f))
	h.write("pod/pids.events", "max 1")
	h.write("pod/pids.events.local", "max 1")
	require.EqualValues(t, 1, f.Refused())
}

func TestAHostAtTheKernelsLimitOnThreadsIsNotTheProgramsFault(t *testing.T) {
	h, f := newFakeHost(t)
	require.Zero(t, f.Refused())

	const processes = 10_000 / kernelLimitFraction // what a sandbox gets there
	h.haveThreads(10_000 - processes - HelperProcesses - 1)
	require.Zero(t, f.Refused(), "a sandbox still has all its room")
	require.Zero(t, limitOf(f), "but another could get both lost")

	h.haveThreads(10_000 - processes) // the program that met the limit has ended
	require.Positive(t, f.Refused())

	h.haveThreads(100)
	require.Equal(t, f.Refused(), f.Refused())
	require.Positive(t, limitOf(f))
}
