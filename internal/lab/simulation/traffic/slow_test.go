//go:build !race

package traffic

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// These are failures in which something is slow or silent. The numbered bugs are in journal/bugs-found.md.

func TestASilentHostIsHedgedAround(t *testing.T) {
	s := fleet(steady(8*second, 2000, 1)).with(Fault{HostPaused, 2 * second, 5 * second, 1})
	check(t, s, func(t *testing.T, o *Outcome) {
		require.Equal(t, 1.0, accepted(o.Jobs))
		require.Less(t, o.ToAnswer(99), 100*ms)
		require.Less(t, o.ToAnswer(100), 250*ms)
	})
}

// The first design took this for overload, and refused up to 40%. The second did so if more came meanwhile.
func TestSlowIsNotBusy(t *testing.T) {
	for _, batch := range []int{1, 20} {
		t.Run(fmt.Sprint("by", batch), func(t *testing.T) {
			s := fleet(steady(20*second, 1700, batch), steady(10*second, 5000, batch)).with(Fault{WitnessesSlow, 4 * second, 40 * second, 0})
			s.Schedulers, s.Lifetime = 4, 500*ms
			check(t, s, func(t *testing.T, o *Outcome) { require.Equal(t, 1.0, accepted(o.Jobs)) })
		})
	}
}

// See journal/bugs/window-on-slow-links.md. A create takes five of these hops.
func TestARiseOnSlowLinksIsNotAFlood(t *testing.T) {
	for _, lateMs := range []int{50, 200, 500, 950} {
		for _, perS := range []float64{40, 400} {
			for _, lateAt := range []time.Duration{0, 3 * second, 9 * second, 10 * second, 11 * second, 14 * second} {
				t.Run(fmt.Sprint(lateMs, "ms-from-", lateAt, "-at-", perS), func(t *testing.T) {
					s := Scenario{Schedulers: 1, Cells: 1, Workers: []Group{{6, 4000}}, Hosts: 6, Lifetime: second}
					s.Phases = []Phase{steady(10*second, perS, 1), steady(20*second, 3*perS, 1)}
					check(t, s.with(Fault{WorkersLate, lateAt, 20 * second, lateMs}), func(t *testing.T, o *Outcome) {
						require.Equal(t, 1.0, accepted(o.Jobs))
						require.Less(t, o.ToAnswer(99), time.Duration(5*lateMs)*ms+second)
					})
				})
			}
		}
	}
}

// Each refusal takes a second there, and there are few tokens to try again with.
func TestAHostsShortStallOnSlowLinksRefusesNothing(t *testing.T) {
	s := Scenario{Schedulers: 3, Cells: 1, Workers: []Group{{6, 4000}}, Hosts: 1, Lifetime: second, Phases: []Phase{steady(25*second, 120, 1)}}
	faults := []Fault{{WorkersLate, 3 * second, 20 * second, 950}}
	for at := 12 * second; at < 20*second; at += second {
		faults = append(faults, Fault{StartsStalled, at, 800 * ms, 1})
	}
	check(t, s.with(faults...), func(t *testing.T, o *Outcome) {
		require.Equal(t, 1.0, accepted(o.Jobs))
		require.Less(t, o.ToAnswer(99), callTimeout)
	})
}

func TestLinksThatGetSlowerInASurgeCauseNoRefusals(t *testing.T) {
	s := Scenario{Schedulers: 1, Cells: 1, Workers: []Group{{6, 4000}}, Hosts: 6, Lifetime: second}
	s.Phases = []Phase{steady(10*second, 200, 1), steady(20*second, 2000, 1)}
	check(t, s.with(Fault{WorkersLate, 0, 11 * second, 100}, Fault{WorkersLate, 11 * second, 30 * second, 600}), func(t *testing.T, o *Outcome) {
		require.Equal(t, 1.0, accepted(o.Jobs))
	})
}

func TestAFloodOnSlowLinksStartsWhatTheFleetCanTake(t *testing.T) {
	s := oneMachine(steady(4*second, 1000, 100), steady(20*second, 1.4*bestRate, 100))
	check(t, s.with(Fault{WorkersLate, 0, 40 * second, 200}), func(t *testing.T, o *Outcome) {
		t.Logf("%.0f started a second in the flood", o.StartedPerS(14*second, 24*second))
		require.Greater(t, o.StartedPerS(14*second, 24*second), 0.6*bestRate)
	})
}

