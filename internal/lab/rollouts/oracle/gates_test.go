package oracle

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func fleetWorkload(t *testing.T) *Workload {
	text, err := os.ReadFile("../../../../workloads/rollouts.json")
	require.NoError(t, err)
	w, err := Parse(text)
	require.NoError(t, err)
	return w
}

func TestTheWorkloadHasTheTermsOfItsPage(t *testing.T) {
	w := fleetWorkload(t)
	for _, w := range []*Workload{w, w.OnOneMachine()} {
		cores := w.Fleet.Workers[0].Count * w.Fleet.Workers[0].CPUMillis / 1000
		require.Equal(t, 12*cores, w.Density.Live)
		require.Equal(t, 4*cores, w.Baseline().Density.Live)
	}
	require.Greater(t, w.Pause.ForS, max(float64(w.Fleet.RetentionS), w.Commands.TimeoutS))

	uses := make([]int, w.Images.Count)
	for n := range w.Cold.Count {
		uses[w.ImageOf(n)]++
	}
	slices.Sort(uses)
	require.Equal(t, 3, uses[len(uses)/2])
	require.Greater(t, uses[len(uses)-1], 20)

	bytes, distinct := 0, map[File]bool{}
	for _, f := range w.ColdFiles(7) {
		bytes, distinct[f] = bytes+w.FileBytes(f.Layer), true
	}
	require.Len(t, distinct, 2000)
	require.InEpsilon(t, 50e6, bytes, 0.001)
}

// flawless is the record of a platform that meets every gate. The worker "dead" is cut off at 460 s, and "spot" is given notice at 80 s.
func flawless(w *Workload, rollouts int) *Record {
	r := &Record{
		Workload: w, AloneS: []float64{0.2}, Commands: []Command{{0.21, 0.2}}, SnapshotStopsS: []float64{0.3},
		LayerBytes: map[string]int64{"debian": 2*partBytes + 1, "project-9999": partBytes}, StoreBytes: 3 * partBytes, LaunchReads: new(int64(6)),
		Pause:  &Pause{CalledS: 260, ResumedS: 390, Sleepers: map[int]*Sleeper{1: {261, 391, 392}}, Spanning: []Spanning{{"completed", 130}}},
		Shares: []Share{{0.5, 0.5}}, KeysRepeated: rollouts, ResultsReread: rollouts,
		Faults: []Fault{{Do: "add_cell"}, {Notice, []string{"spot"}, 80}, {"upgrade", []string{"a", "b"}, 120}, {Do: "pause"}, {"partition", []string{"dead"}, 460}, {"kill", []string{"dead"}, 520}},
	}
	for n := range rollouts {
		o := &Rollout{Number: n, Worker: []string{"a", "b"}[n%2], AnsweredS: 1, PeakMiB: w.Plan(n).HoldMiB, Verdict: new(w.Verdict(w.Plan(n))), GradedS: 100}
		if !w.IsCold(n) {
			o.ParentWorker = "a"
		}
		r.Rollouts = append(r.Rollouts, o)
	}
	r.Rollouts[7].Worker, r.Rollouts[7].Losses = "spot", []Loss{{AtS: 90, Worker: "spot"}}
	return r
}

