package pool

import (
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
)

func LimitsOf(spec *sandbox.Spec, processes int64) cgroup.Limits {
	return cgroup.Limits{
		CPUMillis: int64(spec.CpuMillis), QuotaMillis: int64(spec.CpuMillis), WeightMillis: int64(sandbox.CPURequestMillis(spec)),
		MemoryBytes: int64(spec.MemoryMib) << 20, Processes: processes,
	}
}
