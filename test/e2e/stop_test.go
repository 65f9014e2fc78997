package e2e

import (
	"bytes"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
)

// startBusy returns a cluster whose nodes say whether they are ready, and a worker with a sandbox on it.
func startBusy(t *testing.T, workerFlags ...string) (c *cluster.Cluster, a api, worker *cluster.Node, id string) {
	t.Parallel()
	c = clustertest.Start(t, cluster.Config{Metrics: true, Flags: map[cluster.Role][]string{cluster.Worker: workerFlags}})
	a = newAPI(t, c.URLs())
	live := a.create(newSleepers().request("r", 0))
	a.waitForState(live.ID, "running")
	return c, a, c.Node(live.Worker), live.ID
}

func waitUntilNotReady(t *testing.T, n *cluster.Node, reason string) {
	t.Helper()
	within(t, patience, n.Name+" to say "+reason, func() bool {
		answer := newAPI(t, []string{"http://" + n.MetricsAddress}).send("GET", "/readyz", nil)
		return answer.status == 503 && bytes.Contains(answer.body, []byte(reason))
	})
}

// terminate returns once a worker has acted on SIGTERM.
func terminate(t *testing.T, worker *cluster.Node) {
	t.Helper()
	require.NoError(t, syscall.Kill(worker.PID(), syscall.SIGTERM))
	waitUntilNotReady(t, worker, "it is draining")
}

func waitForExit(t *testing.T, n *cluster.Node) error {
	t.Helper()
	within(t, patience, n.Name+" to exit", func() bool { return !n.Running() })
	return n.Wait()
}

func TestSIGTERMDrainsAWorkerHoweverOftenItComes(t *testing.T) {
	_, a, worker, id := startBusy(t)
	terminate(t, worker)
	terminate(t, worker)
	swarmbox(t, "ready", "--wait", "0", worker.MetricsAddress).failsWith(1, "it is draining")
	for key := 1; key <= 10; key++ {
		require.NotEqual(t, worker.Name, a.create(echo("r", key)).Worker)
	}
	require.Equal(t, "running", a.get(id).State)

	ok[sandbox](a, "DELETE", "/v1/sandboxes/"+id, nil)
	require.NoError(t, waitForExit(t, worker))
	require.NoError(t, os.RemoveAll(worker.Dir))
	require.Equal(t, "killed", a.result(id).Reason)
}

func TestSIGINTCutsADrainShort(t *testing.T) {
	_, a, worker, id := startBusy(t)
	terminate(t, worker)
	require.NoError(t, syscall.Kill(worker.PID(), syscall.SIGINT))
	require.NoError(t, waitForExit(t, worker))
	a.waitForState(id, "lost")
}

func TestADrainEndsAtItsTimeout(t *testing.T) {
	_, a, worker, id := startBusy(t, "--drain-timeout", "1s")
	require.ErrorContains(t, cluster.Terminate(t.Context(), worker), "exit status 1")
	require.Contains(t, worker.LogTail(), "--drain-timeout of 1s has passed, and 1 live sandboxes are lost")
	a.waitForState(id, "lost")
}

func TestOutputThatNobodyReadsDoesNotFailADrain(t *testing.T) {
	_, a, worker, id := startBusy(t, "--drain-timeout", "20s")
	command := strings.NewReader(`{"key": "server", "command": ["sleep", "1000"], "drop_unread": true}`)
	events, err := http.Post(a.urls[0]+"/v1/sandboxes/"+id+"/exec", "application/json", command)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, events.StatusCode)
	require.NoError(t, events.Body.Close())
	ok[sandbox](a, "DELETE", "/v1/sandboxes/"+id, nil)
	require.Equal(t, "killed", a.result(id).Reason)
	require.NoError(t, cluster.Terminate(t.Context(), worker))
}

func TestNoRoleIsReadyWithoutItsLedgerAndADrainDoesNotWaitForIt(t *testing.T) {
	c, _, worker, _ := startBusy(t)
	for _, n := range c.Nodes {
		swarmbox(t, "ready", n.MetricsAddress).succeeds()
	}
	terminate(t, worker)

	ledgers, collector := c.Role(cluster.Ledger), c.Role(cluster.Collector)[0]
	cluster.Each(ledgers[1:], (*cluster.Node).Kill)
	waitUntilNotReady(t, ledgers[0], "knows no leader")
	ledgers[0].Kill()
	collector.Stop()
	require.NoError(t, collector.Start())
	waitUntilNotReady(t, collector, "has not heard from its ledger")
	waitUntilNotReady(t, c.Role(cluster.Scheduler)[0], "no cell with workers")
	waitUntilNotReady(t, c.Role(cluster.Worker)[(worker.Index+1)%3], "it has no lease")
	require.Error(t, waitForExit(t, worker))
	require.Contains(t, worker.LogTail(), "stopped before it had drained: it has no lease")

	require.NoError(t, os.Rename(c.DefaultStore(), c.DefaultStore()+".away"))
	require.NoError(t, os.WriteFile(c.DefaultStore(), nil, 0o600))
	require.NoError(t, cluster.StartAll(t.Context(), ledgers))
	waitUntilNotReady(t, collector, "the store is down")
}
