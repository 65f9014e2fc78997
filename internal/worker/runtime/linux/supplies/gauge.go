// Package supplies measures the CPU, memory, disk, descriptors and processes that a worker's host has for sandboxes, and says what each takes of them.
// Package admission decides by those figures.
package supplies

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/egress"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/evict"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostlimits"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/scratch"
)

const (
	// MeasureEvery is how soon a worker notices a change in its host's free disk, or in its limits on processes.
	MeasureEvery = time.Second

	// processesPerSandbox is the least that a sandbox of the default shape needs.
	processesPerSandbox = hostlimits.LeastDefaultProcesses + hostlimits.HelperProcesses
	// ownProcesses are left for workers' threads and their spawners.
	ownProcesses = 128
	// Those, and the margin of memory, are enough for fewWorkers. Each further worker takes this much, and a MiB for every few of its spare slots.
	fewWorkers, processesPerWorker, memoryPerWorkerMiB, sparesPerMiB = 4, 16, 14, 3

	// ownDiskMiB is the least that a worker's own files and its images are taken to need.
	ownDiskMiB = 128
)

// A Gauge has one worker's figures. What is not atomic is set before its first sandbox.
type Gauge struct {
	MaxLive, SpareSlots int
	Files               Files
	LingeringFiles      atomic.Int64 // of the connections of sandboxes that have ended
	Memory              evict.MemorySupply
	MemoryEvictor       *evict.Evictor
	DiskEvictor         *evict.Evictor
	HostLacksMemory     atomic.Bool
	Totals              hostlimits.Totals
	Sources             admission.Sources // but for processes

	host        *admission.Host
	scratch     *scratch.Pool
	strangers   *hostdir.Strangers
	hostFigures hostdir.SharedReading[hostFigures]
	cluster     string

	cpuMillis, memoryMiB, diskSizeMiB int64

	diskMiB          atomic.Int64
	workersMiB       atomic.Int64 // what the host's workers and its kernel take beyond its margin
	processLimit     atomic.Int64
	defaultProcesses atomic.Int64
}

// A Config says where a worker is. Dir, Cluster, CPUMillis and MemoryMiB are as in its runtime's.
type Config struct {
	Dir, HostDir, Cluster string
	Dock                  int
	CPUMillis, MemoryMiB  int64
	Host                  *admission.Host
	Scratch               *scratch.Pool
}

// DefaultProcesses is the limit of a create that names none.
func (g *Gauge) DefaultProcesses() int64 {
	return max(g.defaultProcesses.Load(), hostlimits.LeastDefaultProcesses)
}

// NeedsOf is what a sandbox with this limit on its tasks takes.
func (g *Gauge) NeedsOf(spec *sandbox.Spec, maxProcesses int64) admission.Supplies {
	needs := admission.Supplies{
		CPUMillis: int64(sandbox.CPURequestMillis(spec)), MemoryMiB: g.memoryNeededMiB(spec),
		Processes: maxProcesses + hostlimits.HelperProcesses,
	}
	if len(spec.AllowNetwork) > 0 {
		needs.Descriptors = egress.OwnDescriptors
	}
	if spec.Image != "" {
		needs.DiskMiB = int64(sandbox.DiskRequestMiB(spec))
		needs.Descriptors += filesPerContainer
	}
	return needs
}

func (g *Gauge) Supplies() admission.Supplies {
	return admission.Supplies{
		CPUMillis:   g.cpuMillis,
		DiskMiB:     g.diskMiB.Load(),
		MemoryMiB:   g.memoryMiB - g.workersMiB.Load(),
		Descriptors: g.Files.sandboxes() - g.Files.Connections(g.MaxLive) - g.LingeringFiles.Load(),
		Processes:   g.processLimit.Load() - ownProcesses,
		Exhausted:   g.exhausted(),
	}
}

func (g *Gauge) exhausted() string {
	switch {
	case g.HostLacksMemory.Load() || g.MemoryEvictor.IsShort.Load():
		return admission.MemoryIsShort
	case g.DiskEvictor.IsShort.Load():
		return admission.DiskIsShort
	}
	return g.Totals.Refusal()
}

func (g *Gauge) DiskMiB() int64 { return g.diskSizeMiB }