func TestEachFlawFailsItsGateAndNoOther(t *testing.T) {
	w := fleetWorkload(t).OnOneMachine()
	w.Images.Files, w.Cold.Files = 30, 6
	baseline := flawless(w.Baseline(), 400)
	delay := func(worker string, cold bool, to float64) func(*Record) {
		return func(r *Record) {
			for _, o := range r.rollouts(func(o *Rollout) bool { return o.Worker == worker && w.IsCold(o.Number) == cold })[:8] {
				o.AnsweredS = to
			}
		}
	}
	lose := func(l Loss) func(*Record) {
		return func(r *Record) { r.Rollouts[500].Verdict, r.Rollouts[500].Losses = nil, []Loss{l} }
	}
	spoil := func(s Spoiled) func(*Record) {
		return func(r *Record) { r.Rollouts[3].Spoiled, r.Rollouts[4].Spoiled = []Spoiled{s}, []Spoiled{s} }
	}
	evict := func(long, large bool) func(*Record) {
		return func(r *Record) {
			longest, largest := r.longest(), r.largest()
			for _, o := range r.rollouts(func(o *Rollout) bool {
				return slices.Contains(longest, o) == long && slices.Contains(largest, o) == large
			})[:2] {
				o.Losses = []Loss{{Evicted: true}}
			}
		}
	}
	flaws := []struct {
		name  string
		spoil func(*Record)
		fails []string
	}{
		{"none", func(*Record) {}, nil},
		{"a dead worker's loss", lose(Loss{AtS: 470, Worker: "dead"}), nil},
		{"a dead worker's pending snapshot", lose(Loss{AtS: 470, Worker: "a", SnapshotWorker: "dead", SnapshotS: 450}), nil},
		{"little is graded", func(r *Record) { r.Rollouts = r.Rollouts[:990] }, []string{"density.graded-over-baseline"}},
		{"commands wait for a CPU", func(r *Record) { r.Commands[0] = Command{0.41, 0.4} }, []string{"density.slowdown-p99"}},
		{"bases are stored for each image", func(r *Record) { r.StoreBytes = 5 * partBytes }, []string{"images.stored-over-distinct"}},
		{"a part is read three times", func(r *Record) { *r.LaunchReads = 7 }, []string{"images.launch-reads-over-parts"}},
		{"reads are not counted", func(r *Record) { r.LaunchReads = nil }, []string{"images.launch-reads-over-parts"}},
		{"notice saves nothing", func(r *Record) { r.Rollouts[7].Verdict = nil }, []string{"faults.not-kept-after-notice"}},
		{"notice saves no set-up", lose(Loss{AtS: 111, Worker: "spot"}), []string{"faults.not-kept-after-notice"}},
		{"notice saves no snapshot", lose(Loss{AtS: 111, Worker: "a", SnapshotWorker: "spot", SnapshotS: 85}), []string{"faults.not-kept-after-notice"}},
		{"the pause spoils some", spoil(Spoiled{"frozen", "a", 259, 391}), nil},
		{"a dying machine spoils some", spoil(Spoiled{"starved", "dead", 450, 461}), nil},
		{"some starve as the pause begins", spoil(Spoiled{"starved", "a", 250, 261}), []string{"verdicts.wasted"}},
		{"snapshots spoil some", spoil(Spoiled{"frozen", "a", 400, 402}), []string{"verdicts.wasted"}},
		{"lost graders are run again", func(r *Record) {
			r.Rollouts[3].Losses, r.Rollouts[4].Losses = []Loss{{Worker: "a"}}, []Loss{{Worker: "a"}}
		}, []string{"faults.lost-on-live-machines", "verdicts.wasted"}},
		{"a slow launch", delay("a", true, 10.1), []string{"cold.answered-p99-s"}},
		{"some of the launch never answers", delay("a", true, 0), []string{"cold.answered-p99-s"}},
		{"a long stop", func(r *Record) { r.SnapshotStopsS[0] = 1.1 }, []string{"forks.stop-p99-s"}},
		{"slow near forks", delay("a", false, 2.1), []string{"forks.same-worker-p99-s"}},
		{"slow far forks", delay("b", false, 10.1), []string{"forks.other-worker-p99-s"}},
		{"a slow relay", func(r *Record) { r.Commands[0].TookS = 0.221 }, []string{"commands.added-p99-ms"}},
		{"wrong output", func(r *Record) { r.Errors = []string{"wrong"} }, []string{"commands.errors"}},
		{"a late pause", func(r *Record) { r.Pause.Sleepers[1].StoppedS = 266 }, []string{"pause.stopped-after-s"}},
		{"a pause that does not last", func(r *Record) { r.Pause.Sleepers[1].WokeS = 300 }, []string{"pause.stopped-after-s"}},
		{"swap is not used", func(r *Record) { r.Pause.SwappedFraction = new(0.0) }, []string{"pause.memory-freed"}},
		{"a sleeper is never found", func(r *Record) { r.Pause.Sleepers[2] = &Sleeper{} }, []string{"pause.answered-p99-s"}},
		{"a pause is not reported", func(r *Record) { r.Pause.Spanning[0].FrozenS = 0 }, []string{"pause.spanning-scored"}},
		{"timeouts run on", func(r *Record) { r.Pause.Spanning[0].Reason = "timeout" }, []string{"pause.spanning-timed-out"}},
		{"the flood keeps the room", func(r *Record) { r.Shares = append(r.Shares, Share{0.5, 0.2}) }, []string{"tenants.least-share"}},
		{"no tenants", func(r *Record) { r.Shares = nil }, []string{"tenants.least-share"}},
		{"a fault is left out", func(r *Record) { r.Faults = r.Faults[1:] }, []string{"faults.not-done"}},
		{"an upgrade loses one", lose(Loss{AtS: 125, Worker: "a"}), []string{"faults.lost-on-live-machines"}},
		{"a loss before the cut", lose(Loss{AtS: 400, Worker: "dead"}), []string{"faults.lost-on-live-machines"}},
		{"a snapshot is never stored", lose(Loss{AtS: 470, Worker: "a", SnapshotWorker: "dead", SnapshotS: 420}), []string{"faults.lost-on-live-machines"}},
		{"a key is forgotten", func(r *Record) { r.KeysChanged = 1 }, []string{"faults.keys-changed"}},
		{"a result is dropped", func(r *Record) { r.ResultsChanged = 1 }, []string{"faults.results-changed"}},
		{"a command runs twice", func(r *Record) { r.Rollouts[3].Verdict.Found += "step 3.0\n" }, []string{"verdicts.wrong"}},
		{"a program is blamed", func(r *Record) { r.Rollouts[3].Verdict.Reason = "failed_to_start" }, []string{"verdicts.wrong"}},
		{"a rollout hangs", func(r *Record) { r.Rollouts[3].Verdict = nil }, []string{"verdicts.missing"}},
		{"small ones are evicted", evict(false, false), []string{"verdicts.wasted", "verdicts.evicted"}},
		{"long ones are evicted", evict(true, false), []string{"verdicts.wasted", "verdicts.evicted", "verdicts.evicted-of-longest"}},
		{"large ones are evicted", evict(false, true), []string{"verdicts.wasted", "verdicts.evicted", "verdicts.evicted-of-largest"}},
	}
	shown := map[string]bool{}
	for _, flaw := range flaws {
		r := flawless(w, 1200)
		flaw.spoil(r)
		var failed []string
		for _, g := range Judge(r, baseline) {
			if !g.Passed() {
				failed, shown[g.Name] = append(failed, g.Name), true
			}
		}
		require.Equal(t, flaw.fails, failed, flaw.name)
	}
	require.Len(t, shown, len(Judge(baseline, nil)), "every gate needs a flaw")
}

func TestAnEmptyRecordPassesNothingButHavingNoErrors(t *testing.T) {
	for _, g := range Judge(&Record{Workload: fleetWorkload(t)}, nil) {
		require.Equal(t, g.Name == "commands.errors", g.Passed(), g)
	}
}
