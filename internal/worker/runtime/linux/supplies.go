package linux

import (
	"context"
	"math"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/egress"
)

const (
	// measureEvery is how soon a worker notices a change in its host's free disk, or in its limits on processes.
	measureEvery = time.Second

	// processesPerSandbox allows for its init and a few visitors.
	processesPerSandbox = MaxProcesses + 8
	// ownProcesses are left for the worker's threads and its spawners.
	ownProcesses = 128

	filesPerDisk      = 3 // its file, its loop device and its root
	filesPerContainer = filesPerDisk + 1

	// A worker leaves this fraction of its host's memory for itself and the kernel, and at least ownMemoryMiB.
	ownMemoryFraction, ownMemoryMiB = 16, 256
)

// spareFiles are the descriptors that the slots leave. What is not shared out below is for starts, results and the lease.
type spareFiles int64

func (f spareFiles) calls() int64       { return int64(f) / 3 / filesPerCall }
func (f spareFiles) sandboxes() int64   { return int64(f)/2 - reservedFiles/4 }
func (f spareFiles) unusedDisks() int64 { return int64(f) / 12 / filesPerDisk }

func (r *linuxRuntime) Needs(spec *sandbox.Spec) admission.Supplies {
	needs := admission.Supplies{DiskMiB: int64(spec.DiskMib), Descriptors: egress.MostDescriptors(len(spec.AllowNetwork)), Processes: processesPerSandbox}
	if spec.Image != "" {
		needs.Descriptors += filesPerContainer
	}
	return needs
}

func (r *linuxRuntime) Supplies() admission.Supplies {
	return admission.Supplies{
		DiskMiB:     r.diskMiB.Load(),
		Descriptors: r.spareFiles.sandboxes() - r.lingeringFiles.Load(),
		Processes:   r.processLimit.Load() - ownProcesses,
	}
}

func (e *enclosure) measureProcesses() {
	e.forks.locate()
	e.processLimit.Store(e.forks.limit())
}

func (e *enclosure) warnOfProcessLimit() {
	fit, slots := max(e.Supplies().Processes/processesPerSandbox, 0), int64(e.containers.scratch.slots)
	if fit < slots {
		e.logger.Warn("a limit on processes leaves some slots unused: raise TasksMax, the container's pids limit or kernel.threads-max",
			"slots", slots, "usable", fit, "processes_needed", slots*processesPerSandbox+ownProcesses)
	}
}

func (e *enclosure) measureDisk() { e.diskMiB.Store(e.containers.scratch.roomMiB()) }

func (e *enclosure) noticeStalls() {
	volumes := map[*volume]bool{}
	for _, c := range e.containers.scratch.users() {
		volumes[c.disk.volume], volumes[c.image.volume] = true, true
	}
	for v := range volumes {
		v.noticeStall()
	}
}

// keepMeasuring is called for each measure apart, since a disk can hang.
func keepMeasuring(ctx context.Context, measure func()) {
	for ctxtime.Sleep(ctx, measureEvery) {
		measure()
	}
}

// MemoryMiB is how much this process's host, and the cgroups that it is in, have for sandboxes.
func MemoryMiB() int64 {
	var host unix.Sysinfo_t
	_ = unix.Sysinfo(&host) // it cannot fail
	bytes := int64(host.Totalram) * int64(host.Unit)
	if c, err := findCgroups(); err == nil {
		bytes = min(bytes, lowestLimit(c.memoryDir(), "memory.max"), lowestLimit(c.memoryDir(), "memory.limit_in_bytes"))
	}
	return bytes>>20 - max(bytes>>20/ownMemoryFraction, ownMemoryMiB)
}

// lowestLimit returns the lowest number in the files of that name, in a cgroup and those above it.
func lowestLimit(dir, file string) int64 {
	lowest := int64(math.MaxInt64)
	for _, dir := range withAncestors(dir) {
		limit, err := readNumber(dir+"/"+file, "")
		if err == nil { // or else it is absent, or says "max"
			lowest = min(lowest, limit)
		}
	}
	return lowest
}

// withAncestors returns a cgroup, and then those above it that this process can see.
func withAncestors(dir string) (dirs []string) {
	for ; dir != "" && unix.Access(dir+"/cgroup.procs", unix.F_OK) == nil; dir = filepath.Dir(dir) {
		dirs = append(dirs, dir)
	}
	return dirs
}