// Begin finds what does not change while the worker runs. It gives the host its share of that. Close must be called even if it fails.
func (g *Gauge) Begin(config Config) (err error) {
	g.host, g.scratch = config.Host, config.Scratch
	g.hostFigures, err = hostdir.ShareReading[hostFigures](config.HostDir, "figures", "/proc/meminfo", "/proc/self/ns/net")
	if err != nil {
		return err
	}
	var disk unix.Statfs_t
	var dir unix.Stat_t
	if err := errors.Join(unix.Statfs(config.Dir, &disk), unix.Stat(config.Dir, &dir)); err != nil {
		return fmt.Errorf("measure the disk of %s: %w", config.Dir, err)
	}
	rootsOwn := disk.Bfree - disk.Bavail
	g.diskSizeMiB = max(int64(disk.Blocks-rootsOwn)*int64(disk.Bsize)>>20-max(ownDiskMiB, 3*diskspace.Requests.Floor(int64(disk.Blocks)*int64(disk.Bsize))>>20/2), 1)
	g.cpuMillis, g.memoryMiB = cmp.Or(config.CPUMillis, math.MaxInt64), cmp.Or(config.MemoryMiB, math.MaxInt64)

	// The same addresses are another cluster's in another network namespace.
	g.cluster = config.Cluster + kernel.Identify("/proc/self/ns/net")
	_, memoryCgroup := memoryLimit()
	_, cpus := hostlimits.CPULimit()
	g.Sources = admission.Sources{CPU: g.source(cpus), Memory: g.source(kernel.Identify(memoryCgroup))}
	if !g.scratch.Reserves { // or else the free room shows what others have promised
		g.Sources.Disk = g.source(fmt.Sprint(dir.Dev))
	}
	g.Totals.Proc = "/proc"
	g.host.Row = config.Dock
	g.strangers = hostdir.OpenStrangers(g.cluster+kernel.Identify(config.HostDir), config.Dock)
	g.host.Strangers = g.strangers
	if config.MemoryMiB != 0 { // or else the operator has shared the memory out
		g.strangers.Memory.DrawFrom("memory " + kernel.Identify(memoryCgroup))
	}
	g.host.Promises, err = kernel.MapShared[admission.Promises](filepath.Join(config.HostDir, "promises-2")) // the name changes with the layout
	return err
}

func (g *Gauge) Close() error {
	if g.strangers == nil {
		return nil
	}
	return g.strangers.Close()
}

// source gives a supply the number that it has for the cluster's other workers on this host.
func (g *Gauge) source(name string) uint64 {
	return uint64(hostdir.HashBits(g.cluster+" "+name, 64))
}

// hostFigures are the same for all of a host's workers.
type hostFigures struct {
	memory evict.HostMemory
	totals [2]hostlimits.Total
}

// MeasureKernelLimits reads only what cannot hang.
func (g *Gauge) MeasureKernelLimits(forks *hostlimits.ForkRefusals) {
	figures, _ := g.hostFigures.Get(MeasureEvery/10, func() []hostFigures { return []hostFigures{{evict.ReadHostMemory(), g.Totals.Read()}} })
	g.Totals.Note(figures[0].totals)
	g.Memory.FindLimits()
	forks.Locate()
	limit, cgroup := forks.Limit()
	sources := g.Sources
	if cgroup != "" {
		sources.Processes = g.source(kernel.Identify(cgroup))
		g.strangers.Processes.DrawFrom("pids " + kernel.Identify(cgroup))
	}
	g.host.DrawFrom(sources)
	shareMemory, shareProcesses := g.host.Sharing(time.Now()) // the others are taken to be of this worker's size
	g.noteMemory(figures[0].memory, shareMemory)
	limit -= max(shareProcesses-fewWorkers, 0) * processesPerWorker
	g.processLimit.Store(limit)
	maxLive := int64(g.MaxLive) * shareProcesses
	g.defaultProcesses.Store(hostlimits.DefaultProcesses(limit-ownProcesses, maxLive, forks.HostLimit()))
}

func (g *Gauge) WarnOfProcessLimit(logger *slog.Logger) {
	fit, maxLive := max(g.Supplies().Processes/processesPerSandbox, 0), int64(g.scratch.MaxLive)
	if fit < maxLive {
		logger.Warn("a limit on processes leaves some slots unused: raise TasksMax, the container's pids limit or kernel.threads-max",
			"slots", maxLive, "usable", fit, "processes_needed", maxLive*processesPerSandbox+ownProcesses)
	}
}

func (g *Gauge) MeasureDisk() { g.diskMiB.Store(g.scratch.RoomMiB()) }

func (g *Gauge) MeasureVolumes() {
	for v := range g.scratch.VolumesInUse() {
		v.Measure()
	}
}

// KeepMeasuring is called for each measure apart, since a disk can hang.
func KeepMeasuring(ctx context.Context, measure func()) {
	for ctxtime.Beat(ctx, MeasureEvery) {
		measure()
	}
}
