// Package faults is the fault suite. Each file in scenarios/ and soak/ is a workload for
// `swarmbox bench`, which runs it on real processes and checks the record against every promise.
// In those named trainers-*, Python trainers are the load: see trainers_test.go.
//
//	make fault-test
//	make soak
//	go test ./test/faults -run TestScenarios//store-dead
//
// When one fails, fix the system. Do not change its limits, timing, load or seed, nor run it until
// it passes. Its report, history and logs are kept in out/faults.
package faults

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	"github.com/swarmbox/swarmbox/internal/lab/bench/report"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/seaweed"
)

const (
	evidenceDir   = "../../out/faults"
	outagesAtOnce = 2
)

type scenario struct {
	path string
	*workload.Workload
}

var (
	suites = flag.String("suites", "scenarios", "the directories of scenarios to run, with commas between")
	// A scenario takes under a core, and its deadlines need room to spare.
	atOnce = flag.Int("at-once", max(1, runtime.NumCPU()/2), "how many scenarios run side by side")
)

// everyScenarioExercises these rules, besides those that its file names.
var everyScenarioExercises = []string{
	"P1.accepted-first", "P1.accepted-runs", "P2.one-process", "P3.one-id", "P3.retry-finds", "P4.capacity", "P5.not-queued",
	"P6.forward", "P6.true", "P7.lag", "P8.no-needless-kill", "P10.once", "P10.true", "P10.in-time", "P10.durable",
	"P10.reaches-feed", "P12.isolated",
}

// proofs show that a scenario brought about what it is for, where the checker's counts cannot.
var proofs = map[string]func(t *testing.T, r *report.Report, dir string){
	"collector-dies-before-commit": collectorsHadWritten,
	"ledger-leader-disk-crawls": func(t *testing.T, _ *report.Report, dir string) {
		log, err := os.ReadFile(dir + "/logs/ledger-0.log")
		require.NoError(t, err)
		require.Greater(t, bytes.Count(log, []byte("ledger has a leader")), 1, "the leader never changed")
	},
	"ledger-cuts-again-and-again": leasesHadTimeToSpare,
	"retentions-mixed": func(t *testing.T, _ *report.Report, dir string) {
		log, err := os.ReadFile(dir + "/logs/ledger-0.log")
		require.NoError(t, err)
		require.True(t, bytes.Contains(log, []byte("restored a checkpoint")), "no checkpoint was restored")
	},
	"rolling-restart": func(t *testing.T, r *report.Report, _ string) {
		require.Len(t, r.Faults, 11, "one for each node")
		require.Less(t, *r.Faults[10].UntilS, r.Workload.Length().Seconds(), "the load ended before the last restart")
	},
	"store-comes-back-empty":    collectorsSawAnotherStore,
	"s3-store-comes-back-empty": collectorsSawAnotherStore,
	"ledger-rolled-back": func(t *testing.T, _ *report.Report, dir string) {
		requireLogged(t, dir+"/logs/ledger-*.log", "loss=rollback-")
	},
	"worker-ships-backlog": func(t *testing.T, r *report.Report, _ string) {
		require.Greater(t, r.Seconds[int(*r.Faults[0].UntilS)-1].Backlog, int64(400))
	},
	"worker-short-of-memory": func(t *testing.T, _ *report.Report, dir string) {
		requireLogged(t, dir+"/logs/worker-*.log", "it was evicted")
	},
	"tenants-nodes-fail": func(t *testing.T, r *report.Report, _ string) {
		flood, small := r.Tenants[1], r.Tenants[2]
		require.Less(t, flood.Accepted, flood.Offered/3, "the fleet was not full")
		require.Greater(t, small.Accepted, small.Offered/2)
	},
	"worker-cpus-saturated": func(t *testing.T, r *report.Report, _ string) {
		require.Greater(t, r.PeakLive, int64(20))
	},
}

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestScenarios(t *testing.T) {
	require.Zero(t, os.Geteuid(), "cuts and disk faults need root")
	waves := map[string][]scenario{}
	for suite := range strings.SplitSeq(*suites, ",") {
		paths, _ := filepath.Glob(suite + "/*.json")
		require.NotEmpty(t, paths)
		for _, path := range paths {
			w, err := workload.Read(path)
			require.NoError(t, err)
			waves[waveOf(w)] = append(waves[waveOf(w)], scenario{path, w})
		}
	}
	// make test runs the simulation beside the first of these.
	runWave(t, "outage", waves["outage"], min(*atOnce, outagesAtOnce))
	runWave(t, "steady", waves["steady"], *atOnce)
	runWave(t, "heavy", waves["heavy"], 1)
}

// waveOf says which scenarios may share the machine. Clusters on one kernel hold up each other's
// starts, and no fault log explains that: an outage ends with hundreds of starts at once.
func waveOf(w *workload.Workload) string {
	const heavyCreatesPerS = 100
	switch peak, _ := w.PeakPhase(); {
	case w.BurnFraction > 0 || peak.CreatesPerS > heavyCreatesPerS:
		return "heavy"
	case w.Does(workload.TakeOver):
		return "heavy"
	case w.Does(workload.Restart): // a worker that stops gives way to its neighbours as it removes its cgroups
		return "heavy"
	case w.Expect.ServingWithinS != nil || w.Expect.RecoversWithinS != nil || w.Does(workload.Rebuild, workload.AcceptLoss, workload.RollBack, workload.AcceptKeyLoss):
		return "outage"
	}
	return "steady"
}

