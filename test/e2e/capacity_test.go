package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostlimits"
)

func TestWorkersShareTheirHostsCoresAndCountRequests(t *testing.T) {
	t.Parallel()
	dir, s, hostMillis := clustertest.Dir(t), newSleepers(), hostlimits.CPUMillis()
	a := swarmbox(t, "up", "--dir", dir, "--workers", "3", "--slots", fmt.Sprint(hostMillis/1000+8)).begin().ready(dir).api
	requesting := func(millis int64) func(string, int) object {
		return func(run string, key int) object {
			request := s.request(run, key)
			request["cpu_millis"], request["cpu_request_millis"], request["memory_mib"] = hostMillis, millis, 16
			return request
		}
	}
	a.createAll(requesting(hostMillis/4), "r", 0, 3)
	require.Equal(t, 429, a.send("POST", "/v1/sandboxes", requesting(hostMillis/2)("r", 3)).status, "each worker has the room, but not their host")
	a.createAll(requesting(hostMillis/16), "r", 4, 8)
	require.Equal(t, 400, a.send("POST", "/v1/sandboxes", requesting(hostMillis+1)("r", 8)).status)
}