func TestAFloodOnSlowLinksDoesNotOutlastThem(t *testing.T) {
	for _, lateMs := range []int{50, 200, 950} {
		t.Run(fmt.Sprint(lateMs, "ms"), func(t *testing.T) {
			s := oneMachine(steady(4*second, 1000, 100), steady(26*second, 2*bestRate, 100))
			check(t, s.with(Fault{WorkersLate, 2 * second, 8 * second, lateMs}), func(t *testing.T, o *Outcome) {
				require.Greater(t, o.StartedPerS(22*second, 30*second), 0.85*bestRate)
				require.Less(t, o.Sent(22*second, 30*second).ToAnswer(99), 4*second)
			})
		})
	}
}

// Nothing queues for a CPU during the stall, so it is the hosts that must bound what they let in.
func TestAFloodThatBeginsInAStallIsHeldBack(t *testing.T) {
	s := oneMachine(steady(2*second, 1000, 100), steady(16*second, 3*bestRate, 100))
	check(t, s.with(Fault{WitnessesPaused, 1800 * ms, 2 * second, 0}), func(t *testing.T, o *Outcome) {
		require.Less(t, o.ToStart(99), 5*second)
		require.Less(t, o.Sent(4*second, 10*second).ToAnswer(99), 1500*ms)
		require.Less(t, o.Sent(10*second, 18*second).ToAnswer(99), 250*ms)
		require.Greater(t, o.StartedPerS(10*second, 18*second), 0.8*bestRate)
	})
}

// As in the fault scenario slow-not-busy: two seconds' creates win their keys at once, on a host that has a fifth to spare.
func TestTheBurstAfterAStallIsWaitedOut(t *testing.T) {
	s := Scenario{Schedulers: 4, Cells: 1, Workers: []Group{{16, 1000}}, Hosts: 1, Cores: 32, StartsPerS: 2100, Lifetime: 3 * second}
	s.Phases = []Phase{steady(24*second, 1700, 20)}
	check(t, s.with(Fault{WitnessesPaused, 10 * second, 2 * second, 0}), func(t *testing.T, o *Outcome) {
		require.Equal(t, 1.0, accepted(o.Jobs))
		require.Less(t, o.Sent(12*second, 16*second).AttemptsEach(), 2.0)
		require.Less(t, o.Sent(12*second, 24*second).ToStart(100), 3*second)
	})
}

// Bug 7.
func TestAHedgeDoesNotMakeACreateNeedAFrozenLedger(t *testing.T) {
	s := fleet(steady(3*second, 100, 1)).with(Fault{LedgerPaused, second, 5 * second, 0}, Fault{WitnessesPaused, 2 * second, 250 * ms, 0})
	check(t, s, func(t *testing.T, o *Outcome) {
		require.Equal(t, 1.0, accepted(o.Jobs))
		require.Less(t, o.ToAnswer(100), 300*ms)
	})
}

// Bug 3.
func TestWaitingForWitnessesIsNotARefusal(t *testing.T) {
	s := fleet(steady(10*second, 200, 1)).with(Fault{WitnessesPaused, 2 * second, 5 * second, 0})
	check(t, s, func(t *testing.T, o *Outcome) { require.Equal(t, 1.0, accepted(o.Jobs)) })
}

func TestACellWithoutWitnessesHoldsUpNoOther(t *testing.T) {
	s := fleet(steady(10*second, 2000, 1)).with(Fault{WitnessesPaused, 2 * second, 6 * second, 0})
	s.Cells = 2
	check(t, s, func(t *testing.T, o *Outcome) {
		require.Less(t, o.Where(func(j *Job) bool { return j.Home == 1 }).ToAnswer(99), 50*ms)
		require.Equal(t, 1.0, accepted(o.Sent(9*second, 10*second)))
	})
}

func TestACellWithoutWitnessesTakesNoOthersSlots(t *testing.T) {
	s := Scenario{Schedulers: 1, Cells: 2, Workers: []Group{{3, 200}}, Hosts: 6, Lifetime: 50 * ms, Phases: []Phase{steady(12*second, 500, 5)}}
	check(t, s.with(Fault{WitnessesPaused, 2 * second, 8 * second, 0}), func(t *testing.T, o *Outcome) {
		healthy := o.Where(func(j *Job) bool { return j.Home == 1 })
		require.Equal(t, 1.0, accepted(healthy))
		require.Less(t, healthy.ToAnswer(99), 100*ms)
	})
}

