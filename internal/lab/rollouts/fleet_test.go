package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/rollouts/oracle"
)

func TestASmallFleetKeepsTheDensityOfTheWhole(t *testing.T) {
	whole, err := readWorkload("../../../workloads/rollouts.json", 1)
	require.NoError(t, err)
	w := (&fleet{Seconds: 3600, Machines: []string{"a", "b", "c"}}).shareOf(*whole)
	require.Equal(t, []int{3, 288, 192, 48, 5}, []int{w.Fleet.WorkerCount(), w.Density.Live, w.Cold.Count, w.Images.Count, w.Images.Bases})
	require.Equal(t, 32, whole.Fleet.WorkerCount())
}

func TestOnlyTheWorkloadsFaultsAreTakenFromTheLog(t *testing.T) {
	w, err := readWorkload("../../../workloads/rollouts.json", 1)
	require.NoError(t, err)
	cut := loggedFault{"partition", []string{"b-0"}, 1461}
	done, err := matchFaults(w.Faults, []loggedFault{{"kill", []string{"a-0"}, 1100}, cut, cut}, time.Unix(1000, 0))
	require.Equal(t, []oracle.Fault{{Do: "partition", Nodes: []string{"b-0"}, FromS: 461}}, done)
	require.ErrorContains(t, err, `no "kill" at 100 s`)
	require.ErrorContains(t, err, `no "partition" at 461 s`)
}

func TestSwapIsMeasuredWithoutTheMachineThatHadNotice(t *testing.T) {
	swapped, err := swappedBytes([]*counters{nil, {SwapBytes: 9, SwapUsedBytes: 1}}, []*counters{nil, {SwapBytes: 9, SwapUsedBytes: 4}})
	require.NoError(t, err)
	require.Equal(t, new(3.0), swapped)
	_, err = swappedBytes([]*counters{nil}, []*counters{nil})
	require.Error(t, err)
}
