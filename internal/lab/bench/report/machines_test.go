package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/bench/usage"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history/check"
)

func TestAMachinesTheftAndMemoryCountOnlyDuringTheRun(t *testing.T) {
	r := &Report{Figures: check.Figures{Seconds: make([]check.Second, 40)}}
	r.Workload = &workload.Workload{Phases: []workload.Phase{{Seconds: 10, CreatesPerS: 2}, {Seconds: 30, CreatesPerS: 1}}}
	m := usage.Machine{Cores: 4}
	for second := -20; second <= 40; second++ {
		s := usage.Sample{UnixMs: int64(1000 * second), CPUMs: map[string]int{usage.Everything: 1000}, AvailableMiB: uint64(100 - second)}
		switch {
		case second < 0:
			s.StolenMs, s.AvailableMiB = 4000, 1
		case second <= 10:
			s.CPUMs[usage.Everything] = 3000
		case second > 30:
			s.StolenMs = 1600
		}
		m.Samples = append(m.Samples, s)
	}
	want := Machine{Machine: usage.Machine{Cores: 4}, PeakPhaseCores: 3, Stolen: 0.1, WorstStolen: 0.4, LeastAvailableMiB: 60}
	require.Equal(t, want, r.summarize(m))
}
