package linux

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/backend"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostlimits"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/tracing"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A guest is the backend of a sandbox that has a kernel of its own. This is the worker's side of helper/src/guestboot.c.
type guest struct {
	kernel backend.Kernel
	log    *os.File      // in memory: what its launcher prints, and its last words
	spec   *sandbox.Spec // until the start is over
	boot   *wire.Request // likewise
}

// openKernels keeps the kernels that this worker can run. It needs cgroups, since only those show why a guest has died.
func (r *linuxRuntime) openKernels(kernels []backend.Kernel) {
	r.kernels = map[string]backend.Kernel{}
	for _, k := range kernels {
		if r.rootless || r.lean {
			r.logger.Info("this worker cannot give sandboxes an isolation, since it is not root or is lean", "isolation", k.Isolation())
		} else {
			r.kernels[k.Isolation()] = k
		}
	}
}

func (r *linuxRuntime) Isolations() []string { return slices.Sorted(maps.Keys(r.kernels)) }

func (g *guest) hostTasks(spec *sandbox.Spec, byDefault int64) int64 {
	return g.kernel.HostTasks(cmp.Or(int64(spec.MaxProcesses), max(g.kernel.GuestTasks(byDefault), hostlimits.LeastDefaultProcesses)))
}

func (g *guest) isOnHostKernel() bool { return false }

// describeInit writes what run_init and boot_guest read. They have a request of their own, so that no program starts before start has seen the boot.
func (g *guest) describeInit(p *process, _ *wire.Request, spec *sandbox.Spec, uid int64) (err error) {
	if p.slot.FirstID == 0 {
		if p.slot.FirstID, err = p.enclosure.ids.Take(hostdir.ContainerIDs); err != nil {
			return err
		}
	}
	q, launch := wire.NewRequest(), g.kernel.Launch(spec)
	g.spec, g.boot = spec, q
	q.Number(forGuest)
	if err := p.startup.describeNamespaces(q, spec, uid); err != nil {
		return err
	}
	q.Number(p.slot.FirstID)
	q.Number(g.kernel.GuestTasks(p.maxProcesses))
	fd, err := unix.MemfdCreate("guest", unix.MFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("memfd_create", err)
	}
	g.log = os.NewFile(uintptr(fd), "guest")
	context.AfterFunc(p.live, func() { g.log.Close() })
	q.File(kernel.Duplicate(g.log))
	programs, err := mountReadOnly(g.kernel.Dir())
	if err != nil {
		return fmt.Errorf("mount %s: %w", g.kernel.Dir(), err)
	}
	q.File(programs)
	q.Lend(p.enclosure.program)
	q.Number(int64(len(launch.Files)))
	for path, content := range launch.Files {
		q.Text(path)
		q.Text(content)
	}
	err = writeCgroups(q, p.slot.Cgroups)
	q.Texts(launch.Command)
	q.Texts(launch.Env)
	return err
}

func mountReadOnly(dir string) (*os.File, error) {
	fd, err := unix.OpenTree(unix.AT_FDCWD, dir, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return nil, err
	}
	mount := os.NewFile(uintptr(fd), dir)
	attributes := unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY | unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV, Propagation: unix.MS_PRIVATE}
	if err := unix.MountSetattr(fd, "", unix.AT_EMPTY_PATH, &attributes); err != nil {
		return nil, errors.Join(err, mount.Close())
	}
	return mount, nil
}

// start counts the sandbox's CPU time and stalls from the end of the boot, which is the platform's work.
func (g *guest) start(p *process, q *wire.Request) (wire.Frame, error) {
	booted, err := p.startup.takeFiles(p.init.Call(g.boot))
	if err == nil {
		p.enclosure.gate.Leave(p.pass)
		// The guest's processes are one pid namespace below the init, so the tracer knows them by the init's.
		err = p.hostFaults.retrace(tracing.Key{Number: uint32(p.slot.FirstID), Namespace: uint32(booted.Value)})
	}
	if err != nil {
		return wire.Frame{}, g.explain(err)
	}
	p.usageBefore.CPU, _ = p.slot.Cgroups.CPUUsed() // if this fails, so will the last reading
	p.startup.beginMeter(g.spec)
	return p.startup.takeFiles(p.init.Call(q))
}

// cgroupsToJoin are none: the guest is in them, and the helpers that stand in for its programs are not.
func (g *guest) cgroupsToJoin(*pool.Slot) *cgroup.Group { return nil }

// beginCommand holds a command to what its whole sandbox has used. A guest counts waits for a CPU as CPU time, and pages that were never touched as memory.
func (g *guest) beginCommand(p *process) func(*apiv1.Usage) {
	cgroups := p.slot.Cgroups
	before, errBefore := cgroups.CPUUsed()
	return func(usage *apiv1.Usage) {
		used, err := cgroups.CPUUsed()
		peakBytes, errPeak := cgroups.Memory().PeakBytes()
		if errors.Join(errBefore, err, errPeak) == nil && used >= before { // or else its slot has new cgroups
			usage.CpuS, usage.PeakMemoryMib = min(usage.CpuS, (used-before).Seconds()), min(usage.PeakMemoryMib, float64(peakBytes)/(1<<20))
		}
	}
}

func (g *guest) lastWords() string {
	const enough = 400
	said := make([]byte, enough)
	size, _ := g.log.ReadAt(said, 0) // it is usually empty
	return string(said[:size])
}

func (g *guest) ranOut() bool { return g.kernel.RanOut(g.lastWords()) }

func (g *guest) crashed() bool { return g.kernel.Crashed(g.lastWords()) }

func (g *guest) explain(err error) error {
	if said := g.lastWords(); said != "" {
		return fmt.Errorf("%w: %q", err, said)
	}
	return err
}

func (g *guest) close() {
	if g.boot != nil {
		g.boot.Close()
	}
	g.spec, g.boot = nil, nil
}

func (s *hostFaults) retrace(key tracing.Key) (err error) {
	p := s.process
	s.mu.Lock()
	defer s.mu.Unlock()
	s.traces.account.End()
	p.traceKey = key
	s.traces.account, err = p.enclosure.tracer.OpenAccount(key, p.memoryBytes)
	return err
}
