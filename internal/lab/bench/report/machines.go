package report

import (
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/swarmbox/swarmbox/internal/lab/bench/usage"
)

// stealWindow is how many samples in a row show a machine's worst theft: about as long as a lease.
const stealWindow = 10

// A Machine is one of the test bed, and how it fared from the start of the load to the end of the run.
type Machine struct {
	usage.Machine
	// PeakPhaseCores is all that it ran in the peak phase.
	PeakPhaseCores float64 `json:"peak_phase_cores"`
	// Stolen is the share of its CPU that its hypervisor took, and WorstStolen that of its worst 10 s.
	Stolen            float64 `json:"stolen"`
	WorstStolen       float64 `json:"worst_stolen"`
	LeastAvailableMiB uint64  `json:"least_available_mib"`
}

func (r *Report) summarize(m usage.Machine) Machine {
	summary := Machine{Machine: m}
	summary.Samples = nil
	samples := slices.DeleteFunc(slices.Clone(m.Samples), func(s usage.Sample) bool {
		return r.secondsTo(s) < 0 || r.secondsTo(s) > float64(len(r.Seconds))
	})
	if len(samples) < 2 {
		return summary
	}
	stolen := func(samples []usage.Sample) float64 {
		return rounded(coresOver(samples, func(s usage.Sample) int { return s.StolenMs }) / float64(max(m.Cores, 1)))
	}
	summary.Stolen, summary.LeastAvailableMiB = stolen(samples), math.MaxUint64
	for i, s := range samples {
		summary.LeastAvailableMiB = min(summary.LeastAvailableMiB, s.AvailableMiB)
		if i >= min(stealWindow, len(samples)-1) {
			summary.WorstStolen = max(summary.WorstStolen, stolen(samples[max(0, i-stealWindow):i+1]))
		}
	}
	peak, from := r.Workload.PeakPhase()
	samples = slices.DeleteFunc(samples, func(s usage.Sample) bool {
		return r.secondsTo(s) < from.Seconds() || r.secondsTo(s) > from.Seconds()+float64(peak.Seconds)
	})
	summary.PeakPhaseCores = rounded(coresOver(samples, func(s usage.Sample) int { return s.CPUMs[usage.Everything] }))
	return summary
}

// coresOver averages some CPU time from the first sample to the last.
func coresOver(samples []usage.Sample, ms func(usage.Sample) int) float64 {
	if len(samples) < 2 {
		return 0
	}
	total := 0
	for _, s := range samples[1:] {
		total += ms(s)
	}
	return float64(total) / float64(max(1, samples[len(samples)-1].UnixMs-samples[0].UnixMs))
}

func (r *Report) printMachines(w io.Writer) {
	for _, m := range r.Machines {
		fmt.Fprintf(w, "%s: %.2f of %d cores in the peak phase, %.0f%% stolen and %.0f%% in its worst 10 s, at least %d MiB available\n",
			m.Host, m.PeakPhaseCores, m.Cores, 100*m.Stolen, 100*m.WorstStolen, m.LeastAvailableMiB)
	}
}
