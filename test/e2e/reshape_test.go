package e2e

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	"github.com/swarmbox/swarmbox/internal/topology"
)

func TestKeysAndCursorsOutlastAnAddedAndADrainedCell(t *testing.T) {
	t.Parallel()
	const keys, partitions = 30, 3
	plan := cluster.Plan{Cells: 2, Schedulers: 1, Workers: []cluster.Workers{{Count: 2, Slots: 16, MemoryMiB: 8192}}}
	c := clustertest.Start(t, cluster.Config{Plan: plan, SpareCells: 1})
	a, added := newAPI(t, c.URLs()), c.SpareLedgers.String()
	cell := func(args ...string) *command {
		return swarmbox(t, slices.Concat([]string{"cell"}, args, []string{"--ledgers", c.Ledgers.String()})...)
	}
	var ids []string
	var feeds [partitions]page
	allIsKept := func() {
		t.Helper()
		require.Equal(t, ids, a.createAll(echo, "r", 0, len(ids)))
		ids = append(ids, a.createAll(echo, "r", len(ids), len(ids)+keys)...)
		var read []string
		within(t, patience, "the results", func() bool {
			read = nil
			for i := range feeds {
				a.extend(&feeds[i], "r", fmt.Sprintf("&partition=%d&partitions=%d", i, partitions))
				read = append(read, feeds[i].resultIDs()...)
			}
			return len(read) >= len(ids)
		})
		require.ElementsMatch(t, ids, read)
	}
	allIsKept()
	a.confirm("/v1/runs/paused/resume", object{"key": "old"})
	a.confirm("/v1/runs/paused/pause", object{})
	kill := datedKill("reused", "kill")
	callsOnReused := func() {
		ok[object](a, "DELETE", kill, nil)
		a.confirm("/v1/runs/reused/pause", object{"key": "pause"})
	}
	callsOnReused()
	a.confirm("/v1/runs/reused/resume", object{})

	cell("drain", "2").failsWith(1, "there is no cell 2")
	cell("add", c.Ledgers[0][0]).failsWith(1, "listed twice")
	cell("add", added, "--if-version=7").failsWith(1, "which is at version 1; nothing was changed")
	cell("add", added, "--wait=1s").failsWith(1, "can be run again")
	require.NoError(t, cluster.StartAll(t.Context(), c.Nodes))
	cell("add", c.SpareLedgers[0][0]).failsWith(1, "were started with the list")
	require.Regexp(t, `cell 2: ID \S+ 136[56] ranges`, cell("add", added, "--if-version=1").succeeds())
	require.NotContains(t, cell("add", added).succeeds(), "cell 3")
	allIsKept()
	a.confirm("/v1/runs/paused/resume", object{"key": "old"})
	inAdded := a.idleInCell(c, "paused", 2)
	require.True(t, a.isPaused(inAdded), "the added cell has the pause, and its order")
	ok[sandbox](a, "DELETE", "/v1/sandboxes/"+inAdded, nil)
	inAdded = a.idleInCell(c, "reused", 2)
	callsOnReused()
	require.False(t, a.isPaused(inAdded), "late copies neither kill nor pause it")

	require.Regexp(t, `cell 0: ID \S+ 0 ranges`, cell("drain", "0").succeeds())
	drained := c.Role(cluster.Worker)[0]
	within(t, patience, "the drained cell's worker to exit", func() bool { return !drained.Running() })
	require.NoError(t, drained.Wait())
	allIsKept()

	// A scheduler's flags do not name the new cell, and its first answers must not leave it out.
	scheduler := c.Role(cluster.Scheduler)[0]
	for _, args := range [][]string{{"status", ids[len(ids)-1]}, {"ls", "--run", "r"}} {
		scheduler.Kill()
		require.NoError(t, scheduler.Start())
		require.Contains(t, swarmbox(t, append(args, "--url", scheduler.URL(), "--retry-for=1m")...).succeeds(), ids[len(ids)-1])
	}

	// One whose flags do name it needs none of the first cells.
	scheduler.Kill()
	cluster.Each(slices.DeleteFunc(slices.Clone(c.Role(cluster.Ledger)), func(n *cluster.Node) bool { return n.Cell == 2 }), (*cluster.Node).Kill)
	scheduler.Command = append(scheduler.Command, "--added-ledgers", added)
	require.NoError(t, scheduler.Start())
	require.Contains(t, swarmbox(t, "status", inAdded, "--url", scheduler.URL(), "--retry-for=1m").succeeds(), "running")
	cluster.Each(c.Role(cluster.Worker), (*cluster.Node).Kill) // they could not drain
}

func TestEveryReplicaMovesUnderALiveSandbox(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: []cluster.Workers{{Count: 1, Slots: 4, MemoryMiB: 2048}}})
	s := newSleepers()
	id := a.create(s.request("r", 0)).ID
	replicas, moved := slices.Clone(c.Role(cluster.Ledger)), topology.Moved{}
	move := func(from, to *cluster.Node) *command {
		command := swarmbox(t, "cell", "move-replica", from.Address, to.Address, "--ledgers", c.Ledgers.String())
		command.Env = append(os.Environ(), "SWARMBOX_MOVED_LEDGERS="+moved.String())
		return command
	}
	for _, i := range []int{0, 1, 2, 0} {
		next, err := c.Successor(replicas[i])
		require.NoError(t, err)
		after := maps.Clone(moved)
		after[c.Ledgers[0][i]] = next.Address
		next.Command = append(next.Command, "--moved-ledgers", after.String())
		require.NoError(t, next.Start())
		move(replicas[(i+1)%3], next).failsWith(1, "was started as replica")
		_, port, _ := strings.Cut(next.Address, ":")
		misspelt := &cluster.Node{Address: strings.TrimSuffix(next.Address, port) + "0" + port}
		move(replicas[i], misspelt).failsWith(1, "the same spelling")
		require.Contains(t, move(replicas[i], next).succeeds(), after.String())
		within(t, patience, "the old replica to exit", func() bool { return !replicas[i].Running() })
		require.NoError(t, replicas[i].Start())
		within(t, patience, "the old replica to refuse to start", func() bool {
			return !replicas[i].Running() && strings.Contains(replicas[i].LogTail(), "so it does not start")
		})
		replicas[i], moved = next, after
	}
	require.Equal(t, id, a.create(s.request("r", 0)).ID)
	a.result(a.create(echo("r", 1)).ID)
	require.Equal(t, "running", a.get(id).State)
}
