package oracle

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
)

// snapshotStoredS is how long a snapshot may be pending, and so die with its machine.
const snapshotStoredS = 30

// partBytes is the unit in which a launch may read its layers from the store.
const partBytes = 4 << 20

var (
	unmeasured = math.NaN()
	never      = math.Inf(1)
)

// A Gate is one figure of a run, with its bound.
type Gate struct {
	Name          string
	Figure, Bound float64
	AtLeast       bool
	// Waived says that the test bed cannot have this figure.
	Waived bool
}

// Passed is false for a figure that was not measured, unless it is waived.
func (g Gate) Passed() bool {
	if g.Waived {
		return true
	}
	if g.AtLeast {
		return g.Figure >= g.Bound
	}
	return g.Figure <= g.Bound
}

func (g Gate) String() string {
	word, bound, figure := "FAIL", "at most", fmt.Sprintf("%.4g", g.Figure)
	if g.Waived {
		word = "-"
	} else if g.Passed() {
		word = "ok"
	}
	if g.AtLeast {
		bound = "at least"
	}
	if math.IsNaN(g.Figure) {
		figure = "not measured"
	}
	return fmt.Sprintf("%-4s  %-32s %12s  (%s %g)", word, g.Name, figure, bound, g.Bound)
}

// Judge returns every gate of a run. baseline is the record of its Workload.Baseline, or nil.
func Judge(r, baseline *Record) []Gate {
	atMost := func(name string, figure, bound float64) Gate { return Gate{name, figure, bound, false, false} }
	atLeast := func(name string, figure, bound float64) Gate { return Gate{name, figure, bound, true, false} }
	w, pause := r.Workload, cmp.Or(r.Pause, &Pause{SwappedFraction: &unmeasured})
	var sleepers []*Sleeper
	for _, s := range pause.Sleepers {
		sleepers = append(sleepers, s)
	}
	return []Gate{
		atLeast("density.graded-over-baseline", r.gain(baseline), 2.5),
		atMost("density.slowdown-p99", quantile(0.99, r.Commands, func(c Command) float64 { return c.TookS })/quantile(0.5, r.AloneS, itself), 2),
		atMost("images.stored-over-distinct", cmp.Or(float64(r.StoreBytes), unmeasured)/r.distinctBytes(), 1.5),
		atMost("images.launch-reads-over-parts", r.readsOfEachPart(), 2),
		atMost("cold.answered-p99-s", r.coldP99(), 10),
		atMost("forks.stop-p99-s", quantile(0.99, r.SnapshotStopsS, itself), 1),
		atMost("forks.same-worker-p99-s", r.forkP99(true), 2),
		atMost("forks.other-worker-p99-s", r.forkP99(false), 10),
		atMost("commands.added-p99-ms", quantile(0.99, r.Commands, func(c Command) float64 { return 1000 * (c.TookS - c.OwnS) }), 20),
		atMost("commands.errors", float64(len(r.Errors)), 0),
		atMost("pause.stopped-after-s", quantile(1, sleepers, pause.stoppedAfter), 5),
		{Name: "pause.memory-freed", Figure: *cmp.Or(pause.SwappedFraction, &unmeasured), Bound: 0.5, AtLeast: true, Waived: pause.SwappedFraction == nil},
		atMost("pause.answered-p99-s", quantile(0.99, sleepers, func(s *Sleeper) float64 { return cmp.Or(s.AnsweredS, never) - pause.ResumedS }), 30),
		atMost("pause.spanning-scored", fraction(pause.Spanning, func(s Spanning) bool { return s.FrozenS <= 0.8 }), 0),
		atMost("pause.spanning-timed-out", fraction(pause.Spanning, func(s Spanning) bool { return s.Reason != "completed" }), 0),
		// As for expect.fair_within_s, a tenant has its half once it gets 90% of that.
		atLeast("tenants.least-share", quantile(0, r.Shares, func(s Share) float64 { return min(s.Starts, s.Room) }), 0.45),
		atMost("faults.not-done", float64(len(w.Faults)-len(r.Faults)), 0),
		atMost("faults.lost-on-live-machines", fraction(r.Rollouts, r.lostUnexcused), 0),
		atMost("faults.not-kept-after-notice", fraction(r.rollouts(r.hadNotice), func(o *Rollout) bool { return o.Verdict == nil || r.Wrong(o) }), 0),
		atMost("faults.keys-changed", float64(r.KeysChanged)/float64(r.KeysRepeated), 0),
		atMost("faults.results-changed", float64(r.ResultsChanged)/float64(r.ResultsReread), 0),
		atMost("verdicts.wrong", fraction(r.Rollouts, r.Wrong), 0),
		atMost("verdicts.missing", fraction(r.Rollouts, func(o *Rollout) bool { return o.Verdict == nil && len(o.Losses) == 0 }), 0),
		atMost("verdicts.wasted", fraction(r.Rollouts, r.wasted), 0.001),
		atMost("verdicts.evicted", fraction(r.Rollouts, evicted), 0.001),
		atMost("verdicts.evicted-of-longest", fraction(r.longest(), evicted), 0.01),
		atMost("verdicts.evicted-of-largest", fraction(r.largest(), evicted), 0.01),
	}
}

