package linux

import (
	"fmt"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A sandboxBackend is the worker's side of struct backend, in helper/src/helper.h: all that depends on whose kernel a sandbox's
// programs call. Each sandbox has its own. It starts programs, and judges nothing.
type sandboxBackend interface {
	// hostTasks is the limit on the sandbox's tasks on the host, given what a create that names none gets.
	hostTasks(spec *sandbox.Spec, byDefault int64) int64
	// isOnHostKernel reports whether the host sees the programs' own processes, signals and system calls. Only then can an init be used again.
	isOnHostKernel() bool
	// describeInit prepares what a new init reads before describeSandbox's part of q.
	describeInit(p *process, q *wire.Request, spec *sandbox.Spec, uid int64) error
	// start sends that and q to the new init, and returns its answer once the program has started.
	start(p *process, q *wire.Request) (wire.Frame, error)
	// cgroupsToJoin are those that a helper must put each new process in, or nil.
	cgroupsToJoin(*pool.Slot) *cgroup.Group
	// beginCommand returns what corrects the usage that a command's helper reports.
	beginCommand(p *process) func(*apiv1.Usage)
	// ranOut reports whether its kernel has died of a limit on one process, which only its own programs draw on.
	ranOut() bool
	// crashed reports whether its kernel has ended itself, and was not killed.
	crashed() bool
	// explain adds what its kernel has said to why a sandbox has failed.
	explain(error) error
	// close is called once the start is over.
	close()
}

func (r *linuxRuntime) backendFor(spec *sandbox.Spec) (sandboxBackend, error) {
	isolation := sandbox.IsolationOf(spec)
	if isolation == "" {
		return native{}, nil
	}
	if kernel := r.kernels[isolation]; kernel != nil {
		return &guest{kernel: kernel}, nil
	}
	return nil, fmt.Errorf("this worker has no isolation named %q", isolation)
}

// native runs programs on the host's kernel.
type native struct{}

func (native) hostTasks(spec *sandbox.Spec, byDefault int64) int64 {
	if spec.MaxProcesses != 0 {
		return int64(spec.MaxProcesses)
	}
	return byDefault
}

func (native) isOnHostKernel() bool { return true }

func (native) describeInit(p *process, q *wire.Request, spec *sandbox.Spec, uid int64) error {
	q.Number(forSandbox)
	return p.startup.describeNamespaces(q, spec, uid)
}

func (native) start(p *process, q *wire.Request) (wire.Frame, error) {
	return p.startup.takeFiles(p.init.Call(q))
}

func (native) cgroupsToJoin(b *pool.Slot) *cgroup.Group { return b.Cgroups }

func (native) beginCommand(*process) func(*apiv1.Usage) { return func(*apiv1.Usage) {} }

func (native) ranOut() bool { return false }

func (native) crashed() bool { return false }

func (native) explain(err error) error { return err }

func (native) close() {}
