package linux

import (
	"maps"
	"strconv"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/rootfs"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// A sandbox learns its size as a container does, from /sys, and from variables for programs that do not look there.
// This is the worker's side of helper/src/sysfs.c. See journal/sandbox-sees-its-size.md.

// withThreadPools returns a sandbox's variables, and sizes the pools that go by the host's CPUs.
// OpenBLAS, MKL, NumExpr, PyTorch and nproc all heed OpenMP's variable, and their own would overrule a caller who sets only that one.
func withThreadPools(spec *sandbox.Spec) map[string]string {
	const fewestGoThreads = 2 // as Go itself chooses since 1.25
	cpus := max(1, int(spec.CpuMillis+999)/1000)
	env := map[string]string{
		"OMP_NUM_THREADS":               strconv.Itoa(cpus),
		"PYTEST_XDIST_AUTO_NUM_WORKERS": strconv.Itoa(cpus),
		"GOMAXPROCS":                    strconv.Itoa(max(cpus, fewestGoThreads)),
	}
	maps.Copy(env, spec.Env) // which has the image's too
	return env
}

// describeSys writes what build_sys reads.
func (e *enclosure) describeSys(q *wire.Request) error {
	if e.lean {
		return nil
	}
	view, err := rootfs.NewSysView(e.roots[""].Template.Stage, e.slots.Cgroups)
	if err != nil {
		return err
	}
	rootfs.WriteRecipe(q, view.Recipe)
	q.Texts(view.CgroupPaths)
	return nil
}
