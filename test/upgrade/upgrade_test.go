// Package upgrade starts this version on the disks and the store that a released one left. testdata/record made those.
package upgrade

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/cli/cluster"
	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// patience is far more than anything here needs. It only turns a hang into a failure.
const patience = 2 * time.Minute

func TestMain(m *testing.M) { clustertest.Main(m) }

// told is what the old version had answered when it was stopped.
type told struct {
	// Filed have expired, and are in the feed's index files. The rest are of one other run.
	Filed creates
	// Cursor follows Read. Only workers have the results of Spooled, and Live were running.
	Read, Stored, Spooled, Live creates
	Cursor                      string
}

type creates []struct {
	Request json.RawMessage
	ID      string
}

func (c creates) ids() (ids []string) {
	for _, create := range c {
		ids = append(ids, create.ID)
	}
	return ids
}

func unpack(t *testing.T, version string) (dir string, old told) {
	dir = clustertest.Dir(t)
	out, err := exec.Command("tar", "--no-same-owner", "-xf", "testdata/"+version+".tar.xz", "-C", dir).CombinedOutput()
	require.NoError(t, err, "%s", out)
	text, err := os.ReadFile(filepath.Join(dir, "told.json"))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &old))
	return dir, old
}

// layOut does what `swarmbox up` does in a directory that has a cluster, and starts nothing.
func layOut(t *testing.T, dir string) *cluster.Cluster {
	plan, found, err := cluster.SavedPlan(dir)
	require.NoError(t, err)
	require.True(t, found)
	c, err := cluster.New(cluster.Config{Dir: dir, Plan: plan, Binary: clustertest.Binary(t)})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func connect(t *testing.T, c *cluster.Cluster) *client.Client {
	trainer, err := client.New(client.Config{URLs: c.URLs(), RetryFor: patience})
	require.NoError(t, err)
	t.Cleanup(trainer.Close)
	return trainer
}

// requireFeed checks that a feed has the right results of some sandboxes and the losses of others, and nothing else.
func requireFeed(t *testing.T, trainer *client.Client, feed client.Feed, exited, lost creates) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var results, losses []string
	feed.Wait = 100 * time.Millisecond
	for page, err := range trainer.Follow(ctx, feed) {
		require.NoError(t, err, "after %d results and %d losses", len(results), len(losses))
		require.Empty(t, page.ResultLost)
		for _, result := range page.Results {
			require.Equal(t, result.Key+"\n", string(result.Stdout))
			require.Equal(t, result.Key, result.Labels["key"])
			results = append(results, result.Id)
		}
		losses = append(losses, page.Lost...)
		if len(page.Results)+len(page.Lost) == 0 && len(results) >= len(exited) && len(losses) >= len(lost) {
			break
		}
	}
	require.ElementsMatch(t, exited.ids(), results)
	require.ElementsMatch(t, lost.ids(), losses)
}

func requireKeysKept(t *testing.T, trainer *client.Client, all creates) {
	t.Helper()
	for _, create := range all {
		request := &apiv1.CreateRequest{}
		require.NoError(t, protojson.Unmarshal(create.Request, request))
		again, err := trainer.Create(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, create.ID, again.Id, "key %s", request.Key)
	}
}

func TestAClusterOf040GoesOnAfterAFullStop(t *testing.T) {
	t.Parallel()
	dir, old := unpack(t, "0.4.0")
	c := layOut(t, dir)
	clustertest.Restart(t, c)
	trainer := connect(t, c)

	exited := slices.Concat(old.Read, old.Stored, old.Spooled)
	requireKeysKept(t, trainer, slices.Concat(exited, old.Live))
	requireFeed(t, trainer, client.Feed{Run: "run", Cursor: old.Cursor}, slices.Concat(old.Stored, old.Spooled), old.Live)
	requireFeed(t, trainer, client.Feed{Run: "run"}, exited, old.Live)
	requireFeed(t, trainer, client.Feed{Run: "filed"}, old.Filed, nil)
	for _, id := range exited.ids() {
		result, err := trainer.Result(t.Context(), id)
		require.NoError(t, err)
		require.Equal(t, result.Key+"\n", string(result.Stdout))
	}
	_, err := trainer.Get(t.Context(), old.Filed[0].ID)
	require.ErrorIs(t, err, client.ErrExpired)

	fresh, err := trainer.Create(t.Context(), &apiv1.CreateRequest{Run: "new", Command: []string{"echo", "new"}})
	require.NoError(t, err)
	result, err := trainer.WaitResult(t.Context(), fresh.Id)
	require.NoError(t, err)
	require.Equal(t, "new\n", string(result.Stdout))

	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	m, founded, err := cluster.Init(ctx, c.Ledgers, "", func(error) {})
	require.NoError(t, err)
	require.False(t, founded, "it gets its map with no step")
	require.Len(t, m.Cells, c.Cells)
}

// Only a repair reads the store's notes and the indexes inside its segments.
func TestAStoreOf040RebuildsItsLedgers(t *testing.T) {
	t.Parallel()
	dir, old := unpack(t, "0.4.0")
	c := layOut(t, dir)
	for _, n := range c.Role(cluster.Ledger) {
		require.NoError(t, os.RemoveAll(n.Dir))
	}
	require.NoError(t, cluster.StartAll(t.Context(), c.Nodes))
	for _, n := range c.Role(cluster.Ledger) {
		if n.Address == c.Ledgers[n.Cell][0] {
			consent := func() bool { return os.Rename(n.Dir+"/loss-found", n.Dir+"/accept-loss") == nil }
			require.Eventually(t, consent, patience, 50*time.Millisecond)
		}
	}
	trainer := connect(t, c)
	requireFeed(t, trainer, client.Feed{Run: "filed"}, old.Filed, nil)
	_, err := trainer.Get(t.Context(), old.Filed[0].ID)
	require.ErrorIs(t, err, client.ErrExpired, "only the notes say so")
}
