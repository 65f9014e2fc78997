package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestAListTakesShortStepsAndFindsEachSandboxOnce(t *testing.T) {
	c := newCell()
	want := map[string][]string{}
	for _, host := range []string{"a", "b"} {
		w := c.join(host)
		changes := make([]*nodev1.Change, 2*recordsPerStep)
		for i := range changes {
			changes[i] = change(uint64(i+1), apiv1.State_running)
			if i%10_000 == 0 {
				changes[i].Run = "rare"
			}
		}
		w.publish(changes...)
		for _, change := range changes {
			want[change.Run] = append(want[change.Run], w.status(change.Seq).Sandbox.Id)
		}
	}
	for run, ids := range want {
		var got []string
		steps := 0
		for walk := new(Walk); !walk.Done; steps++ {
			found := c.List(&nodev1.ListRequest{Run: run}, walk, c.now)
			require.LessOrEqual(t, len(found), picksPerStep)
			for _, sb := range found {
				got = append(got, sb.Id)
			}
		}
		require.Equal(t, ids, got)
		require.GreaterOrEqual(t, steps, 4)
	}
}

func TestAListDoesNotSayRunningOfASandboxThatMayHaveBeenFenced(t *testing.T) {
	for name, away := range map[string]func(*testCell){
		"paused":    func(c *testCell) { c.now = c.now.Add(timing.LostWithin) },
		"restarted": func(c *testCell) { c.restore(t) },
	} {
		c := newCell()
		c.join("a").publish(change(1, apiv1.State_running))
		away(c)
		for _, state := range []apiv1.State{apiv1.State_unknown, apiv1.State_running, apiv1.State_lost} {
			walk := new(Walk)
			require.Empty(t, c.List(&nodev1.ListRequest{Run: "run", State: state}, walk, c.now), name)
			require.True(t, walk.Overdue, name)
		}
		require.True(t, c.AnyStale(c.now), name)
	}
}
