package meter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/admission"
)

func TestStolenTimeShrinksAHostsBurst(t *testing.T) {
	for name, c := range map[string]struct {
		second CPUTimes
		burst  int64
	}{
		"none":                    {CPUTimes{work: 600, idle: 200}, 256},
		"half of a busy host":     {CPUTimes{work: 400, stolen: 400}, 128},
		"half of what it wanted":  {CPUTimes{work: 200, idle: 400, stolen: 200}, 128},
		"an idle host's wake-ups": {CPUTimes{work: 10, idle: 780, stolen: 10}, 250},
	} {
		host, before := admission.Host{Starts: &admission.Starts{}, Cores: 8, Boot: time.Now()}, CPUTimes{work: 5000}
		var ticks HostTicks
		ticks.MeasureStolen([]CPUTimes{before}, host)
		now := time.Now()
		ticks.MeasureStolen([]CPUTimes{before, c.second}, host)
		burst, _ := host.Allows(now, false)
		require.InDelta(t, c.burst, burst, 1, name)
	}
}

func TestOneWorkerOfAHostMeasuresForAll(t *testing.T) {
	var ticks HostTicks
	require.True(t, ticks.TakeTurn())
	ticks.readAtNs.Add(int64(MeasureStolenEvery / 2)) // in case this test is held up
	require.False(t, ticks.TakeTurn())
}
