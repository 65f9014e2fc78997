package report

import (
	"fmt"
	"math"
	"slices"
)

const (
	// A cluster is serving in a second if this share of that second's offers started on time.
	servingFraction = 0.95
	// An offer has this long to start, so a fault that comes sooner can make it miss.
	inFlightS = 1
	// Faults that begin within this long leave no whole second between them, and have one recovery.
	togetherS = inFlightS + 2
)

// holdToExpectations applies the workload's limits that the checker does not.
func (r *Report) holdToExpectations() {
	expect := r.Workload.Expect
	if limit, lost := expect.MaxLost, r.Lost+r.ResultLost; limit != nil && float64(lost) > *limit {
		r.fail(runnerRule, fmt.Sprintf("%d sandboxes or results were lost, and max_lost is %g", lost, *limit))
	}
	atMost := func(name string, got float64, limit *float64) {
		if limit != nil && got > *limit {
			r.fail(runnerRule, fmt.Sprintf("%s is %g, over the limit of %g", name, got, *limit))
		}
	}
	atMost("start_p999_ms", r.Slowest.Start.P999Ms, expect.StartP999Ms)
	atMost("start_max_ms", r.Slowest.Start.MaxMs, expect.StartMaxMs)
	atMost("unstarted_max_ms", r.Slowest.Unstarted.MaxMs, expect.UnstartedMaxMs)
	for _, rule := range expect.Exercises {
		if r.Cases[rule] == 0 {
			r.fail(runnerRule, "nothing put "+rule+" to the test")
		}
	}
	for _, f := range r.Faults {
		if limit := expect.ServingWithinS; limit != nil && !r.outlasted(f) && (f.ServingAfterS == nil || *f.ServingAfterS > *limit) {
			r.fail(runnerRule, fmt.Sprintf("the cluster was not serving within %g s of the end of %s at %.1f s", *limit, f.Do, *f.UntilS))
		}
		if limit := expect.RecoversWithinS; limit != nil && (f.RecoveredAfterS == nil || *f.RecoveredAfterS > *limit) {
			r.fail(runnerRule, fmt.Sprintf("the cluster was not serving within %g s of the start of %s at %.1f s", *limit, f.Do, f.FromS))
		}
	}
}

// outlasted says whether a fault never ended, or another was still in force when it did.
func (r *Report) outlasted(f Fault) bool {
	return f.UntilS == nil || slices.ContainsFunc(r.Faults, func(other Fault) bool {
		return other.FromS <= *f.UntilS && (other.UntilS == nil || *other.UntilS > *f.UntilS)
	})
}

// addRecoveries sets each fault's ServingAfterS and RecoveredAfterS.
func (r *Report) addRecoveries() {
	for i, f := range r.Faults {
		r.Faults[i].RecoveredAfterS = r.servingAfter(f.FromS, f.FromS+togetherS)
		if !r.outlasted(f) {
			r.Faults[i].ServingAfterS = r.servingAfter(*f.UntilS, *f.UntilS)
		}
	}
}

// servingAfter returns how long after fromS the cluster began to serve in every second, up to the first fault after calmFromS.
func (r *Report) servingAfter(fromS, calmFromS float64) (afterS *float64) {
	calmUntil := min(r.Workload.Length().Seconds(), float64(len(r.Seconds)))
	for _, next := range r.Faults {
		if next.FromS > calmFromS {
			calmUntil = min(calmUntil, next.FromS-inFlightS)
		}
	}
	// Walk back from the end of the calm, so that a relapse counts too.
	for second := int(calmUntil) - 1; second >= int(math.Floor(fromS)) && r.serving(second); second-- {
		afterS = new(rounded(max(0, float64(second)-fromS)))
	}
	return afterS
}

func (r *Report) serving(second int) bool {
	s := r.Seconds[second]
	return s.Offered > 0 && float64(s.OnTime) >= servingFraction*float64(s.Offered)
}
