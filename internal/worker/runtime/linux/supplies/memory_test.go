package supplies

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/evict"
)

// suppliesOn returns what a lone worker of so much memory offers on a host of 32 GiB.
func suppliesOn(memoryMiB, availableMiB, slabMiB int64) admission.Supplies {
	r := &Gauge{memoryMiB: memoryMiB, MaxLive: 1, MemoryEvictor: new(evict.Evictor), DiskEvictor: new(evict.Evictor)}
	r.Memory.FindLimits()
	r.noteMemory(evict.ParseHostMemory(fmt.Sprintf(`MemTotal:       33554432 kB
MemAvailable:   %d kB
SReclaimable:    4194304 kB
SUnreclaim:     %d kB
KernelStack:      102400 kB
PageTables:       102400 kB
SecPageTables:         0 kB
Percpu:           102400 kB
`, availableMiB<<10, slabMiB<<10)), 1)
	return r.Supplies()
}

func TestAHostRefusesCreatesBeforeItHasToReclaimItsWorkers(t *testing.T) {
	const declared = math.MaxInt64 // as with --memory-mib, when no promise is counted
	require.Empty(t, suppliesOn(declared, 2100, 13_000).Exhausted)
	require.Equal(t, admission.MemoryIsShort, suppliesOn(declared, 2000, 13_000).Exhausted)
}

func TestTheKernelsMemoryIsNotPromised(t *testing.T) {
	const hostMiB = 30 << 10
	require.EqualValues(t, hostMiB, suppliesOn(hostMiB, 20_000, 500).MemoryMiB, "the margin has room for some")
	require.EqualValues(t, hostMiB+1024-13_300, suppliesOn(hostMiB, 15_000, 13_000).MemoryMiB)
	require.EqualValues(t, 1000, suppliesOn(1000, 15_000, 13_000).MemoryMiB, "a small cgroup still fits")
}
