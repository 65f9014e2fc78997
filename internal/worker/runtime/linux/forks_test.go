package linux

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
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
func newFakeHost(t *testing.T) (fakeHost, *forkRefusals) {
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
	f := &forkRefusals{proc: h.dir + "/proc", spawner: 1, cgroups: "0::/pod/worker/nodes\n", dir: h.dir + "/pod/worker/nodes"}
	t.Cleanup(f.close)
	f.locate()
	return h, f
}

func limitOf(f *forkRefusals) int64 {
	processes, _ := f.limit()
	return processes
}

func TestAPidsLimitAboveTheWorkersCgroupIsKnown(t *testing.T) {
	h, f := newFakeHost(t)
	h.write("pod/pids.max", 4096)
	require.EqualValues(t, 4096, limitOf(f))
	h.write("pod/pids.events", "max 1")
	h.write("pod/pids.events.local", "max 1")
	require.EqualValues(t, 1, f.refused())
}

func TestAHostAtTheKernelsLimitOnThreadsIsNotTheProgramsFault(t *testing.T) {
	h, f := newFakeHost(t)
	require.Zero(t, f.refused())

	const processes = 10_000 / kernelLimitFraction // what a sandbox gets there
	h.haveThreads(10_000 - processes - helperProcesses - 1)
	require.Zero(t, f.refused(), "a sandbox still has all its room")
	require.Zero(t, limitOf(f), "but another could get both lost")

	h.haveThreads(10_000 - processes) // the program that met the limit has ended
	require.Positive(t, f.refused())

	h.haveThreads(100)
	require.Equal(t, f.refused(), f.refused())
	require.Positive(t, limitOf(f))
}
