package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history/check"
)

// judged returns the report of a run whose first fault is over at 1.5 s. Each mark is a second, in which
// the cluster served if it is a plus.
func judged(marks string, expect workload.Expect, later ...Fault) *Report {
	r := &Report{Faults: append([]Fault{{UntilS: new(1.5)}}, later...), Cases: map[string]int64{"P8.fence": 1}}
	r.Workload = &workload.Workload{Phases: []workload.Phase{{Seconds: workload.Seconds(len(marks))}}, Expect: expect}
	for _, mark := range marks {
		r.Seconds = append(r.Seconds, check.Second{Offered: 100, OnTime: map[rune]int64{'+': 95, '-': 94}[mark]})
	}
	r.addRecoveries()
	r.holdToExpectations()
	return r
}

func TestServingLateOrNotForGoodFails(t *testing.T) {
	expect := workload.Expect{ServingWithinS: new(2.0)}
	require.Empty(t, judged("---+++", expect).Violations)
	require.Equal(t, 1.5, *judged("---+++", expect).Faults[0].ServingAfterS)
	for _, marks := range []string{"----++", "--++-+", "--+++-", "------"} {
		require.Len(t, judged(marks, expect).Violations, 1, marks)
	}
}

func TestOnlyOffersThatTheNextFaultCaughtAreLeftOut(t *testing.T) {
	expect, next := workload.Expect{ServingWithinS: new(2.0)}, Fault{FromS: 6}
	require.Empty(t, judged("---++--", expect, next).Violations)
	require.Len(t, judged("---+-+-", expect, next).Violations, 1)
}

func TestARuleWithNoCasesFails(t *testing.T) {
	require.Empty(t, judged("++", workload.Expect{Exercises: []string{"P8.fence"}}).Violations)
	require.Len(t, judged("++", workload.Expect{Exercises: []string{"P9.lost-in-time"}}).Violations, 1)
}

func TestRecoveryIsCountedFromAFaultsStartThoughItNeverEnds(t *testing.T) {
	for seconds, want := range map[string]*float64{"++++++--++": new(2.0), "++++++-+-+": new(3.0), "++++++-++-": nil} {
		r := judged(seconds, workload.Expect{RecoversWithinS: new(2.0)}, Fault{FromS: 6})
		require.Equal(t, want, r.Faults[1].RecoveredAfterS, seconds)
		require.Equal(t, want == nil || *want > 2, len(r.Violations) > 0, seconds)
	}
}
