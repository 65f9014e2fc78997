package supplies

import (
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/evict"
)

// noteMemory decides what the host's memory still allows, given how many of the cluster's workers draw on it.
//
// The host is short as soon as its margin is touched. What is then available is mostly the cached code of its workers,
// and to reclaim that the kernel walks every cgroup. A cgroup's margin has no kernel to hold, and its workers may use most of it.
func (g *Gauge) noteMemory(host evict.HostMemory, workers int64) {
	room := g.Memory.WithinCgroups(host.Headroom())
	g.HostLacksMemory.Store(host.Headroom().SpareBytes() < 0 || room.BeyondWorkersBytes() < 0)

	others := max(workers-fewWorkers, 0) // which are taken to be of this one's size
	kernelMiB := others * int64(min(g.SpareSlots, g.MaxLive)/sparesPerMiB)
	unusedMiB := max(forSandboxesMiB(host.Total)-g.memoryMiB, 0) // of the host, if a cgroup limits the worker
	kernelMiB = max(kernelMiB, host.KernelExcessMiB()-unusedMiB)
	g.workersMiB.Store(others*memoryPerWorkerMiB + kernelMiB)
}

// memoryNeededMiB counts the result, which an init keeps outside the sandbox's cgroup. The margin has room for one of the default
// size, and for that of a sandbox which has the host to itself.
func (g *Gauge) memoryNeededMiB(spec *sandbox.Spec) int64 {
	request, result := int64(sandbox.MemoryRequestMiB(spec)), (int64(spec.MaxResultBytes)-sandbox.DefaultResultBytes)>>20
	return max(request, min(request+result, g.memoryMiB-g.workersMiB.Load()))
}

func (g *Gauge) SpareMemoryBytes() int64 {
	return g.Memory.HostHeadroom().BeyondWorkersBytes()
}

// MemoryMiB is how much this process's host, and the cgroups that it is in, have for sandboxes.
func MemoryMiB() int64 {
	bytes, _ := memoryLimit()
	return forSandboxesMiB(bytes)
}

func forSandboxesMiB(bytes int64) int64 {
	return bytes>>20 - max(bytes>>20/evict.OwnMemoryFraction, evict.OwnMemoryMiB)
}

// memoryLimit returns no cgroup if the limit is the host's size.
func memoryLimit() (bytes int64, dir string) {
	var host unix.Sysinfo_t
	_ = unix.Sysinfo(&host) // it cannot fail
	hostBytes := int64(host.Totalram) * int64(host.Unit)
	c, err := cgroup.Find()
	if err != nil {
		return hostBytes, ""
	}
	bytes, dir = c.Memory().LowestLimit()
	if bytes >= hostBytes {
		return hostBytes, ""
	}
	return bytes, dir
}