// Wrong says whether a rollout has a verdict other than its seed's. That includes a command that ran twice or never, and a snapshot that differs.
func (r *Record) Wrong(o *Rollout) bool {
	return o.Verdict != nil && *o.Verdict != r.Workload.Verdict(r.Workload.Plan(o.Number))
}

// GradedPerHour leaves out the rollouts that were finished after the run's time was up.
func (r *Record) GradedPerHour() float64 {
	inTime := fraction(r.Rollouts, func(o *Rollout) bool { return o.Verdict != nil && o.GradedS <= r.Workload.Seconds })
	return inTime * float64(len(r.Rollouts)) * 3600 / r.Workload.Seconds
}

func (r *Record) gain(baseline *Record) float64 {
	if baseline == nil || baseline.Workload.Density != r.Workload.Baseline().Density || baseline.Workload.Seconds != r.Workload.Seconds {
		return unmeasured
	}
	return r.GradedPerHour() / cmp.Or(baseline.GradedPerHour(), unmeasured)
}

func (r *Record) rollouts(keep func(*Rollout) bool) []*Rollout {
	return slices.DeleteFunc(slices.Clone(r.Rollouts), func(o *Rollout) bool { return !keep(o) })
}

func (r *Record) cold() []*Rollout {
	return r.rollouts(func(o *Rollout) bool { return r.Workload.IsCold(o.Number) })
}

func wait(o *Rollout) float64 { return cmp.Or(o.AnsweredS, never) - o.DueS }

func (r *Record) coldP99() float64 {
	if len(r.cold()) != r.Workload.Cold.Count {
		return unmeasured
	}
	return quantile(0.99, r.cold(), wait)
}

// forkP99 leaves out forks that never answered, which are lost or missing.
func (r *Record) forkP99(sameWorker bool) float64 {
	return quantile(0.99, r.rollouts(func(o *Rollout) bool {
		return o.ParentWorker != "" && o.AnsweredS > 0 && (o.Worker == o.ParentWorker) == sameWorker
	}), wait)
}

// SandboxesShareOfCPU is their part of all that the workers' machines used. Lost sandboxes' time counts as the platform's.
func (r *Record) SandboxesShareOfCPU() float64 {
	busyS := 0.0
	for _, m := range r.Machines {
		busyS += m.BusyS
	}
	return r.SandboxCPUS / busyS
}

func (r *Record) distinctBytes() (total float64) {
	for _, size := range r.LayerBytes {
		total += float64(size)
	}
	return total
}

// readsOfEachPart counts a layer once, however many of the launch's images have it.
func (r *Record) readsOfEachPart() float64 {
	if r.LaunchReads == nil {
		return unmeasured
	}
	counted, parts := map[string]bool{}, int64(0)
	for _, o := range r.cold() {
		for _, layer := range r.Workload.LayerNames(r.Workload.ImageOf(o.Number)) {
			if !counted[layer] {
				counted[layer], parts = true, parts+(r.LayerBytes[layer]+partBytes-1)/partBytes
			}
		}
	}
	return float64(*r.LaunchReads) / float64(parts)
}

