package linux_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A worker's lean sandboxes share one lock for moves between directories, which is held for as long as the tree is deep.
func TestWaitingForANeighboursMovesIsNeverScored(t *testing.T) {
	h := encloseLean(t, 4)
	for range 2 {
		awaitFile(t, h.Begin(python("moves", "deep")), "ready")
	}
	run := func(limit func(*sandbox.Spec)) *apiv1.Result {
		job := python("moves", "shallow")
		limit(job)
		return h.Run(job)
	}
	// Alone, the job takes about a tenth of either limit. It is lost if its stall cannot be made up for.
	result := run(func(job *sandbox.Spec) { job.TimeoutS = 1 })
	require.NotEqual(t, apiv1.Reason_timeout, result.GetReason())
	require.NotEqual(t, apiv1.Reason_cpu_limit, run(func(job *sandbox.Spec) { job.CpuTimeS = 1 }).GetReason())
}

func TestWaitingForItsOwnMovesIsScored(t *testing.T) {
	spec := python("moves", "crowd")
	spec.CpuTimeS = 1
	require.Equal(t, apiv1.Reason_cpu_limit, encloseLean(t, 1).Run(spec).GetReason())
}
