package scheduler

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestARunHasNoCountsIfACellMayHaveDroppedItsOwn(t *testing.T) {
	counted := func(name string) *apiv1.Run {
		return &apiv1.Run{Name: name, Counts: &apiv1.Counts{Running: 1, Exited: 2}}
	}
	totals := sumRuns([]*apiv1.ListRunsResponse{
		{Runs: []*apiv1.Run{counted("whole"), counted("dropped"), counted("reopened")}},
		{Runs: []*apiv1.Run{counted("whole"), {Name: "reopened", Running: new(uint64(5))}}, Incomplete: new(true)},
		{},
	})
	require.EqualValues(t, 4, totals["whole"].Counts.GetExited())
	require.Nil(t, totals["dropped"].Counts)
	require.Nil(t, totals["reopened"].Counts)
	require.EqualValues(t, 6, totals["reopened"].GetRunning())
}
