package metrics

import (
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// maxReportedRuns bounds the series that name a run.
const maxReportedRuns = 50

const rerun, spoiled = "rerun", "spoiled"

var (
	unscored = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "swarmbox_scheduler_unscored_total", Help: "Outcomes that clients did not score, by whether they ran the job again, and why.",
	}, []string{"fate", "cause"})
	unscoredByRun = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "swarmbox_scheduler_unscored_by_run_total", Help: "The same, for the runs that reported any most recently.",
	}, []string{"run", "fate", "cause"})

	reportedMu   sync.Mutex
	reportedRuns []string // the latest last
)

func init() {
	for _, cause := range apiv1.Unscored_Cause_name { // shown as 0 at first, so that a rise is seen
		unscored.WithLabelValues(rerun, cause)
		unscored.WithLabelValues(spoiled, cause)
	}
}

// ObserveUnscored adds a client's report to the counts.
func ObserveUnscored(report *apiv1.ReportUnscoredRequest) {
	reportedMu.Lock()
	defer reportedMu.Unlock()
	reportedRuns = append(slices.DeleteFunc(reportedRuns, func(run string) bool { return run == report.Run }), report.Run)
	if len(reportedRuns) > maxReportedRuns {
		unscoredByRun.DeletePartialMatch(prometheus.Labels{"run": reportedRuns[0]})
		reportedRuns = reportedRuns[1:]
	}
	for _, count := range report.Counts {
		cause, isKnown := apiv1.Unscored_Cause_name[int32(count.Cause)]
		if !isKnown {
			cause = apiv1.Unscored_other.String()
		}
		for fate, n := range map[string]uint32{rerun: count.Reruns, spoiled: count.Spoiled} {
			if n > 0 {
				unscored.WithLabelValues(fate, cause).Add(float64(n))
				unscoredByRun.WithLabelValues(report.Run, fate, cause).Add(float64(n))
			}
		}
	}
}
