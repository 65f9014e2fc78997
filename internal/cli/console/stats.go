package console

import (
	"fmt"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Stats shows what a live sandbox uses, each beside its limit.
func (c Console) Stats(stats *apiv1.Stats) {
	table(c, []*apiv1.Stats{stats}, "CPU_MILLIS CPU_SECONDS MEMORY_MIB CACHED_MIB PEAK_MIB DISK_MIB", func(s *apiv1.Stats) []any {
		of := func(used float64, limit uint32) string {
			if limit == 0 {
				return ""
			}
			return fmt.Sprintf("%.0f of %d", used, limit)
		}
		return []any{
			of(s.CpuUsedMillis, s.CpuMillis), fmt.Sprintf("%.2f", s.CpuS), of(s.MemoryUsedMib, s.MemoryMib),
			fmt.Sprintf("%.0f", s.CachedMib), fmt.Sprintf("%.0f", s.PeakMemoryMib), of(s.DiskUsedMib, s.DiskMib),
		}
	})
}
