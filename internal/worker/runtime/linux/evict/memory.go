package evict

import (
	"errors"
	goruntime "runtime"
	"slices"
	"sync/atomic"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// touchBytesPerSecond is how fast one CPU can take new memory.
	touchBytesPerSecond = 4 << 30
	// slowSwapBytes take long enough to read back from swap that a program's timers may fire.
	slowSwapBytes = 32 << 20
)

// MemorySupply is the memory of a worker's sandboxes. It is bounded by the host, by the cgroups that the worker is in, and by its capacity.
type MemorySupply struct {
	dock          *cgroup.Group   // nil if sandboxes have no limits
	CapacityBytes int64           // 0 if it has none
	above         []cgroup.Memory // the cgroups that the dock is in
	limits        atomic.Pointer[[]cgroupLimit]
}

type cgroupLimit struct {
	cgroup.Memory
	bytes int64
}

func (*MemorySupply) Kind() apiv1.Supply { return apiv1.Supply_memory }

func (*MemorySupply) BytesPerSecond() int64 {
	return touchBytesPerSecond * int64(goruntime.NumCPU())
}

// Begin takes the worker's cgroups, or nil, and its capacity, or 0.
func (m *MemorySupply) Begin(dock *cgroup.Group, capacityBytes int64) {
	m.dock, m.CapacityBytes = dock, capacityBytes
	m.FindLimits()
	if dock != nil {
		m.SetShared(false) // which a worker that was killed has not done
	}
}

// FindLimits is called now and then, since an operator can change them.
func (m *MemorySupply) FindLimits() {
	var limits []cgroupLimit
	if m.dock != nil && m.above == nil {
		m.above = m.dock.Memory().Ancestors()
	}
	lowest := hostSizeBytes()
	for _, above := range slices.Backward(m.above) {
		if bytes := above.OwnLimit(); bytes < lowest {
			lowest, limits = bytes, append(limits, cgroupLimit{above, bytes})
		}
	}
	m.limits.Store(&limits)
}

// SetShared has the kernel hold the sandboxes to the worker's capacity. At other times their own limits do.
func (m *MemorySupply) SetShared(shared bool) {
	var limitBytes int64
	if shared && m.CapacityBytes > 0 {
		const leftoverFraction = 32 // for what the kernel has yet to free of sandboxes that have ended
		limitBytes = m.CapacityBytes + m.CapacityBytes/leftoverFraction
	}
	_ = m.dock.Memory().SetLimit(limitBytes) // the evictor keeps to it either way
}

func (m *MemorySupply) Headroom() Headroom {
	room := m.HostHeadroom()
	if m.CapacityBytes > 0 {
		room = tighter(room, cgroupLimit{m.dock.Memory(), m.CapacityBytes}.Headroom())
	}
	return room
}

// HostHeadroom leaves the worker's capacity out.
func (m *MemorySupply) HostHeadroom() Headroom { return m.WithinCgroups(ReadHostMemory().Headroom()) }

func (m *MemorySupply) WithinCgroups(room Headroom) Headroom {
	for _, limit := range *m.limits.Load() {
		room = tighter(room, limit.Headroom())
	}
	return room
}

func tighter(a, b Headroom) Headroom {
	if a.SpareBytes() < b.SpareBytes() {
		return a
	}
	return b
}

// A worker leaves this fraction of its host's memory for itself and the kernel, and at least OwnMemoryMiB.
const OwnMemoryFraction, OwnMemoryMiB = 16, 256

func memoryMargin(totalBytes int64) int64 {
	return max(totalBytes/OwnMemoryFraction, min(OwnMemoryMiB<<20, totalBytes/4))
}

func (l cgroupLimit) Headroom() Headroom {
	return Headroom{l.bytes - l.WorkingSetBytes(), memoryMargin(l.bytes)}
}

func (m *MemorySupply) UsedBy(b *Borrower) int64 {
	c := b.Cgroups()
	used, _ := c.Memory().UsedBytes()
	if used <= b.requestBytes && b.reclaimedAt.IsZero() {
		return used
	}
	used = c.Memory().WorkingSetBytes()
	if !b.reclaimedAt.IsZero() {
		b.followSwap(used)
	}
	return used
}

// followSwap counts what is in swap against a sandbox's limit, which the kernel does not, and notices when it is read back.
func (b *Borrower) followSwap(workingSetBytes int64) {
	c := b.Cgroups()
	swapped := c.Memory().SwappedBytes()
	if b.swappedBytes-swapped > slowSwapBytes {
		b.NoteSwapIn()
		b.swappedBytes = swapped
	}
	b.swappedBytes = max(b.swappedBytes, swapped)
	// Pages that move between two readings are in both, so the working set is read on each side.
	if swapped > 0 && swapped+min(workingSetBytes, c.Memory().WorkingSetBytes()) > b.limitBytes+slowSwapBytes {
		b.KillForMemory(errors.New("with what it has in swap, it is over its limit"))
	}
}

func (*MemorySupply) Reclaim(b *Borrower, bytes int64) { b.Cgroups().Memory().Reclaim(bytes) }
