package linux

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/egress"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

const (
	// measureEvery is how soon a worker notices a change in its host's free disk, or in its limits on processes.
	measureEvery = time.Second

	// processesPerSandbox is the least that a sandbox of the default shape needs.
	processesPerSandbox = leastDefaultProcesses + helperProcesses
	// ownProcesses are left for workers' threads and their spawners.
	ownProcesses = 128
	// Those, and the margin of memory, are enough for fewWorkers. Each further worker takes this much, and a MiB for every few of its spare slots.
	fewWorkers, processesPerWorker, memoryPerWorkerMiB, sparesPerMiB = 4, 16, 14, 3

	filesPerDisk      = 5 // its file, its loop device, its root, and two in /sys
	filesPerContainer = filesPerDisk + filesPerBase + 1

	// A worker leaves this fraction of its host's memory for itself and the kernel, and at least ownMemoryMiB.
	ownMemoryFraction, ownMemoryMiB = 16, 256
	// ownDiskMiB is the least that a worker's own files and its images are taken to need.
	ownDiskMiB = 128
)

// spareFiles are the descriptors that the slots leave. What is not shared out below is for starts, results and the lease.
type spareFiles int64

func (f spareFiles) calls() int64       { return int64(f) / 3 / filesPerCall }
func (f spareFiles) sandboxes() int64   { return int64(f)/2 - reservedFiles/4 }
func (f spareFiles) unusedDisks() int64 { return int64(f) / 12 / (filesPerDisk + filesPerBase) } // and as many bases

// connections is the part of the sandboxes' share that they borrow as they connect: all that a full worker leaves, or else a quarter.
func (f spareFiles) connections(maxLive int) int64 {
	return max(f.sandboxes()-int64(maxLive)*(filesPerContainer+egress.OwnDescriptors), f.sandboxes()/4)
}

