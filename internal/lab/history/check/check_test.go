package check_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	"github.com/swarmbox/swarmbox/internal/lab/history/check"
)

func TestAViolationPrintsOnlyTheRecordsThatShowIt(t *testing.T) {
	s := newStory()
	steadyLoad(s)
	a := s.run("w0", 10, 30)
	for i := range 50 {
		a.read(11+float64(i)/10, running)
	}
	a.read(31, exited)
	a.read(32, running)
	var out strings.Builder
	s.judge(t).Print(&out)
	require.Contains(t, out.String(), `a terminal one never changes
  a state went back
       31.000 read id-k401 via s0 -> at 31.010 exited (completed, code 3)
       32.000 read id-k401 via s0 -> at 32.010 running
note: `)
}

func TestAStallOfTheTestBedIsNotedAndExcusesNothing(t *testing.T) {
	s := newStory()
	s.run("w0", 10, 100).dies(29).lost(33)
	add(s, &history.Stall{Source: "host", At: at(20), Length: 16e9})
	verdict := s.judge(t)
	require.Contains(t, verdict.Broken(), "P9.explained")
	require.Contains(t, strings.Join(verdict.Unchecked, ""), "16.0 s from second 20 (host)")
}

func TestFigures(t *testing.T) {
	s := newStory()
	fullFleet(s)
	f := s.judge(t).Figures
	require.Equal(t, []int64{82, 81, 1, 81, 81, 80}, []int64{f.Offered, f.Accepted, f.Refused, f.Started, f.ResultsRead, f.PeakLive})
	require.InEpsilonSlice(t, []float64{10, 20, 10, 1000}, []float64{f.AcceptP99Ms, f.RunningP99Ms, f.RefuseP99Ms, f.ResultP99Ms}, 0.011)
	require.Equal(t, []int64{80, 0}, []int64{f.Seconds[50].Backlog, f.Seconds[51].Backlog})
}

func TestTheSlowestIncludeSandboxesThatWereKilledOrLostBeforeTheyRan(t *testing.T) {
	s := newStory()
	s.run("w0", 10, 20)
	killed := s.run("w0", 10, 20).killed(12.5)
	killed.kill(12.5)
	lost := s.run("w1", 10, 20)
	lost.lost(24)
	s.drop(killed.proc, lost.proc)
	slowest := s.judge(t).Figures.Slowest
	require.Equal(t, []int64{2, 1}, []int64{slowest.Start.Count, slowest.Unstarted.Count})
	require.InEpsilonSlice(t, []float64{2500, 14000}, []float64{slowest.Start.P999Ms, slowest.Unstarted.MaxMs}, 0.05)
}

func TestShardsOverHTTPAddUpToTheWhole(t *testing.T) {
	s := newStory()
	steadyLoad(s)["P12.no-stall: one second is slow"]()
	again(s, s.run("w0", 10, 20).proc).Nonce = 99
	whole := s.judge(t)

	// Each machine holds every other record.
	machines := []*story{{watch: s.watch}, {watch: s.watch}}
	for i, r := range s.records {
		add(machines[i%2], r)
	}
	var parts []history.Part
	for _, m := range machines {
		server := httptest.NewServer(m.write(t).(*history.Dir))
		defer server.Close()
		part, err := history.Open(server.URL)
		require.NoError(t, err)
		parts = append(parts, part)
	}
	shards := make([]*check.Findings, 3)
	for i := range shards {
		findings, err := check.Run(t.Context(), parts, check.Shard{Index: i, Count: len(shards)})
		require.NoError(t, err)
		carried, err := json.Marshal(findings)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(carried, &shards[i]))
	}
	merged, err := check.Conclude(shards...)
	require.NoError(t, err)
	whole.Cases["evidence"]++          // There is one more file.
	merged.Unchecked = whole.Unchecked // Either may note that this machine stalled.
	require.Equal(t, whole, merged)
	require.Equal(t, []string{"P2.one-process", "P12.no-stall"}, merged.Broken())

	_, err = check.Conclude(shards[:2]...)
	require.ErrorContains(t, err, "each shard is needed once")
	_, err = check.Conclude(shards[0], shards[1], shards[1])
	require.ErrorContains(t, err, "each shard is needed once")
}

func TestAHistoryThatCannotBeJudgedIsAnError(t *testing.T) {
	for want, spoil := range map[string]func(*story){
		"0 descriptions":      func(s *story) { s.drop(s.meta) },
		"at most a day":       func(s *story) { s.meta.End = at(1e6) },
		"does not know":       func(s *story) { s.fault("flood", 1, 2, "w0") },
		"not a declared node": func(s *story) { s.fault("kill", 1, 2, "w9") },
		"out of order":        func(s *story) { s.fault("kill", 2, 1, "w0") },
	} {
		s := newStory()
		spoil(s)
		_, err := check.Whole(t.Context(), s.write(t))
		require.ErrorContains(t, err, want)
	}
}

var sandboxes = flag.Int("sandboxes", 5_000_000, "the size of BenchmarkCheck's history")

// BenchmarkCheck judges a made-up history of 30,000 workers at 40,000 creates a second.
func BenchmarkCheck(b *testing.B) {
	const workers, perSecond = 30_000, 40_000
	dir := b.TempDir()
	w, err := history.NewWriter(dir, "load")
	require.NoError(b, err)
	s := newStory()
	s.meta.End = at(float64(*sandboxes/perSecond + 20))
	for i := 4; i < workers; i++ {
		s.watch.Workers = append(s.watch.Workers, fmt.Sprint("w", i))
		add(s, &history.Node{Name: s.watch.Workers[i], Role: history.Worker, Slots: 20, CPUMillis: 20_000, MemoryMiB: 20_000})
	}
	s.watch.Source, s.keys = w.Name(), 1e15 // Keys and IDs are as long as real ones.
	for i := range *sandboxes {
		t := float64(i) / perSecond
		if l := s.run(s.watch.Workers[i%workers], t, t+10); i%4 == 0 {
			l.read(t+6, running)
		}
		for _, r := range s.records {
			write(w, r)
		}
		s.records = s.records[:0]
	}
	require.NoError(b, w.Close())
	for b.Loop() {
		part, err := history.OpenDir(dir)
		require.NoError(b, err)
		verdict, err := check.Whole(b.Context(), part)
		require.NoError(b, err)
		require.Empty(b, verdict.Violations)
	}
}

func TestAMachineHasRoomUntilItTakesItsObserverAway(t *testing.T) {
	whole, torn := newStory(), newStory()
	for _, s := range []*story{whole, torn} {
		steadyLoad(s)
		s.fault("power_loss", 190, 0, s.watch.Workers...)
		s.meta.End = at(300)
	}
	torn.tornObserver = true
	require.Positive(t, whole.judge(t).Cases["P5.room"])
	require.Equal(t, whole.judge(t).Cases["P5.room"], torn.judge(t).Cases["P5.room"])
}