func (p *Pause) stoppedAfter(s *Sleeper) float64 {
	switch {
	case s.AnsweredS == 0: // another gate's matter
		return 0
	case s.WokeS < p.ResumedS:
		return never
	}
	return s.StoppedS - p.CalledS
}

func (r *Record) lostUnexcused(o *Rollout) bool {
	return slices.ContainsFunc(o.Losses, func(l Loss) bool { return !l.Evicted && !r.diedWithMachine(l) })
}

func (r *Record) diedWithMachine(l Loss) bool {
	source := r.diedS(l.SnapshotWorker)
	wasPending := source <= l.AtS && source < l.SnapshotS+snapshotStoredS
	return r.diedS(l.Worker) <= l.AtS || wasPending
}

// wasted says whether any of a rollout was lost, evicted, unscorable or run again, apart from what a dead machine or the pause explains.
// A grader is run again only after a loss or an unscorable result.
func (r *Record) wasted(o *Rollout) bool {
	return slices.ContainsFunc(o.Losses, func(l Loss) bool { return l.Evicted || !r.diedWithMachine(l) }) ||
		slices.ContainsFunc(o.Spoiled, func(s Spoiled) bool {
			paused := r.Pause != nil && s.Why == "frozen" && s.FromS < r.Pause.ResumedS && s.UntilS > r.Pause.CalledS
			return !paused && r.diedS(s.Worker) > s.UntilS
		})
}

// hadNotice says whether a rollout was unfinished on a worker when that was given notice, or came to it later.
// That includes its set-up, its snapshots and its graders, whose losses no other gate counts.
func (r *Record) hadNotice(o *Rollout) bool {
	return slices.ContainsFunc(r.Faults, func(f Fault) bool {
		wasThere := slices.Contains(f.Nodes, o.Worker) || slices.ContainsFunc(o.Losses, func(l Loss) bool {
			return l.AtS >= f.FromS && (slices.Contains(f.Nodes, l.Worker) || slices.Contains(f.Nodes, l.SnapshotWorker))
		})
		return f.Do == Notice && wasThere && (o.Verdict == nil || o.GradedS > f.FromS) &&
			!slices.ContainsFunc(o.Losses, func(l Loss) bool { return l.AtS < f.FromS && o.Verdict == nil })
	})
}

// diedS is when a worker was first cut off, killed or given notice.
func (r *Record) diedS(worker string) float64 {
	at := never
	for _, f := range r.Faults {
		if (f.Do == workload.Partition || f.Do == workload.Kill || f.Do == Notice) && slices.Contains(f.Nodes, worker) {
			at = min(at, f.FromS)
		}
	}
	return at
}

func evicted(o *Rollout) bool {
	return slices.ContainsFunc(o.Losses, func(l Loss) bool { return l.Evicted })
}

func (r *Record) longest() []*Rollout {
	return r.topTenth(func(o *Rollout) int { return len(r.Workload.Plan(o.Number).OutputBytes) })
}

func (r *Record) largest() []*Rollout { return r.topTenth(func(o *Rollout) int { return o.PeakMiB }) }

// topTenth breaks ties by the seed.
func (r *Record) topTenth(size func(*Rollout) int) []*Rollout {
	sorted := slices.Clone(r.Rollouts)
	rand.New(r.Workload.Random("ties")).Shuffle(len(sorted), func(a, b int) { sorted[a], sorted[b] = sorted[b], sorted[a] })
	slices.SortStableFunc(sorted, func(a, b *Rollout) int { return size(b) - size(a) })
	return sorted[:(len(sorted)+9)/10]
}

func itself(x float64) float64 { return x }

// quantile is by nearest rank.
func quantile[T any](q float64, of []T, figure func(T) float64) float64 {
	if len(of) == 0 {
		return unmeasured
	}
	figures := make([]float64, len(of))
	for i, x := range of {
		figures[i] = figure(x)
	}
	slices.Sort(figures)
	return figures[max(0, int(math.Ceil(q*float64(len(of))))-1)]
}

// fraction is not a number if there is nothing to count.
func fraction[T any](of []T, counts func(T) bool) float64 {
	n := 0.0
	for _, x := range of {
		if counts(x) {
			n++
		}
	}
	return n / float64(len(of))
}