func (r *linuxRuntime) Needs(spec *sandbox.Spec) admission.Supplies {
	needs := admission.Supplies{
		CPUMillis: int64(sandbox.CPURequestMillis(spec)), MemoryMiB: r.memoryNeededMiB(spec),
		Processes: r.maxProcesses(spec) + helperProcesses,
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

// memoryNeededMiB counts the result, which an init keeps outside the sandbox's cgroup. The margin has room for one of the default
// size, and for that of a sandbox which has the host to itself.
func (r *linuxRuntime) memoryNeededMiB(spec *sandbox.Spec) int64 {
	request, result := int64(sandbox.MemoryRequestMiB(spec)), (int64(spec.MaxResultBytes)-sandbox.DefaultResultBytes)>>20
	return max(request, min(request+result, r.memoryMiB-r.workersMiB.Load()))
}

func (r *linuxRuntime) BorrowFrom(lender runtime.Lender) { r.lender = lender }

func (r *linuxRuntime) SpareMemoryBytes() int64 {
	room := r.memory.hostHeadroom() // of whose margin the worker itself may use much
	return room.freeBytes - room.marginBytes/4
}

func (r *linuxRuntime) Supplies() admission.Supplies {
	return admission.Supplies{
		CPUMillis:   r.cpuMillis,
		DiskMiB:     r.diskMiB.Load(),
		MemoryMiB:   r.memoryMiB - r.workersMiB.Load(),
		Descriptors: r.spareFiles.sandboxes() - r.spareFiles.connections(r.slots.maxLive) - r.lingeringFiles.Load(),
		Processes:   r.processLimit.Load() - ownProcesses,
		Exhausted:   r.exhausted(),
	}
}

func (r *linuxRuntime) exhausted() string {
	switch {
	case r.hostLacksMemory.Load() || r.memoryEvictor.isShort.Load():
		return admission.MemoryIsShort
	case r.diskEvictor.isShort.Load():
		return admission.DiskIsShort
	}
	return r.totals.refusal()
}

func (r *linuxRuntime) DiskMiB() int64 { return r.diskSizeMiB }

// findSupplies finds what does not change while the worker runs.
func (r *linuxRuntime) findSupplies(config Config) (err error) {
	var disk unix.Statfs_t
	var dir unix.Stat_t
	if err := errors.Join(unix.Statfs(config.Dir, &disk), unix.Stat(config.Dir, &dir)); err != nil {
		return fmt.Errorf("measure the disk of %s: %w", config.Dir, err)
	}
	rootsOwn := disk.Bfree - disk.Bavail
	r.diskSizeMiB = max(int64(disk.Blocks-rootsOwn)*int64(disk.Bsize)>>20-max(ownDiskMiB, 3*diskspace.Requests.Floor(int64(disk.Blocks)*int64(disk.Bsize))>>20/2), 1)
	r.cpuMillis, r.memoryMiB = cmp.Or(config.CPUMillis, math.MaxInt64), cmp.Or(config.MemoryMiB, math.MaxInt64)

	// The same addresses are another cluster's in another network namespace.
	r.cluster = config.Cluster + identify("/proc/self/ns/net")
	_, memoryCgroup := memoryLimit()
	_, cpus := cpuLimit()
	r.sources = admission.Sources{CPU: r.source(cpus), Memory: r.source(identify(memoryCgroup))}
	scratch := &r.containers.scratch
	scratch.statistics, scratch.reserves = openStatistics(dir.Dev), canReserve(config.Dir, &disk)
	if scratch.demand, err = mapShared[diskspace.Demand](filepath.Join(r.hostDir, fmt.Sprint("disk-demand-", dir.Dev))); err != nil {
		return err
	}
	if !scratch.reserves { // or else the free room shows what others have promised
		r.sources.Disk = r.source(fmt.Sprint(dir.Dev))
	}
	r.totals.proc = "/proc"
	r.host.Row = r.dock.number
	r.strangers = openStrangers(r.cluster+identify(r.hostDir), r.dock.number)
	r.host.Strangers, r.undo = r.strangers, append(r.undo, r.strangers.close)
	if config.MemoryMiB != 0 { // or else the operator has shared the memory out
		r.strangers.memory.drawFrom("memory " + identify(memoryCgroup))
	}
	r.host.Promises, err = mapShared[admission.Promises](filepath.Join(r.hostDir, "promises-2")) // 0.4.0 has another layout
	return err
}

// source gives a supply the number that it has for the cluster's other workers on this host.
func (r *linuxRuntime) source(name string) uint64 {
	return uint64(hashBits(r.cluster+" "+name, 64))
}

// identify names a file whatever its path. It returns nothing if there is no such file.
func identify(path string) string {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return ""
	}
	return fmt.Sprint(stat.Dev, ":", stat.Ino)
}

// measureKernelLimits reads only what cannot hang.
func (e *enclosure) measureKernelLimits() {
	e.totals.measure()
	e.memory.findLimits()
	e.hostLacksMemory.Store(e.SpareMemoryBytes() < 0)
	e.forks.locate()
	limit, cgroup := e.forks.limit()
	sources := e.sources
	if cgroup != "" {
		sources.Processes = e.source(identify(cgroup))
		e.strangers.processes.drawFrom("pids " + identify(cgroup))
	}
	e.host.DrawFrom(sources)
	shareMemory, shareProcesses := e.host.Sharing(time.Now()) // the others are taken to be of this worker's size
	e.workersMiB.Store(max(shareMemory-fewWorkers, 0) * int64(memoryPerWorkerMiB+min(e.spareSlots, e.slots.maxLive)/sparesPerMiB))
	limit -= max(shareProcesses-fewWorkers, 0) * processesPerWorker
	e.processLimit.Store(limit)
	maxLive := int64(e.slots.maxLive) * shareProcesses
	e.defaultProcesses.Store(defaultProcesses(limit-ownProcesses, maxLive, e.forks.hostLimit()))
}

func (e *enclosure) warnOfProcessLimit() {
	fit, maxLive := max(e.Supplies().Processes/processesPerSandbox, 0), int64(e.containers.scratch.maxLive)
	if fit < maxLive {
		e.logger.Warn("a limit on processes leaves some slots unused: raise TasksMax, the container's pids limit or kernel.threads-max",
			"slots", maxLive, "usable", fit, "processes_needed", maxLive*processesPerSandbox+ownProcesses)
	}
}

func (e *enclosure) measureDisk() { e.diskMiB.Store(e.containers.scratch.roomMiB()) }

func (e *enclosure) measureVolumes() {
	volumes := map[*volume]bool{}
	for _, c := range e.containers.scratch.users() {
		for _, v := range c.volumes() {
			volumes[v] = true
		}
	}
	for v := range volumes {
		v.measure()
	}
}

// keepMeasuring is called for each measure apart, since a disk can hang.
func keepMeasuring(ctx context.Context, measure func()) {
	for ctxtime.Beat(ctx, measureEvery) {
		measure()
	}
}

// MemoryMiB is how much this process's host, and the cgroups that it is in, have for sandboxes.
func MemoryMiB() int64 {
	bytes, _ := memoryLimit()
	return bytes>>20 - max(bytes>>20/ownMemoryFraction, ownMemoryMiB)
}

// memoryLimit returns no cgroup if the limit is the host's size.
func memoryLimit() (bytes int64, cgroup string) {
	var host unix.Sysinfo_t
	_ = unix.Sysinfo(&host) // it cannot fail
	hostBytes := int64(host.Totalram) * int64(host.Unit)
	c, err := findCgroups()
	if err != nil {
		return hostBytes, ""
	}
	bytes, cgroup = c.memoryLimit()
	if bytes >= hostBytes {
		return hostBytes, ""
	}
	return bytes, cgroup
}

// memoryLimit counts memory.high too. Beyond that the kernel throttles the worker as well, until it loses its lease.
func (c *cgroups) memoryLimit() (bytes int64, cgroup string) {
	if c.v2 {
		return lowestLimit(c.memoryDir(), "memory.max", "memory.high")
	}
	return lowestLimit(c.memoryDir(), "memory.limit_in_bytes")
}

// lowestLimit returns the lowest number in the files of those names, in a cgroup and those above it, and the highest cgroup that has it.
func lowestLimit(dir string, files ...string) (lowest int64, cgroup string) {
	lowest = math.MaxInt64
	for _, dir := range withAncestors(dir) {
		for _, file := range files {
			limit, err := readNumber(dir+"/"+file, "")
			if err == nil && limit <= lowest { // it may be absent, or say "max"
				lowest, cgroup = limit, dir
			}
		}
	}
	return lowest, cgroup
}

// withAncestors returns a cgroup, and then those above it that this process can see.
func withAncestors(dir string) (dirs []string) {
	for ; dir != "" && exists(dir+"/cgroup.procs"); dir = filepath.Dir(dir) {
		dirs = append(dirs, dir)
	}
	return dirs
}
