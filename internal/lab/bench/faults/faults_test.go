package faults

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/history"
)

// idleRig has two cells, and nodes that only sleep.
func idleRig(t *testing.T, seed uint64, faults ...workload.Fault) *Rig {
	r, err := NewRig(cluster.Config{
		Plan: cluster.Plan{Cells: 2, Schedulers: 2, Workers: []cluster.Workers{{Count: 20, Slots: 1}}}, Dir: t.TempDir(),
	}, "", &workload.Workload{Seed: seed, Faults: faults})
	require.NoError(t, err)
	t.Cleanup(r.Close)
	for _, n := range r.Nodes {
		n.Command = []string{"sleep", "600"}
		require.NoError(t, n.Start())
	}
	return r
}

func injectAll(t *testing.T, r *Rig) []Outcome {
	return r.Inject(t.Context(), history.NewClock(0), time.Now(), func(string) {})
}

func TestTheSeedChoosesTheVictims(t *testing.T) {
	victims := func(seed uint64, f workload.Fault) []string {
		f.Do = workload.Pause
		outcome := injectAll(t, idleRig(t, seed, f))[0]
		require.NoError(t, outcome.Err)
		return outcome.Done.Nodes
	}
	quarter := workload.Fault{Role: workload.Worker, Fraction: 0.25}
	require.Len(t, victims(1, quarter), 5)
	require.Equal(t, victims(1, quarter), victims(1, quarter))
	require.NotEqual(t, victims(1, quarter), victims(2, quarter))
	require.Len(t, victims(1, workload.Fault{Role: workload.Collector, Fraction: 0.001}), 1)
	require.Len(t, victims(1, workload.Fault{Role: workload.All, Fraction: 1}), 32)
	require.Subset(t, []string{"ledger-3", "ledger-4", "ledger-5"}, victims(1, workload.Fault{Role: workload.State, Cell: new(1), Count: 2}))
}

func TestANodeStaysDownUntilItsLastFaultEnds(t *testing.T) {
	victim := []string{"worker-3"}
	r := idleRig(t, 1,
		workload.Fault{Do: workload.Kill, Role: workload.Worker, Names: victim},
		workload.Fault{Do: workload.Kill, Role: workload.Worker, Names: victim, ForS: new(workload.Seconds(0.5))},
		workload.Fault{Do: workload.Kill, Role: workload.Scheduler, Fraction: 1, ForS: new(workload.Seconds(0))})
	injectAll(t, r)
	require.False(t, r.Node("worker-3").Running())
	require.Empty(t, r.Crashed())
	r.Node("worker-4").Kill()
	require.Equal(t, []*cluster.Node{r.Node("worker-4")}, r.Crashed())
}

func TestWhatCannotBeDoneIsNotRecordedAsDone(t *testing.T) {
	for _, outcome := range injectAll(t, idleRig(t, 1,
		workload.Fault{Do: workload.ClockJump, Role: workload.Worker, Amount: 5},
		workload.Fault{Do: workload.FullDisk, Role: workload.Scheduler},
		workload.Fault{Do: workload.Kill, Role: workload.State, Count: 7})) {
		require.Error(t, outcome.Err)
		require.Nil(t, outcome.Done)
	}
}

func TestDamageToFiles(t *testing.T) {
	worker := idleRig(t, 1).candidates(workload.Fault{Role: workload.Worker})[0]
	path := filepath.Join(worker.dir, "spool", "1.wal")
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	const saved = "0123456789abcdef\x00\x00"
	require.NoError(t, os.WriteFile(path, []byte(saved), 0o644))
	restore, err := worker.snapshot()
	require.NoError(t, err)
	after := func(do string) string {
		_, err := onTarget(workload.Fault{Do: do}, worker, restore)
		require.NoError(t, err)
		content, _ := os.ReadFile(path)
		return string(content)
	}
	corrupt := after(workload.CorruptSpool)
	require.Equal(t, saved[:8], corrupt[:8])
	require.NotEqual(t, saved, corrupt)
	require.Empty(t, after(workload.WipeDisk))
	require.Equal(t, saved, after(workload.OldDisk))
	torn := after(workload.TornSpool)
	require.Equal(t, saved[:16], torn[:16])
	require.Len(t, torn, 16+tornBytes)
}
