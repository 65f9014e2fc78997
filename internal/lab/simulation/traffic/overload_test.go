//go:build !race

package traffic

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// These offer more than can be done.

// oneMachine can start about bestRate sandboxes a second, in large batches.
func oneMachine(phases ...Phase) Scenario {
	return Scenario{
		Schedulers: 4, Cells: 2, Workers: []Group{{40, 7000}}, Hosts: 1, Cores: 8, OneMachine: true, Lifetime: second, Phases: phases,
	}
}

const bestRate = 11_000

func TestTheBestRateIsTheBest(t *testing.T) {
	check(t, oneMachine(steady(8*second, 1.1*bestRate, 100)), func(t *testing.T, o *Outcome) {
		require.InEpsilon(t, bestRate, o.StartedPerS(5*second, 8*second), 0.1)
	})
}

func floodLimits(best float64, answerWithin time.Duration) func(*testing.T, *Outcome) {
	return func(t *testing.T, o *Outcome) {
		t.Logf("%.0f started a second in the flood", o.StartedPerS(5*second, 17*second))
		require.Greater(t, o.StartedPerS(5*second, 17*second), 0.85*best)
		require.Less(t, o.Where((*Job).Accepted).ToAnswer(99), answerWithin)
		require.Less(t, o.Where((*Job).Refused).ToAnswer(99), answerWithin)
		require.Less(t, o.ToStart(99), second)
		before, after := o.Sent(0, 2*second), o.Sent(19*second, 21*second)
		require.Equal(t, 1.0, accepted(after))
		require.Less(t, after.ToAnswer(99), 2*before.ToAnswer(99))
	}
}

func flood(calm, perS float64, batch int) []Phase {
	return []Phase{steady(2*second, calm, batch), steady(15*second, perS, batch), steady(4*second, calm, batch)}
}

func TestAFloodOfTheCPU(t *testing.T) {
	// Taking and refusing a single call costs CPU too, so singles are held to what that leaves.
	for _, c := range []struct {
		perS, best float64
		batch      int
	}{{15_000, 8500, 1}, {30_000, 7000, 1}, {50_000, bestRate, 100}} {
		t.Run(fmt.Sprint(c.perS, "by", c.batch), func(t *testing.T) {
			check(t, oneMachine(flood(1000, c.perS, c.batch)...), floodLimits(c.best, 250*ms))
		})
	}
}

// The fleet takes it all until the sandboxes begin to exit, so at first it is no surge.
func TestAFloodThatOnlyLaterIsTooMuch(t *testing.T) {
	s := oneMachine(flood(1000, 1.45*bestRate, 100)...)
	s.Lifetime = 3 * second
	check(t, s, func(t *testing.T, o *Outcome) {
		require.Less(t, o.ToAnswer(99), 2500*ms)
		require.Less(t, o.Sent(12*second, 21*second).ToAnswer(99), 250*ms)
		require.Greater(t, o.StartedPerS(12*second, 17*second), 0.85*bestRate)
	})
	for _, seed := range []uint64{2, 3} { // few others show late answers
		require.Less(t, s.Run(seed).Sent(12*second, 21*second).ToAnswer(99), 250*ms, "seed %d", seed)
	}
}

func TestAFloodOfTheKernel(t *testing.T) {
	s := oneMachine(flood(500, 10_000, 1)...)
	s.Cores, s.StartsPerS = 32, 3000
	check(t, s, floodLimits(s.StartsPerS, 250*ms))
}

// The collapse of journal/messages-per-sandbox.md: many schedulers, each with few creates for a cell.
func TestAFloodOfAWideFleet(t *testing.T) {
	s := Scenario{Schedulers: 30, Cells: 30, Workers: []Group{{20, 700}}, Hosts: 3, Cores: 2, Lifetime: second, Phases: flood(1000, 8000, 1)}
	check(t, s, floodLimits(3500, second))
}

func TestWavesOnANearlyFullFleet(t *testing.T) {
	const wave, every, startsPerS = 12_000, 8 * second, 10 * 500
	s := Scenario{Schedulers: 4, Cells: 1, Workers: []Group{{250, 70}}, Hosts: 10, StartsPerS: 500, Insist: true, Lifetime: 2 * second}
	s.Shapes, s.Phases = []Group{{90, 1}, {9, 4}, {1, 16}}, []Phase{{Length: 4 * every, Every: every, PerS: wave / every.Seconds(), Batch: 100}}
	check(t, s, func(t *testing.T, o *Outcome) {
		for at := time.Duration(0); at < 4*every; at += every {
			jobs := o.Sent(at, at+every)
			limit := 0.3 + 1.25*float64(len(jobs))/startsPerS
			t.Logf("%d running in %v, of %.2f s", len(jobs), jobs.ToStart(100), limit)
			require.Equal(t, 1.0, accepted(jobs))
			require.Less(t, jobs.ToStart(100).Seconds(), limit)
		}
	})
}

func TestABurstIsNotAFlood(t *testing.T) {
	check(t, oneMachine(Phase{Length: 6 * second, Every: 2 * second, PerS: 0.3 * bestRate, Batch: 100}), func(t *testing.T, o *Outcome) {
		require.Equal(t, 1.0, accepted(o.Jobs))
	})
}

// By default it is only the first seconds of the launch.
func TestTheCustomersSize(t *testing.T) {
	s := Scenario{Schedulers: 300, Cells: 30, Workers: []Group{{1000, 70}}, Hosts: 128, StartsPerS: 1000, Lifetime: 80 * second}
	s.Phases = []Phase{steady(2*second, 40_000, 1)}
	if *full {
		s.Phases = []Phase{steady(79*second, 40_000, 1), steady(20*second, 25_000, 1)}
	}
	check(t, s, func(t *testing.T, o *Outcome) {
		require.Greater(t, accepted(o.Jobs), 0.9999)
		require.Less(t, o.ToAnswer(99), 100*ms)
	})
}
