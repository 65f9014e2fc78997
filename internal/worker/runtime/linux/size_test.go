package linux_test

import (
	"fmt"
	goruntime "runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestASandboxSeesItsOwnSizeAndNoOther(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{})
	h.Begin(runtimetest.Command("sleep", "1000"))
	for i, writable := range []bool{false, true} {
		spec := python("size", 96+i, 1500+i)
		spec.MemoryMib, spec.CpuMillis, spec.WritableRoot = uint32(96+i), uint32(1500+i), writable
		h.Output(spec)
		command := &apiv1.ExecRequest{Command: spec.Command}
		spec.Command = []string{"sleep", "1000"}
		runtimetest.RequireEnding(t, h.Begin(spec).Do(command), apiv1.Reason_completed, 0)
	}
}

func TestThreadPoolsAreSizedUnlessTheCreateDoesThat(t *testing.T) {
	t.Parallel()
	h := enclose(t, linux.Config{})
	for millis, want := range map[uint32]string{100: "1 2", 1000: "1 2", 2001: "3 3"} {
		spec := runtimetest.Shell("echo $OMP_NUM_THREADS $GOMAXPROCS $PYTEST_XDIST_AUTO_NUM_WORKERS")
		spec.CpuMillis, spec.Env = millis, map[string]string{"PYTEST_XDIST_AUTO_NUM_WORKERS": "7"}
		require.Equal(t, fmt.Sprintln(want, 7), h.Output(spec))
	}
}

func TestHelpersKeepToFewCPUsAndProgramsHaveAll(t *testing.T) {
	t.Parallel()
	cpusOf := func(pid int) int {
		var cpus unix.CPUSet
		require.NoError(t, unix.SchedGetaffinity(pid, &cpus))
		return cpus.Count()
	}
	h, mark, all := enclose(t, linux.Config{}), marker(), goruntime.NumCPU()
	sandbox := h.Begin(runtimetest.Command("sleep", mark))
	program := awaitSleepers(t, mark, 1)[0]
	require.Equal(t, all, cpusOf(program))
	require.Equal(t, min(all, 8), cpusOf(parent(program)))
	check := fmt.Sprintf("test $(env -u OMP_NUM_THREADS nproc) = %d", all)
	runtimetest.RequireEnding(t, sandbox.Do(&apiv1.ExecRequest{Command: []string{"sh", "-c", check}}), apiv1.Reason_completed, 0)
}