// Bug 9.
func TestASchedulerThatHasNotSeenTheFleetRefusesNothing(t *testing.T) {
	s := fleet(steady(3*second, 100, 1))
	s.ViewDelay = 4 * second
	check(t, s, func(t *testing.T, o *Outcome) {
		require.Positive(t, o.Jobs[0].Errors)
		require.Equal(t, 1.0, accepted(o.Jobs))
	})
}

// Bug 14, and the fault suite on a cold machine.
func TestTheOnlyHostsShortStallRefusesNothing(t *testing.T) {
	s := fleet(steady(4*second, 600, 1)).with(Fault{StartsStalled, second, 1500 * ms, 1})
	s.Schedulers, s.Hosts, s.Cores = 48, 1, 32
	check(t, s, func(t *testing.T, o *Outcome) { require.Equal(t, 1.0, accepted(o.Jobs)) })
}

// Bug 6.
func TestALongStallIsRefusedAndOverWithinASecond(t *testing.T) {
	s := fleet(steady(9*second, 1500, 10)).with(Fault{StartsStalled, 2 * second, 4 * second, 1})
	s.Hosts = 1
	check(t, s, func(t *testing.T, o *Outcome) {
		require.Zero(t, o.Share(func(j *Job) bool { return j.Accepted() && j.AnsweredAt > 3100*ms && j.AnsweredAt < 6*second }))
		after := o.Sent(7*second, 9*second)
		require.Equal(t, 1.0, accepted(after))
		require.Greater(t, o.StartedPerS(6*second, 7*second), 1500.0)
		require.Less(t, after.ToStart(99), 300*ms)
	})
}

// In the first run at the customer's size, one machine went on being sent creates that started 23 s late.
func TestASickHostIsLeftAloneWithinASecond(t *testing.T) {
	s := Scenario{Schedulers: 100, Cells: 2, Workers: []Group{{1000, 70}}, Hosts: 10, StartsPerS: 1000, Lifetime: 10 * second}
	s.Phases = []Phase{steady(12*second, 5000, 1)}
	check(t, s.with(Fault{StartsSlow, 2 * second, time.Minute, 1}), func(t *testing.T, o *Outcome) {
		later := o.Sent(3*second, 12*second)
		t.Logf("of the later creates, it was first offered %.4f and took %.4f",
			later.Share(func(j *Job) bool { return j.FirstHost == 0 }), later.Share(func(j *Job) bool { return j.Host == 0 }))
		require.Equal(t, 1.0, accepted(o.Jobs))
		require.Less(t, later.Share(func(j *Job) bool { return j.Host == 0 }), 0.002)
		require.Less(t, later.AttemptsEach(), 1.03)
	})
}

// It still starts all that it is sent, so it refuses nothing.
func TestAStarvedHostGetsLittleUntilItRecovers(t *testing.T) {
	s := Scenario{Schedulers: 100, Cells: 2, Workers: []Group{{1000, 70}}, Hosts: 10, StartsPerS: 1000, Lifetime: 10 * second}
	s.Phases = []Phase{steady(24*second, 2000, 1)}
	check(t, s.with(Fault{HostStarved, 2 * second, 10 * second, 1}), func(t *testing.T, o *Outcome) {
		firstOffered := func(j *Job) bool { return j.FirstHost == 0 }
		during, after := o.Sent(5*second, 12*second), o.Sent(20*second, 24*second)
		t.Logf("it was first offered %.4f, and afterwards %.4f; p99 to start %v", during.Share(firstOffered), after.Share(firstOffered), during.ToStart(99))
		require.Equal(t, 1.0, accepted(o.Jobs))
		require.Less(t, during.Share(firstOffered), 0.045)
		require.Greater(t, after.Share(firstOffered), 0.07)
	})
}

func TestAHostThatJoinsEmptyIsNotSwamped(t *testing.T) {
	s := Scenario{Schedulers: 30, Cells: 1, Workers: []Group{{1000, 70}}, Hosts: 5, StartsPerS: 1500, Cores: 8}
	s = s.holding(0.72, 20*second, 25*second, 10).with(Fault{HostLate, 0, 18 * second, 1})
	check(t, s, func(t *testing.T, o *Outcome) {
		require.Equal(t, 1.0, accepted(o.Sent(18*second, 25*second)))
		require.Less(t, o.ToStart(100), second)
	})
}
