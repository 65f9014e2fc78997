package main

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	"github.com/swarmbox/swarmbox/internal/lab/bench/workload"
	"github.com/swarmbox/swarmbox/internal/lab/rollouts/oracle"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// Other tests share the machine, so this has no gate on time.
func TestASmallRunGetsEveryVerdictRight(t *testing.T) {
	w, err := readWorkload("testdata/small.json", 1)
	require.NoError(t, err)
	record, err := performLocally(t.Context(), w.OnOneMachine(), clustertest.Binary(t), clustertest.Dir(t))
	require.NoError(t, err)
	require.Empty(t, record.Errors)
	for _, o := range record.Rollouts {
		require.Equal(t, new(w.Verdict(w.Plan(o.Number))), o.Verdict, "%+v", o)
	}
	require.NotEmpty(t, record.Pause.Sleepers)
	for number, sleeper := range record.Pause.Sleepers {
		require.NotZero(t, sleeper.AnsweredS, "the new trainer did not find rollout %d", number)
	}
	for _, command := range record.Pause.Spanning {
		require.Equal(t, "completed", command.Reason)
		require.NotZero(t, command.FrozenS)
	}
	require.Positive(t, *record.LaunchReads)
	require.Positive(t, record.SandboxesShareOfCPU())
	untimed := []string{"images.stored-over-distinct", "faults.lost-on-live-machines", "faults.keys-changed", "faults.results-changed"}
	for _, gate := range oracle.Judge(record, nil) {
		require.True(t, gate.Passed() || !slices.Contains(untimed, gate.Name), gate.String())
	}
}

func TestRolloutsOutliveANoticeAndAnUpgrade(t *testing.T) {
	w, err := readWorkload("testdata/small.json", 2)
	require.NoError(t, err)
	w.Pause, w.Commands.Fewest, w.Commands.Most = nil, 15, 20
	w.Faults = []workload.Fault{
		{AtS: 3, ForS: new(workload.Seconds(20)), Do: workload.Notice, Role: workload.Worker, Count: 2},
		{AtS: 3.5, Do: workload.Upgrade, Role: workload.Worker, Fraction: 1},
	}
	record, err := performLocally(t.Context(), w.OnOneMachine(), clustertest.Binary(t), clustertest.Dir(t))
	require.NoError(t, err)
	require.Empty(t, record.Errors)
	require.Len(t, record.Faults, 2)
	for _, o := range record.Rollouts {
		require.Equal(t, new(w.Verdict(w.Plan(o.Number))), o.Verdict, "%+v", o)
	}
	for _, gate := range oracle.Judge(record, nil) {
		require.True(t, gate.Passed() || gate.Name != "faults.lost-on-live-machines" && gate.Name != "faults.keys-changed", gate.String())
	}
}
