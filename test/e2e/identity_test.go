package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
)

func TestANodeWithAnotherListOfLedgersIsKeptOutAndSaysWhy(t *testing.T) {
	c, _ := start(t, cluster.Plan{Workers: workers(1, 1), Runtime: "simulated"})
	reversed := slices.Clone(c.Ledgers[0])
	slices.Reverse(reversed)
	stranger := &cluster.Node{
		Command: []string{c.Binary, "scheduler", "--listen", "127.0.0.1:0", "--ledgers", strings.Join(reversed, ",")},
		LogPath: filepath.Join(t.TempDir(), "log"),
	}
	require.NoError(t, stranger.Start())
	defer stranger.Kill()
	require.Eventually(t, func() bool { return strings.Contains(stranger.LogTail(), "another list of --ledgers") }, patience, 50*time.Millisecond)
}

// It follows "A worker of another cell" in docs/operations.md.
func TestACellThatHasLostItsLedgerAndItsStoreIsRebuiltUnderItsWorkersID(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: workers(1, 4), Runtime: "simulated"})
	a.result(a.create(echo("r", 0)).ID)
	ledgers, worker := c.Role(cluster.Ledger), c.Role(cluster.Worker)[0]
	restartOnEmptyDisks := func(nodes []*cluster.Node, meanwhile func()) {
		cluster.Each(nodes, (*cluster.Node).Kill)
		for _, n := range ledgers {
			require.NoError(t, os.RemoveAll(n.Dir))
		}
		meanwhile()
		for _, n := range nodes {
			require.NoError(t, n.Start())
		}
	}

	restartOnEmptyDisks(slices.Concat(ledgers, c.Role(cluster.Collector), []*cluster.Node{worker}), func() {
		require.NoError(t, os.RemoveAll(c.DefaultStore()))
	})
	awaitReason(a, "a worker belongs to the cell")
	swarmbox(t, "init", "--ledgers", c.Ledgers.String()).failsWith(1, "a worker belongs to the cell")

	identity, err := os.ReadFile(filepath.Join(worker.Dir, "identity"))
	require.NoError(t, err)
	cellID := strings.TrimSpace(strings.Split(string(identity), "\n")[1])
	restartOnEmptyDisks(ledgers, func() {
		require.NoError(t, os.MkdirAll(filepath.Join(c.DefaultStore(), "cell-0"), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(c.DefaultStore(), "cell-0", "id-"+cellID), nil, 0o600))
	})
	awaitReason(a, "its store belongs to the cell "+cellID)
	found, accepted := filepath.Join(ledgers[0].Dir, "loss-found"), filepath.Join(ledgers[0].Dir, "accept-loss")
	within(t, patience, "a loss-found that names the workers' ID", func() bool {
		loss, _ := os.ReadFile(found)
		return strings.Contains(string(loss), cellID) && os.Rename(found, accepted) == nil
	})
	within(t, patience, "the worker to join", func() bool { return len(ok[struct{ Workers []object }](a, "GET", "/v1/fleet", nil).Workers) == 1 })
}
