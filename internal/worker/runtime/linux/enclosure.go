package linux

import (
	"fmt"
	"maps"
	goruntime "runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/awake"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/fence"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/guard"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostlimits"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/meter"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pulse"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/rootfs"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/supplies"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

const cpusPerSpawner, maxSpawners = 8, 4

// An enclosure is a holder, and a pid namespace with an anchor and a spawner: see package helper.
type enclosure struct {
	*linuxRuntime
	*fence.Fence

	namespace   uint32 // the inode of its pid namespace
	isForSpares bool   // see stockUp

	forks   hostlimits.ForkRefusals
	awake   awake.Clock
	cpus    meter.HostCPUs
	guard   guard.Guard
	changes rootfs.Changes
	stocker *pool.Stocker

	templates leanTemplates

	recentRuns  recentRuns
	quotaPulse  *pulse.Pulse
	connections atomic.Int64 // into and out of its sandboxes
}

func (r *linuxRuntime) Enclose(deadline time.Time) (runtime.Enclosure, error) {
	e, err := r.enclose(deadline)
	if err != nil {
		return nil, err
	}
	measureKernelLimits := func() { e.MeasureKernelLimits(&e.forks) }
	measureKernelLimits()
	e.MeasureDisk()
	e.WarnOfProcessLimit(e.logger)
	e.Users.Go(func() { supplies.KeepMeasuring(e.Broken, measureKernelLimits) })
	e.Users.Go(func() { supplies.KeepMeasuring(e.Broken, e.MeasureVolumes) })
	go supplies.KeepMeasuring(e.Broken, e.MeasureDisk)
	e.Users.Go(func() { e.awake.Run(e.Broken) })
	e.Users.Go(func() { e.guard.Run(e.Broken, r.slots.Cgroups) })
	e.Users.Go(func() { e.changes.Run(e.Broken) })
	e.Users.Go(e.keepStocked)
	e.Users.Go(func() { r.slots.Shared.Watch(e.Broken, r.slots.Cgroups, e.quotaPulse) })
	return e, nil
}

func (r *linuxRuntime) enclose(deadline time.Time) (*enclosure, error) {
	if e := r.takeStocked(deadline); e != nil {
		return e, nil
	}
	config := fence.Config{Program: r.program, DirLock: r.dirLock, Dock: r.dock.File, Cgroups: r.slots.Cgroups, Rootless: r.rootless}
	started := fence.New(deadline)
	if err := started.StartHolder(config); err != nil {
		return nil, err
	}
	e := &enclosure{
		linuxRuntime: r, Fence: started,
		forks: hostlimits.ForkRefusals{Proc: "/proc"},
		cpus:  meter.HostCPUs{Shared: r.cpuSample},
	}
	e.stocker = e.newStocker()
	e.beginPulses()
	if err := e.setUp(); err != nil {
		e.EndHolder()
		e.changes.Close()
		e.templates.release()
		return nil, fmt.Errorf("set up the sandboxes' spawner: %w", err)
	}
	return e, nil
}

func (e *enclosure) setUp() error {
	q := wire.NewRequest()
	q.Flag(e.rootless)
	q.Flag(e.lean)
	q.Number(int64(min((goruntime.NumCPU()+cpusPerSpawner-1)/cpusPerSpawner, maxSpawners)))
	if err := e.describeSys(q); err != nil {
		return err
	}
	q.Number(int64(len(e.roots)))
	var roots []*rootfs.Root
	for _, name := range slices.Sorted(maps.Keys(e.roots)) {
		rootfs.WriteRecipe(q, e.roots[name].Template)
		roots = append(roots, e.roots[name])
	}
	rootfs.WriteViews(q, roots, e.dock.FirstUID)
	ready, err := e.templates.take(e.Spawner, q)
	e.changes.Begin(ready.File, roots)
	if err == nil && ready.File == nil && roots[0].View != nil {
		err = wire.ErrNoDescriptor
	}
	pid, err := e.Arm(err)
	if err != nil {
		return err
	}
	if c := e.slots.Cgroups; c != nil {
		_ = c.Shares().ResetHost() // the helpers' cgroup may be new
	}
	e.forks.Spawner = pid
	e.findNamespace(pid)
	return nil
}

func (e *enclosure) Extend(deadline time.Time) error {
	err := e.Fence.Extend(deadline)
	if e.ticks.TakeTurn() {
		go func() { e.ticks.MeasureStolen(e.cpus.Sample(meter.MeasureStolenEvery/2).Cpus, e.host) }()
	}
	return err
}

func (e *enclosure) Close() error {
	isClean := e.Stop()
	for _, kept := range e.slots.TakeInits(func(*pool.Slot) bool { return true }) {
		kept.Close()
	}
	e.changes.Close()
	e.forks.Close()
	e.clearing.Go(e.templates.release)
	if !e.isForSpares { // the next has templates of its own, which may be newer
		e.slots.DropNamespaces()
	}
	if c := e.slots.Cgroups; c != nil && !isClean {
		_ = c.Shares().Reset() // it may have been killed with them raised; the next fence would also do this
	} else if c != nil {
		_ = c.Shares().ResetHost() // it has put back the weight that suited the host when it began
	}
	if e.rootless { // they belong to the holder's user namespace
		e.slots.Networks.Trim(0)
	}
	return nil
}
