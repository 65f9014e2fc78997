// Package report joins the checker's verdict on a run with what the runner noted, and presents the
// two as JSON, as text and as a page of plots. docs/bench.md defines each figure.
package report

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/lab/bench/counters"
	"github.com/swarmbox/swarmbox/internal/lab/bench/load"
	"github.com/swarmbox/swarmbox/internal/lab/bench/usage"
	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/lab/history/check"
)

const (
	// runnerRule is the rule that the runner's own Problems break.
	runnerRule = "runner"
	// A generator whose p99 is later than this is mentioned. Latencies include its lateness anyway.
	lateMs = 10
	// So many of a fault's victims are named.
	namedVictims = 16
)

// speedRules can be broken by a slow machine alone.
var speedRules = []string{"expect", "P12.no-stall"}

// A Report is all that is known of one run.
type Report struct {
	Name string `json:"name"`
	// Passed means no violation, no missed expectation and no fault left out.
	Passed            bool              `json:"passed"`
	Violations        []check.Violation `json:"violations"`
	FaultsNotInjected []string          `json:"faults_not_injected"`
	Unchecked         []string          `json:"unchecked"`

	PeakPhaseStartedPerS float64 `json:"peak_phase_started_per_s"`
	ResultBytes          int64   `json:"result_bytes"`
	// DrainS is from the end of the last phase to the last second in which a result was read.
	DrainS float64 `json:"drain_s"`
	// GeneratorLate is that of the worst shard.
	GeneratorLate load.Lateness `json:"generator_late"`
	Shards        int           `json:"shards"`
	// Roles sums Machines.
	Roles map[string]usage.Role `json:"roles"`
	// PeakPhaseCores is each role's average over the peak phase, and Cores that over each second.
	PeakPhaseCores map[string]float64 `json:"peak_phase_cores"`
	// Counters are by role, over the peak phase, if they were asked for.
	Counters map[string]*counters.Role `json:"counters,omitempty"`
	Images   *Images                   `json:"images,omitempty"`
	Faults   []Fault                   `json:"faults"`

	Setting
	check.Figures
	Cases map[string]int64     `json:"cases"`
	Cores map[string][]float64 `json:"cores"`
	// Sizes are the most that each role took in each minute.
	Sizes    map[string][]usage.Size `json:"sizes"`
	Machines []Machine               `json:"machines"`
}

// A Fault is one that was injected. Its times count from the start of the load.
type Fault struct {
	Do      string   `json:"do"`
	Victims int      `json:"victims"`
	Nodes   []string `json:"nodes"`
	FromS   float64  `json:"from_s"`
	// UntilS is nil if it was never undone.
	UntilS *float64 `json:"until_s"`
	// ServingAfterS is how long after its end the cluster served again. It is nil if it did not
	// before the next fault or the end of the load, or if another fault outlasted this one.
	ServingAfterS *float64 `json:"serving_after_s"`
	// RecoveredAfterS is the same from its start, whether or not it ended.
	RecoveredAfterS *float64 `json:"recovered_after_s"`
}

// New needs the findings of every shard of the check, and the notes of every process of the run.
func New(findings []*check.Findings, notes []Notes) (*Report, error) {
	verdict, err := check.Conclude(findings...)
	if err != nil {
		return nil, err
	}
	settings := slices.DeleteFunc(slices.Clone(notes), func(n Notes) bool { return n.Setting == nil })
	if len(settings) != 1 || settings[0].Setting.Start != findings[0].Meta.Start {
		return nil, errors.New("the notes of load shard 0, of the run that was checked, are needed exactly once")
	}
	r := &Report{
		Setting: *settings[0].Setting, Name: settings[0].Setting.Workload.Name,
		Figures: verdict.Figures, Violations: verdict.Violations, Unchecked: verdict.Unchecked, Cases: verdict.Cases,
		FaultsNotInjected: []string{}, Faults: []Fault{}, Roles: map[string]usage.Role{},
		Cores: map[string][]float64{}, PeakPhaseCores: map[string]float64{}, Sizes: map[string][]usage.Size{},
	}
	for _, n := range notes {
		r.add(n)
	}
	r.addRates()
	if want := settings[0].Shard.Count; r.Shards != want {
		r.fail(runnerRule, fmt.Sprintf("there are notes from %d load shards, and the load had %d", r.Shards, want))
	}
	r.addRecoveries()
	r.holdToExpectations()
	if len(r.Faults)+len(r.FaultsNotInjected) == 0 {
		for _, f := range r.Workload.Faults {
			r.FaultsNotInjected = append(r.FaultsNotInjected, f.String()+": no fault log was given")
		}
	}
	r.Passed = len(r.Violations)+len(r.FaultsNotInjected) == 0
	return r, nil
}

func (r *Report) add(n Notes) {
	r.FaultsNotInjected = append(r.FaultsNotInjected, n.NotInjected...)
	for _, problem := range n.Problems {
		r.fail(runnerRule, problem)
	}
	for _, f := range n.Faults {
		r.addFault(f)
	}
	if s := n.Shard; s != nil {
		r.Shards++
		r.ResultBytes += s.ResultBytes
		r.GeneratorLate = load.Lateness{P99Ms: max(r.GeneratorLate.P99Ms, s.Late.P99Ms), MaxMs: max(r.GeneratorLate.MaxMs, s.Late.MaxMs)}
	}
	if n.Counters != nil {
		r.Counters = n.Counters
	}
	if n.Images != nil {
		r.Images = n.Images
		if most := int64(downloadsPerImage * r.Workload.Images.Count); n.Images.Downloads > most && len(r.Workload.Faults) == 0 {
			r.fail(runnerRule, fmt.Sprintf("the registry sent %d manifests and blobs, and the images have only %d", n.Images.Downloads, most))
		}
	}
	if n.Machine != nil {
		r.addMachine(*n.Machine)
	}
}

