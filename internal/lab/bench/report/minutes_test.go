package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/bench/usage"
	"github.com/swarmbox/swarmbox/internal/lab/history/check"
)

func TestSizesAreTheMostOfEachMinuteAddedOverMachines(t *testing.T) {
	memory := func(total, largest float64) usage.Size {
		return usage.Size{Memory: usage.Amount{TotalMiB: total, LargestMiB: largest}}
	}
	at := func(second int64, size usage.Size) usage.Sample {
		return usage.Sample{UnixMs: 1000 * second, Sizes: map[string]usage.Size{"ledger": size}}
	}
	r := &Report{Figures: check.Figures{Minutes: make([]check.Percentiles, 3)}, Sizes: map[string][]usage.Size{}}
	r.addSizes([]usage.Sample{at(20, memory(30, 20)), at(40, memory(10, 5)), at(60, memory(40, 25)), at(200, memory(50, 30))})
	r.addSizes([]usage.Sample{at(-5, memory(100, 100))})
	require.Equal(t, []usage.Size{memory(130, 100), memory(40, 25), memory(50, 30)}, r.Sizes["ledger"])
	require.Contains(t, r.minuteCharts()[1].SVG(), "3 min")
}
