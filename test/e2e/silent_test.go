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
	failed := a.fails(503, "POST", "/v1/sandboxes/"+sb.ID+"/exec", object{"command": []string{"sleep", "600"}, "timeout_s": 600})
	require.Contains(t, failed.Message, "was lost")
}
