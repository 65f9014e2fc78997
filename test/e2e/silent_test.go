package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
)

func TestAnExecOnASilentWorkerEndsWhenItsSandboxIsLost(t *testing.T) {
	c, a := start(t, cluster.Plan{})
	sb := a.waitForState(a.create(newSleepers().request("r", 0)).ID, "running")
	// The command is under way, and its connection is idle, when the worker stops.
	defer time.AfterFunc(time.Second, c.Node(sb.Worker).Pause).Stop()
	failed := a.fails(410, "POST", "/v1/sandboxes/"+sb.ID+"/exec", object{"command": []string{"sleep", "600"}, "timeout_s": 600})
	require.Contains(t, failed.Message, "was lost")
}

func TestKillRunSparesWhatIsCreatedAfterItReturned(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: workers(1, 8)})
	s := newSleepers()
	old := a.waitForState(a.create(s.request("r", 0)).ID, "running")
	c.Node(old.Worker).Pause()
	defer time.AfterFunc(4500*time.Millisecond, c.Node(old.Worker).Resume).Stop()
	time.Sleep(3500 * time.Millisecond) // until the ledger takes the worker for silent
	kill := datedKill("r", "k")
	ok[object](a, "DELETE", kill, nil)
	require.Empty(t, s.scan(), "it returned before the worker had heard")

	next := a.create(object{"run": "r", "key": "next", "command": []string{"sleep", "3"}})
	ok[object](a, "DELETE", kill, nil) // an attempt that was held up on its way
	require.Equal(t, "completed", a.result(next.ID).Reason)
}
