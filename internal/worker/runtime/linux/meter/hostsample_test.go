package meter

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestCPUTimesAreThoseOfProcStat(t *testing.T) {
	const text = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 100 200 300 400 500 600 700 800 900 0\ncpu12 0 0 0 100 0 0 0 0\nintr 5\n"
	require.Equal(t, []CPUTimes{
		timesOf(0, procfs.CPUStat{User: 1, Nice: 2, System: 3, Idle: 4, Iowait: 5, IRQ: 6, SoftIRQ: 7, Steal: 8}), timesOf(12, procfs.CPUStat{Idle: 1}),
	}, parseCPUTimes([]byte(text)))
	require.NotEmpty(t, readCPUTimes())
}
