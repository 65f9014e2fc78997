package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	"github.com/swarmbox/swarmbox/internal/lab/seaweed"
)

func TestResultsInS3OutliveTheStoreHangingAndEveryCollectorDying(t *testing.T) {
	t.Parallel()
	binary, err := seaweed.Build()
	require.NoError(t, err)
	server := &seaweed.Server{Binary: binary, Dir: t.TempDir()}
	require.NoError(t, server.Start(t.Context()))
	t.Cleanup(server.Kill)
	c := clustertest.Start(t, cluster.Config{Plan: cluster.Plan{Cells: 2, Workers: workers(6, 4), Store: server.URL()}})
	a := newAPI(t, c.URLs())
	before := a.createAll(echo, "r", 0, 50)
	cursor := a.feed("r", "", len(before)).Cursor

	require.NoError(t, server.Pause())
	during := a.createAll(echo, "r", 50, 100)
	for _, id := range during {
		a.waitForState(id, "exited")
		a.fails(404, "GET", "/v1/sandboxes/"+id+"/result", nil)
	}
	// With writes under way, and with all that they have cached. They come back to a dead store.
	cluster.Each(c.Role(cluster.Collector), (*cluster.Node).Kill)
	server.Kill()
	clustertest.Restart(t, c)
	require.NoError(t, server.Start(t.Context()))

	requireEchoes(t, a.feed("r", cursor, len(during)), during)
	requireEchoes(t, a.feed("r", "", 100), slices.Concat(before, during))
}
