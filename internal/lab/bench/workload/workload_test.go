package workload

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const small = `{"name": "small", "fleet": {"schedulers": 3, "workers": [{"count": 10, "slots": 4}]},
	"phases": [{"seconds": 100, "creates_per_s": 1000, "arrivals": "poisson", "batch": 7}],
	"lifetime_s": {"fixed": 1}, "result_bytes": {"uniform": [1, 2]},
	"faults": [{"at_s": 1, "for_s": null, "do": "kill", "role": "worker", "fraction": 0.5}]}`

func parse(t *testing.T, old, new string) *Workload {
	w, err := Parse([]byte(strings.Replace(small, old, new, 1)))
	require.NoError(t, err)
	return w
}

func TestShippedWorkloadsSurviveARoundTrip(t *testing.T) {
	paths, _ := filepath.Glob("../../../../workloads/*.json")
	require.NotEmpty(t, paths)
	for _, path := range paths {
		if filepath.Base(path) == "rollouts.json" { // package oracle reads that
			continue
		}
		w, err := Read(path)
		require.NoError(t, err)
		text, err := json.Marshal(w)
		require.NoError(t, err)
		again, err := Parse(text)
		require.NoError(t, err)
		require.Equal(t, w, again)
	}
}

func TestOnlyAWorkloadThatAsksForNoShareIsAFloodWithoutSayingSo(t *testing.T) {
	text, err := os.ReadFile("../../../../workloads/flood.json")
	require.NoError(t, err)
	unsaid := strings.Replace(string(text), `, "flood": true`, "", 1)
	for expect, want := range map[string]bool{`"refuse_p99_ms"`: true, `"result_p99_ms"`: false, `"min_accepted_fraction": 0.1, "refuse_p99_ms"`: false} {
		w, err := Parse([]byte(strings.Replace(unsaid, `"refuse_p99_ms"`, expect, 1)))
		require.NoError(t, err)
		require.Equal(t, []bool{false, want, false}, []bool{w.Phases[0].Flood, w.Phases[1].Flood, w.Phases[2].Flood}, expect)
	}
	w, err := Parse([]byte(strings.Replace(unsaid, "60000", "5000", 1)))
	require.NoError(t, err)
	require.False(t, w.Phases[1].Flood, "it has only one rate")
}

func TestMistakesAreNamed(t *testing.T) {
	for _, c := range [][3]string{
		{`"name"`, `"nam"`, `unknown field "nam"`},
		{`"fixed": 1`, `"fixed": 1, "exponential": 2`, "lifetime_s must have exactly one"},
		{`[1, 2]`, `[2, 1]`, "result_bytes must be uniform"},
		{`"poisson"`, `"steady"`, "arrivals must be"},
		{`"poisson"`, `{"every_s": 0}`, "arrivals must be"},
		{`"batch": 7`, `"batch": 1001`, "phases[0].batch"},
		{`"kill"`, `"melt"`, `faults[0].do is "melt"`},
		{`"kill"`, `"loss"`, "faults[0].amount"},
		{`"fraction": 0.5`, `"fraction": 0.5, "count": 1`, "only one of"},
		{`"fraction": 0.5`, `"among": "leaders"`, "faults[0].among"},
		{`"at_s": 1`, `"at_s": 101`, "after the last phase"},
		{`"name"`, `"shapes": [{"weight": 1, "cpu_millis": 5000, "memory_mib": 4}], "name"`, "fits no worker"},
		{`"name"`, `"kills": {"fraction": 0.1}, "name"`, "kills.after_s"},
		{`0.5}]}`, `0.5}]} {}`, "after the closing brace"},
	} {
		_, err := Parse([]byte(strings.Replace(small, c[0], c[1], 1)))
		require.ErrorContains(t, err, c[2])
	}
}

func TestScaleKeepsAFleetAndAllDurations(t *testing.T) {
	w := parse(t, "", "")
	scaled, err := w.Scaled(Factors{0.01, 0.01, 0.01})
	require.NoError(t, err)
	require.Equal(t, []int{1, 2, 1}, []int{scaled.Fleet.WorkerCount(), scaled.Fleet.Schedulers, scaled.Cells()})
	require.InDelta(t, 10, scaled.Phases[0].CreatesPerS, 1e-9)
	require.Equal(t, w.Length(), scaled.Length())
	require.Equal(t, parse(t, "", ""), w)
}

func TestArrivalsOfferTheRateAndRepeat(t *testing.T) {
	for arrivals, moments := range map[string]int{`"poisson"`: 14286, `"uniform"`: 14286, `{"every_s": 3}`: 34} {
		w := parse(t, `"poisson"`, arrivals)
		calls := slices.Collect(w.Calls())
		require.Equal(t, calls, slices.Collect(w.Calls()))
		creates, times := 0, []time.Duration{}
		for _, call := range calls {
			creates, times = creates+call.Creates, append(times, call.At)
		}
		require.InEpsilon(t, 100_000, creates, 0.03, arrivals)
		require.True(t, slices.IsSorted(times))
		require.Less(t, slices.Max(times), w.Length())
		require.InEpsilon(t, moments, len(slices.Compact(times)), 0.03, arrivals)
	}
}

func TestZipfDrawsEachRankItsShare(t *testing.T) {
	const draws = 100_000
	rng := rand.New(rand.NewPCG(1, 2))
	for _, s := range []float64{0, 0.5, 1, 1.2} {
		var shares [8]float64
		for range draws {
			shares[Zipf(rng, s, len(shares))] += 1.0 / draws
		}
		for rank, share := range shares {
			require.InDelta(t, ZipfShare(s, len(shares), rank), share, 0.01)
		}
		require.Equal(t, s > 0, shares[0] > 2*shares[7])
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(small))
	f.Fuzz(func(t *testing.T, text []byte) {
		if w, err := Parse(text); err == nil {
			require.Positive(t, w.Cells())
		}
	})
}
