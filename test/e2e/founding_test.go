package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
)

func awaitReason(a api, why string) {
	a.t.Helper()
	within(a.t, patience, "status to say: "+why, func() bool {
		return strings.Contains(string(a.send("GET", "/v1/fleet", nil).body), why)
	})
}

// hide moves directories away, as a missing mount does, and returns what brings them back.
func hide(t *testing.T, dirs ...string) (restore func()) {
	for _, dir := range dirs {
		require.NoError(t, os.Rename(dir, dir+".away"))
	}
	return func() {
		for _, dir := range dirs {
			require.NoError(t, os.RemoveAll(dir))
			require.NoError(t, os.Rename(dir+".away", dir))
		}
	}
}

func dirsOf(nodes []*cluster.Node) (dirs []string) {
	for _, n := range nodes {
		dirs = append(dirs, n.Dir)
	}
	return dirs
}

func TestOnlyInitFoundsACellAndNeverOneThatWasInUse(t *testing.T) {
	c, a := start(t, cluster.Plan{Cells: 2, Workers: workers(2, 8), Runtime: "simulated"})
	ids := a.createAll(echo, "r", 0, 8)
	require.ElementsMatch(t, ids, a.feed("r", "", len(ids)).resultIDs())
	init := func() *command { return swarmbox(t, "init", "--ledgers", c.Ledgers.String()) }
	described := init().succeeds()
	require.Contains(t, described, "was founded already")

	// Nothing of cell 1 is left to show that it existed: its worker is new, too.
	ofCell := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *cluster.Node) bool { return n.Cell != 1 })
	withDisks := slices.DeleteFunc(slices.Clone(ofCell), func(n *cluster.Node) bool { return n.Role == cluster.Collector })
	folder := filepath.Join(c.DefaultStore(), "cell-1")
	cluster.Each(ofCell, (*cluster.Node).Kill)
	restore := hide(t, append(dirsOf(withDisks), folder)...)
	require.NoError(t, cluster.StartAll(t.Context(), ofCell))
	awaitReason(a, "waits for `swarmbox init`")
	init().failsWith(1, "cell 0 has been in use")
	require.NoDirExists(t, folder)
	require.NotRegexp(t, `"caught_up": *true`, string(a.send("GET", "/v1/runs/r/results?catch_up=true", nil).body))

	cluster.Each(ofCell, (*cluster.Node).Kill)
	restore()
	require.NoError(t, cluster.StartAll(t.Context(), ofCell))
	require.Equal(t, described, init().succeeds())
	require.NoError(t, c.Start(t.Context()))
	require.ElementsMatch(t, ids, a.feed("r", "", len(ids)).resultIDs())
}

func TestARestartOfUpNeverFoundsACluster(t *testing.T) {
	old, a := start(t, cluster.Plan{Workers: workers(1, 4), Runtime: "simulated"})
	a.result(a.create(echo("r", 0)).ID)
	old.Close()
	hide(t, append(dirsOf(slices.Concat(old.Role(cluster.Ledger), old.Role(cluster.Worker))), old.DefaultStore())...)

	c, err := cluster.New(cluster.Config{Plan: old.Plan, Binary: old.Binary, Dir: old.Dir})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	started := make(chan error, 1)
	go func() { started <- c.Start(t.Context()) }()
	a = newAPI(t, []string{"http://" + c.Role(cluster.Scheduler)[0].Address})
	awaitReason(a, "waits for `swarmbox init`")
	require.Equal(t, 503, a.send("GET", "/v1/runs/r/results", nil).status)
	require.Empty(t, started)

	require.Contains(t, swarmbox(t, "init", "--ledgers", fmt.Sprint(c.Ledgers)).succeeds(), "is founded")
	require.NoError(t, <-started)
}
