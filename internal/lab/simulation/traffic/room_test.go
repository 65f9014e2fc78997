//go:build !race

package traffic

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// These are the failures of journal/placement.md: the view may be wrong.

func TestSchedulersWithAStaleViewDoNotHerd(t *testing.T) {
	s := fleet().holding(0.88, 15*second, 90*second, 10).inBursts()
	s.ViewDelay = second
	check(t, s, func(t *testing.T, o *Outcome) {
		require.Less(t, o.AttemptsEach(), 1.15)
		require.Greater(t, accepted(o.Jobs), 0.995)
	})
}

func TestNorDoThreeHundred(t *testing.T) {
	s := Scenario{Schedulers: 300, Cells: 1, Workers: []Group{{500, 70}}, Hosts: 20, ViewDelay: second}
	check(t, s.holding(0.9, 15*second, 40*second, 10).inBursts(), func(t *testing.T, o *Outcome) {
		require.Less(t, o.AttemptsEach(), 1.25)
		require.Greater(t, accepted(o.Jobs), 0.999)
		require.Less(t, o.ToAnswer(99), 250*ms)
	})
}

func TestAGoodViewMakesLargeOffers(t *testing.T) {
	check(t, fleet().holding(0.5, 15*second, 90*second, 10), func(t *testing.T, o *Outcome) {
		require.Less(t, o.PerAccepted(o.Offers), 0.15)
	})
}

func TestLargeSandboxesDoNotStarve(t *testing.T) {
	s := fleet()
	s.Shapes = []Group{{997, 1}, {3, 48}}
	check(t, s.holding(0.88, 15*second, 180*second, 10), func(t *testing.T, o *Outcome) {
		require.Greater(t, accepted(o.Where(ofSize(48))), 0.75)
		require.Greater(t, accepted(o.Where(ofSize(1))), 0.95)
	})
}

func TestAFloodOfLargeSandboxesDoesNotStarveTheSmall(t *testing.T) {
	s := fleet()
	s.Workers, s.Shapes = []Group{{100, 64}}, []Group{{1, 1}, {1, 32}}
	check(t, s.holding(2, 15*second, 90*second, 10), func(t *testing.T, o *Outcome) {
		require.Greater(t, accepted(o.Where(ofSize(1))), 0.9)
	})
}

func TestALoneSchedulerFindsTheLastRoom(t *testing.T) {
	s := Scenario{Schedulers: 1, Cells: 1, Workers: []Group{{2000, 70}}, Hosts: 20}
	check(t, s.holding(0.97, 30*second, 35*second, 100), func(t *testing.T, o *Outcome) {
		require.Greater(t, accepted(o.Jobs), 0.999)
		require.Less(t, o.PerAccepted(o.Dials), 0.1)
	})
}

func TestAFullFleetRefusesAtOnceAndStaysFull(t *testing.T) {
	s := Scenario{Schedulers: 4, Cells: 1, Workers: []Group{{40, 70}}, Hosts: 4}
	check(t, s.holding(20, 5*second, 15*second, 20), func(t *testing.T, o *Outcome) {
		require.Less(t, o.Where((*Job).Refused).ToAnswer(99), 100*ms)
		require.Greater(t, o.StartedPerS(5*second, 15*second), 0.9*40*70/5)
		require.Less(t, o.PerAccepted(o.Offers), 3.0)
	})
}

func TestSchedulersThatBeganBeforeTheFleetUseAllOfIt(t *testing.T) {
	s := Scenario{Schedulers: 38, Cells: 1, Workers: []Group{{1000, 70}}, Hosts: 50, StartsPerS: 500, Lifetime: 80 * second}
	s.Phases = []Phase{{Length: 3 * second}, steady(3*second, 5000, 10)}
	check(t, s.with(Fault{HostLate, 0, 0, 49}), func(t *testing.T, o *Outcome) {
		require.Equal(t, 1.0, accepted(o.Jobs))
		require.Less(t, o.ToStart(99), 100*ms)
	})
}

func TestSoDoesAFewWorkersFleetUnderAFloodOfSingles(t *testing.T) {
	s := Scenario{Schedulers: 2, Cells: 1, Workers: []Group{{6, 1000}}, Hosts: 1, Lifetime: 5 * second, Phases: []Phase{steady(5*second, 18_000, 1)}}
	check(t, s, func(t *testing.T, o *Outcome) {
		require.Less(t, o.ToAnswer(99), 100*ms)
		require.Greater(t, o.StartedPerS(2*second, 5*second), 0.9*6000/5)
	})
}