// addMachine spreads each sample evenly over the seconds of the run that it covers.
func (r *Report) addMachine(m usage.Machine) {
	for name, role := range m.Roles {
		r.Roles[name] = r.Roles[name].Plus(role)
		if r.Cores[name] == nil {
			r.Cores[name] = make([]float64, len(r.Seconds))
		}
	}
	r.addSizes(m.Samples)
	for i := 1; i < len(m.Samples); i++ {
		from, until := r.secondsTo(m.Samples[i-1]), r.secondsTo(m.Samples[i])
		for second := max(0, int(from)); from < until && second < len(r.Seconds) && float64(second) < until; second++ {
			for name, ms := range m.Samples[i].CPUMs {
				r.Cores[name][second] += float64(ms) / 1000 * overlap(second, from, until) / (until - from)
			}
		}
	}
	r.Machines = append(r.Machines, r.summarize(m))
}

func (r *Report) secondsTo(s usage.Sample) float64 {
	return (time.Duration(s.UnixMs)*time.Millisecond - time.Duration(r.Start)).Seconds()
}

// overlap is how much of a second lies between two times.
func overlap(second int, from, until float64) float64 {
	return max(0, min(until, float64(second+1))-max(from, float64(second)))
}

func rounded(x float64) float64 { return math.Round(x*100) / 100 }

func (r *Report) addFault(f history.Fault) {
	fault := Fault{Do: f.Do, Victims: len(f.Nodes), Nodes: f.Nodes[:min(len(f.Nodes), namedVictims)], FromS: f.From.Sub(r.Start).Seconds()}
	if f.Until != 0 {
		fault.UntilS = new(f.Until.Sub(r.Start).Seconds())
	}
	r.Faults = append(r.Faults, fault)
}

func (r *Report) fail(rule, summary string) {
	r.Violations = append(r.Violations, check.Violation{
		Rule: rule, Promise: "the run itself goes as planned", Count: 1, Example: check.Example{Summary: summary},
	})
}

func (r *Report) addRates() {
	peak, start := r.Workload.PeakPhase()
	from, until := start.Seconds(), start.Seconds()+float64(peak.Seconds)
	for i, second := range r.Seconds {
		weight := overlap(i, from, until) / float64(peak.Seconds)
		r.PeakPhaseStartedPerS += weight * float64(second.Started)
		for name, cores := range r.Cores {
			r.PeakPhaseCores[name] += weight * cores[i]
			cores[i] = rounded(cores[i])
		}
		if second.Read > 0 {
			r.DrainS = max(0, float64(i+1)-r.Workload.Length().Seconds())
		}
	}
	r.PeakPhaseStartedPerS = rounded(r.PeakPhaseStartedPerS)
}

// BrokenPromises returns the violations that a slow machine alone would not explain.
func (r *Report) BrokenPromises() []check.Violation {
	return slices.DeleteFunc(slices.Clone(r.Violations), func(v check.Violation) bool { return slices.Contains(speedRules, v.Rule) })
}

// Print writes the report for a person, with Summary last.
func (r *Report) Print(w io.Writer) {
	verdict := check.Verdict{Violations: r.Violations, Cases: r.Cases, Unchecked: r.Unchecked, Figures: r.Figures}
	verdict.Print(w)
	for _, fault := range r.FaultsNotInjected {
		fmt.Fprintln(w, "NOT INJECTED:", fault)
	}
	if late := r.GeneratorLate; late.P99Ms > lateMs {
		fmt.Fprintf(w, "note: the generator itself was late, by %.1f ms at the p99 and %.1f ms at worst; the latencies include that\n", late.P99Ms, late.MaxMs)
	}
	if i := r.Images; i != nil {
		fmt.Fprintf(w, "images: %d, of %.0f MiB in all, pulled ahead in %.1f s; the registry answered %d requests, %d of them downloads\n",
			r.Workload.Images.Count, i.MiB, i.PullS, i.Requests, i.Downloads)
	}
	r.printMachines(w)
	var roles []string
	for _, name := range slices.Sorted(maps.Keys(r.Roles)) {
		roles = append(roles, fmt.Sprintf("%s %.2f cores %.0f MiB", name, r.PeakPhaseCores[name], r.Roles[name].PeakMiB))
	}
	fmt.Fprintln(w, "CPU in the peak phase, and peak memory:", strings.Join(roles, ", "))
	fmt.Fprintln(w, r.Summary())
}

// Summary is one line.
func (r *Report) Summary() string {
	outcome := "PASSED"
	if !r.Passed {
		outcome = "FAILED"
	}
	return fmt.Sprintf("%s %s: %.0f started/s, worst second %.3f, p99 ms: accept %.1f running %.1f refuse %.1f result %.0f, "+
		"%d peak live, %d lost, %.3f attempts per create, %d violations, %d faults not injected",
		outcome, r.Describe(), r.PeakPhaseStartedPerS, r.WorstSecondFraction, r.AcceptP99Ms, r.RunningP99Ms, r.RefuseP99Ms, r.ResultP99Ms,
		r.PeakLive, r.Lost+r.ResultLost, r.AttemptsPerCreate, len(r.Violations), len(r.FaultsNotInjected))
}
