package linux

import (
	"errors"
	"path/filepath"
	goruntime "runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// touchBytesPerSecond is how fast one CPU can take new memory.
	touchBytesPerSecond = 4 << 30
	// slowSwapBytes take long enough to read back from swap that a program's timers may fire.
	slowSwapBytes = 32 << 20
)

// memorySupply is the memory of a worker's sandboxes. It is bounded by the host, by the cgroups that the worker is in, and by its capacity.
type memorySupply struct {
	dock          *cgroups // nil if sandboxes have no limits
	capacityBytes int64    // 0 if it has none
	limits        atomic.Pointer[[]cgroupLimit]
}

type cgroupLimit struct {
	*cgroups
	bytes int64
}

func (*memorySupply) kind() apiv1.Supply { return apiv1.Supply_memory }

func (*memorySupply) bytesPerSecond() int64 {
	return touchBytesPerSecond * int64(goruntime.NumCPU())
}

// findLimits is called now and then, since an operator can change them.
func (m *memorySupply) findLimits() {
	var limits []cgroupLimit
	if m.dock != nil {
		hostBytes := hostSizeBytes()
		for _, dir := range withAncestors(filepath.Dir(m.dock.memoryDir())) {
			c := &cgroups{v2: m.dock.v2, dirs: []string{dir}}
			if bytes, setBy := c.memoryLimit(); setBy == dir && bytes < hostBytes {
				limits = append(limits, cgroupLimit{c, bytes})
			} else if bytes >= hostBytes {
				break
			}
		}
	}
	m.limits.Store(&limits)
}

// setShared has the kernel hold the sandboxes to the worker's capacity. At other times their own limits do.
func (m *memorySupply) setShared(shared bool) {
	limit := setting{file: "memory.limit_in_bytes", value: -1}
	if m.dock.v2 {
		limit = setting{file: "memory.max", value: "max"}
	}
	if shared && m.capacityBytes > 0 {
		const leftoverFraction = 32 // for what the kernel has yet to free of sandboxes that have ended
		limit.value = m.capacityBytes + m.capacityBytes/leftoverFraction
	}
	_ = apply(m.dock.memoryDir(), limit) // the evictor keeps to it either way
}

func (m *memorySupply) headroom() headroom {
	room := m.hostHeadroom()
	if m.capacityBytes > 0 {
		room = tighter(room, cgroupLimit{m.dock, m.capacityBytes}.headroom())
	}
	return room
}

// hostHeadroom leaves the worker's capacity out.
func (m *memorySupply) hostHeadroom() headroom {
	total, available := hostMemory()
	room := headroom{available, memoryMargin(total)}
	for _, limit := range *m.limits.Load() {
		room = tighter(room, limit.headroom())
	}
	return room
}

func tighter(a, b headroom) headroom {
	if a.spareBytes() < b.spareBytes() {
		return a
	}
	return b
}

func memoryMargin(totalBytes int64) int64 {
	return max(totalBytes/ownMemoryFraction, min(ownMemoryMiB<<20, totalBytes/4))
}

func (l cgroupLimit) headroom() headroom {
	return headroom{l.bytes - l.workingSetBytes(), memoryMargin(l.bytes)}
}

// hostSizeBytes saves a reading of /proc/meminfo, for which the kernel goes through every block device.
var hostSizeBytes = sync.OnceValue(func() int64 {
	totalBytes, _ := hostMemory()
	return totalBytes
})

func hostMemory() (totalBytes, availableBytes int64) {
	text, _ := readStart("/proc/meminfo")
	field := func(label string) int64 {
		_, rest, _ := strings.Cut(text, label)
		number, _, _ := strings.Cut(strings.TrimSpace(rest), " ")
		kib, _ := strconv.ParseInt(number, 10, 64)
		return kib << 10
	}
	return field("MemTotal:"), field("MemAvailable:")
}

// workingSetBytes leaves out cached files, which the kernel reclaims when it needs to.
func (c *cgroups) workingSetBytes() int64 {
	cached := map[string]int64{"total_active_file": 1, "total_inactive_file": 1}
	if c.v2 {
		cached = map[string]int64{"active_file": 1, "inactive_file": 1, "slab_reclaimable": 1}
	}
	used, _ := c.memoryUsedBytes() // a cgroup that has gone uses nothing
	return max(used-c.sumMemoryStat(cached), 0)
}

func (m *memorySupply) usedBy(b *borrower) int64 {
	c := b.slot.cgroups
	used, _ := c.memoryUsedBytes()
	if used <= b.requestBytes && b.reclaimedAt.IsZero() {
		return used
	}
	used = c.workingSetBytes()
	if !b.reclaimedAt.IsZero() {
		b.followSwap(used)
	}
	return used
}

// followSwap counts what is in swap against a sandbox's limit, which the kernel does not, and notices when it is read back.
func (b *borrower) followSwap(workingSetBytes int64) {
	c := b.slot.cgroups
	swapped := c.swappedBytes()
	if b.swappedBytes-swapped > slowSwapBytes {
		b.stalls.noteSwapIn()
		b.swappedBytes = swapped
	}
	b.swappedBytes = max(b.swappedBytes, swapped)
	// Pages that move between two readings are in both, so the working set is read on each side.
	if swapped > 0 && swapped+min(workingSetBytes, c.workingSetBytes()) > b.limitBytes+slowSwapBytes {
		b.killForMemory(errors.New("with what it has in swap, it is over its limit"))
	}
}

func (c *cgroups) swappedBytes() int64 {
	if !c.v2 {
		return c.sumMemoryStat(map[string]int64{"swap": 1})
	}
	swapped, _ := readNumber(c.memoryDir()+"/memory.swap.current", "") // absent if swap is not counted
	return max(swapped-c.sumMemoryStat(map[string]int64{"swapcached": 1}), 0)
}

// reclaim lets the sandbox use swap only meanwhile. Otherwise it would swap at its limit, and not be killed.
func (m *memorySupply) reclaim(p *process, bytes int64) {
	var host unix.Sysinfo_t
	_ = unix.Sysinfo(&host) // it cannot fail
	swap, reclaim := setting{file: "memory.swappiness", value: 100}, setting{file: "memory.force_empty", value: 1}
	if m.dock.v2 {
		swap, reclaim = setting{file: "memory.swap.max", value: "max"}, setting{file: "memory.reclaim", value: bytes}
	}
	dir := p.slot.cgroups.memoryDir()
	if host.Freeswap > 0 && apply(dir, swap) == nil {
		defer func() { _ = apply(dir, setting{file: swap.file, value: 0}) }()
	}
	_ = apply(dir, reclaim) // it fails if it frees less
}
