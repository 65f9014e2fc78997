package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
)

// retire drains a worker, and throws its disk away once it has exited.
func (a api) retire(worker *cluster.Node) {
	a.t.Helper()
	ok[object](a, "POST", "/v1/workers/"+worker.Name+"/drain", nil)
	within(a.t, patience, worker.Name+" to exit", func() bool { return !worker.Running() })
	require.NoError(a.t, worker.Wait())
	require.NoError(a.t, os.RemoveAll(worker.Dir))
}

func TestDrainLetsWorkFinishAndTakesNoMore(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: workers(2, 4)})
	s := newSleepers()
	live := a.create(s.request("r", 0))
	draining := c.Node(live.Worker)

	ok[object](a, "POST", "/v1/workers/"+draining.Name+"/drain", nil)
	time.Sleep(statusLag)
	for key := 1; key <= 20; key++ {
		require.NotEqual(t, draining.Name, a.create(echo("r", key)).Worker)
	}
	require.True(t, draining.Running())
	require.Equal(t, "running", a.get(live.ID).State)

	ok[sandbox](a, "DELETE", "/v1/sandboxes/"+live.ID, nil)
	within(t, patience, "the worker to exit", func() bool { return !draining.Running() })
	require.NoError(t, draining.Wait())
	require.Equal(t, "killed", a.result(live.ID).Reason)
	require.Len(t, a.feed("r", "", 21).Results, 21)
}

func TestKeysOutliveTheDrainOfEveryWorker(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: workers(4, 4)})
	var ids []string
	for _, worker := range c.Role(cluster.Worker) {
		ids = append(ids, a.createAll(echo, "r", len(ids), len(ids)+10)...)
		a.retire(worker)
	}
	requireEchoes(t, a.feed("r", "", len(ids)), ids)

	// Only the ledger can tell this worker the keys.
	require.NoError(t, c.Node("worker-0").Start())
	require.Equal(t, ids, a.createAll(echo, "r", 0, len(ids)))
	clustertest.Restart(t, c)
	require.Equal(t, ids, a.createAll(echo, "r", 0, len(ids)))
	ids = append(ids, a.create(echo("r", len(ids))).ID)
	requireEchoes(t, a.feed("r", "", len(ids)), ids)
}

func TestLosingEveryWitnessDiskStopsNewKeysUntilAnOperatorAccepts(t *testing.T) {
	c, a := start(t, cluster.Plan{})
	old := a.createAll(echo, "r", 0, 10)
	a.feed("r", "", len(old))

	cluster.Each(c.Role(cluster.Worker), (*cluster.Node).Kill)
	for _, worker := range c.Role(cluster.Worker) {
		require.NoError(t, os.RemoveAll(worker.Dir))
		require.NoError(t, worker.Start())
	}
	require.Equal(t, old, a.createAll(echo, "r", 0, len(old)), "published keys are still known")
	for end := time.Now().Add(lostWithin); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
		require.Contains(t, []int{429, 503}, a.send("POST", "/v1/sandboxes", echo("r", 10)).status)
	}

	swarmbox(t, "accept-key-loss", "--dir", c.Dir, "0").succeeds()
	require.NotContains(t, old, a.create(echo("r", 10)).ID)
	require.Equal(t, old, a.createAll(echo, "r", 0, len(old)))
}

func TestANewSchedulerKnowsOfAShapeWhoseWorkersAreAllDown(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: []cluster.Workers{{Count: 3, Slots: 2}, {Count: 1, Slots: 8}}})
	a.retire(c.Node("worker-3"))
	within(t, patience, "the large worker to be out of view", func() bool {
		return len(ok[struct{ Workers []object }](a, "GET", "/v1/fleet", nil).Workers) == 3
	})
	for _, scheduler := range c.Role(cluster.Scheduler) {
		scheduler.Kill()
		require.NoError(t, scheduler.Start())
	}
	answer := func(cpuMillis int) (status int) {
		request := echo("r", cpuMillis)
		request["cpu_millis"] = cpuMillis
		within(t, patience, "a definite answer", func() bool {
			status = a.send("POST", "/v1/sandboxes", request).status
			return status != 0 && status != 503
		})
		return status
	}
	require.Equal(t, 429, answer(8000))
	require.Equal(t, 400, answer(8001))
}
