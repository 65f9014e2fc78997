//go:build !race

package traffic

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// wide is a sixth of the customer's launch in single creates. As at full size, a scheduler has five
// creates a second for each cell and a worker little more than one, so nobody has much to batch or to
// learn from. The witnesses' machines use half of their packets.
func wide(faults ...Fault) Scenario {
	return Scenario{
		Schedulers: 100, Cells: 12, Workers: []Group{{420, 70}}, Hosts: 10, Lifetime: 80 * second,
		SchedulerMachines: 4, WitnessMachines: 3, PacketsPerS: 32_000, Hiccups: 5 * second,
		Phases: []Phase{steady(14*second, 6600, 1)}, Faults: faults,
	}
}

func TestAStallCostsOnlyAsLongAsItLasts(t *testing.T) {
	const at = 5 * second
	for name, stall := range map[string]Fault{
		"a third of the witnesses":  {WitnessMachinesPaused, at, second, 1},
		"two thirds":                {WitnessMachinesPaused, at, second, 2},
		"every witness":             {WitnessMachinesPaused, at, second, 3},
		"every witness for longer":  {WitnessMachinesPaused, at, 2 * second, 3},
		"a sixth of the schedulers": {SchedulersPaused, at, second, 17},
		"every scheduler":           {SchedulersPaused, at, second, 100},
		"a host":                    {HostPaused, at, 2 * second, 1},
		"every host":                {HostPaused, at, second, 10},
	} {
		t.Run(name, func(t *testing.T) {
			check(t, wide(stall), func(t *testing.T, o *Outcome) {
				usual, over := o.MessagesEach(2*second, at), at+stall.Lasts
				for s := time.Duration(0); s < 14*second; s += second {
					t.Logf("second %d: %.1f messages each, p99 %v", s/second, o.MessagesEach(s, s+second), o.Sent(s, s+second).ToAnswer(99).Round(ms))
				}
				require.Equal(t, 1.0, accepted(o.Jobs))
				// Work that was held up is done just afterwards, so the stall and its end count as one.
				require.Less(t, o.MessagesEach(at, over+2*second), 1.3*usual)
				for s := over + 2*second; s < 14*second; s += second {
					require.Less(t, o.MessagesEach(s, s+second), 1.3*usual)
				}
				require.Less(t, o.Sent(over+2*second, 14*second).ToAnswer(99), 250*ms)
			})
		})
	}
}

// noisy is one cell's share of the customer's launch, on machines like those of the full-size runs.
func noisy(faults ...Fault) Scenario {
	return Scenario{
		Schedulers: 1, Cells: 1, Workers: []Group{{1250, 70}}, Hosts: 18, Cores: 4, Lifetime: 80 * second, Noisy: true, Clients: 8,
		Phases: []Phase{steady(12*second, 1667, 1)}, Faults: faults,
	}
}

func TestABusyLaneIsHurriedAtLittleCost(t *testing.T) {
	check(t, noisy(), func(t *testing.T, o *Outcome) {
		require.Equal(t, 1.0, accepted(o.Jobs))
		require.Less(t, o.Sent(2*second, 12*second).ToAnswer(50), 27*ms)
		require.Less(t, o.AttemptsEach(), 1.1)
		require.Less(t, o.Share((*Job).Logged), 0.2)
		require.Less(t, o.MessagesEach(2*second, 12*second), 3.0)
	})
}

func TestADeadRelayHardlySlowsABusyLane(t *testing.T) {
	check(t, noisy(Fault{WitnessMachinesPaused, 3 * second, 8 * second, 1}), func(t *testing.T, o *Outcome) {
		require.Equal(t, 1.0, accepted(o.Jobs))
		require.Less(t, o.Sent(3*second, 11*second).ToAnswer(80), 90*ms)
	})
}

func TestAHurriedLaneOutlastsAFrozenLedger(t *testing.T) {
	check(t, noisy(Fault{LedgerPaused, 4 * second, 5 * second, 0}), func(t *testing.T, o *Outcome) {
		require.Equal(t, 1.0, accepted(o.Jobs))
		for s := 4 * second; s < 9*second; s += second {
			require.Less(t, o.Sent(s, s+second).ToAnswer(98), second)
		}
	})
}