func run(t *testing.T, path string, w *workload.Workload, turn *turn) {
	require.NoError(t, os.RemoveAll(filepath.Join(evidenceDir, w.Name)))
	if strings.HasPrefix(w.Name, "trainers-") {
		runTrainers(t, w)
		turn.end()
		<-turn.roundOver
		return
	}
	dir, out := clustertest.Dir(t), t.TempDir()
	t.Cleanup(func() { keepEvidence(t, w.Name, dir+"/history", dir+"/logs", out+"/.") })
	command := []string{clustertest.Binary(t), "bench", path, "--dir", dir, "--keep", "--report", out + "/report.json"}
	if strings.HasPrefix(w.Name, "s3-") {
		weed, err := seaweed.Build()
		require.NoError(t, err)
		command = append(command, "--seaweed", weed)
	}
	if w.Guests > 0 {
		command = append([]string{"env", "SWARMBOX_GVISOR_DIR=" + clustertest.GVisor(t)}, command...)
	}
	if w.BurnFraction > 0 { // so that it saturates its CPUs on any machine
		command = append([]string{"taskset", "--cpu-list", twoCPUs(t)}, command...)
	}
	text, err := turn.runBench(command)
	require.NoError(t, err, "%s", text)

	var r report.Report
	require.NoError(t, report.ReadJSON(out+"/report.json", &r))
	require.True(t, r.Passed)
	scarcest := slices.MinFunc(slices.Concat(everyScenarioExercises, w.Expect.Exercises), func(a, b string) int {
		return cmp.Compare(r.Cases[a], r.Cases[b])
	})
	require.Positive(t, r.Cases[scarcest], "nothing put %s to the test", scarcest)
	t.Logf("%s\nfewest cases: %d, of %s; seconds until serving, after each fault:%s", r.Summary(), r.Cases[scarcest], scarcest, recoveries(&r))
	if slices.Contains(repairScenarios(t), w.Name) {
		endsServing(t, &r)
	}
	if prove := proofs[w.Name]; prove != nil {
		prove(t, &r, dir)
	}
}

func collectorsSawAnotherStore(t *testing.T, _ *report.Report, dir string) {
	requireLogged(t, dir+"/logs/collector-*.log", "not the cell's store")
}

func requireLogged(t *testing.T, logs, text string) {
	paths, _ := filepath.Glob(logs)
	require.True(t, slices.ContainsFunc(paths, func(path string) bool {
		log, _ := os.ReadFile(path)
		return bytes.Contains(log, []byte(text))
	}), "no node logged %q", text)
}

// collectorsHadWritten looks for a segment that was written after the ledgers were out of reach, so
// that it could not be committed, and before the collectors were killed.
func collectorsHadWritten(t *testing.T, r *report.Report, dir string) {
	const slack = 50 * time.Millisecond // for a file's coarse clock
	at := func(f report.Fault) time.Time {
		return time.Unix(0, int64(r.Start)).Add(workload.Seconds(f.FromS).Duration())
	}
	segments, err := filepath.Glob(dir + "/cluster/store/*/*.segment")
	require.NoError(t, err)
	for round := range slices.Chunk(r.Faults, 3) {
		faults := round[1:] // after the collectors' pause
		require.True(t, slices.ContainsFunc(segments, func(path string) bool {
			info, err := os.Stat(path)
			return err == nil && info.ModTime().After(at(faults[0]).Add(slack)) && info.ModTime().Before(at(faults[1]))
		}), "no segment was written between %v and %v", faults[0], faults[1])
	}
}

// leasesHadTimeToSpare reads what was left of each lease that was renewed late.
func leasesHadTimeToSpare(t *testing.T, _ *report.Report, dir string) {
	logs, _ := filepath.Glob(dir + "/logs/worker-*.log")
	var left []time.Duration
	for _, path := range logs {
		log, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range regexp.MustCompile(`renewed late.* left=(\S+)`).FindAllSubmatch(log, -1) {
			d, err := time.ParseDuration(string(match[1]))
			require.NoError(t, err)
			left = append(left, d)
		}
	}
	require.NotEmpty(t, left)
	t.Logf("the least that was left of a lease: %v", slices.Min(left))
	require.GreaterOrEqual(t, slices.Min(left), time.Second)
}

func recoveries(r *report.Report) string {
	var text bytes.Buffer
	for _, f := range r.Faults {
		if f.ServingAfterS != nil {
			fmt.Fprintf(&text, " %s %g", f.Do, *f.ServingAfterS)
		}
	}
	return text.String()
}

func twoCPUs(t *testing.T) string {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	var cpus []string
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, fmt.Sprint(cpu))
		}
	}
	return strings.Join(cpus[max(0, len(cpus)-2):], ",")
}

func keepEvidence(t *testing.T, name string, paths ...string) {
	if !t.Failed() {
		return
	}
	into := filepath.Join(evidenceDir, name)
	require.NoError(t, os.MkdirAll(into, 0o755))
	said, _ := exec.Command("cp", append([]string{"-r", "-t", into}, paths...)...).CombinedOutput() // some may be missing
	t.Logf("the evidence is in out/faults/%s %s", name, said)
}
