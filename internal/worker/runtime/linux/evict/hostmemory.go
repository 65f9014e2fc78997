package evict

import (
	"strconv"
	"strings"
	"sync"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// HostMemory is what /proc/meminfo says, in bytes.
type HostMemory struct {
	Total, available int64
	// kernel is what the kernel holds and cannot reclaim. No request covers most of it: cgroups, namespaces, mounts and inits.
	kernel int64
}

// hostSizeBytes saves a reading of /proc/meminfo, for which the kernel goes through every block device.
var hostSizeBytes = sync.OnceValue(func() int64 { return ReadHostMemory().Total })

func ReadHostMemory() HostMemory {
	var buffer [4096]byte
	text, _ := kernel.ReadInto(buffer[:], "/proc/meminfo")
	return ParseHostMemory(text)
}

func ParseHostMemory(meminfo string) HostMemory {
	field := func(label string) int64 {
		_, rest, _ := strings.Cut(meminfo, label)
		number, _, _ := strings.Cut(strings.TrimSpace(rest), " ")
		kib, _ := strconv.ParseInt(number, 10, 64)
		return kib << 10
	}
	return HostMemory{
		Total: field("MemTotal:"), available: field("MemAvailable:"),
		kernel: field("SUnreclaim:") + field("KernelStack:") + field("PageTables:") + field("Percpu:"),
	}
}

func (h HostMemory) Headroom() Headroom { return Headroom{h.available, memoryMargin(h.Total)} }

// KernelExcessMiB is the kernel's memory beyond the half of the margin that is meant for it.
func (h HostMemory) KernelExcessMiB() int64 { return max(h.kernel-memoryMargin(h.Total)/2, 0) >> 20 }

// BeyondWorkersBytes is what is free of memory, if the workers themselves may use much of the margin.
func (h Headroom) BeyondWorkersBytes() int64 { return h.FreeBytes - h.MarginBytes/4 }
