package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/cli/cluster"
)

func TestAResultThatTheStoreFailsComesAfterTheOthersAndIsNeverLost(t *testing.T) {
	c, a := start(t, cluster.Plan{Workers: workers(1, 2)})
	ids := a.storeInTurn("r", 3)
	var mend func() error
	spoil(t, c, ids[1], func(path string, _ []byte, _ int) error {
		aside, loop := filepath.Join(t.TempDir(), "segment"), filepath.Base(path)
		mend = func() error { return os.Rename(aside, path) }
		require.NoError(t, os.Rename(path, aside))
		return os.Symlink(loop, path) // which fails every read
	})
	forget(t, c)
	var others page
	within(t, patience, "the other results", func() bool {
		if r := a.send("GET", "/v1/runs/r/results", nil); r.status == 200 {
			others = decode[page](t, r, 200)
		}
		return len(others.Results) == 2
	})
	requireEchoes(t, others, []string{ids[0], ids[2]})
	a.fails(503, "GET", "/v1/runs/r/results?cursor="+others.Cursor, nil)
	a.fails(503, "GET", "/v1/sandboxes/"+ids[1]+"/result", nil)
	owed := ok[struct{ Unreadable []string }](a, "GET", "/v1/runs/r/results?with_unreadable=true&cursor="+others.Cursor, nil)
	require.Equal(t, ids[1:2], owed.Unreadable)

	results := swarmbox(t, "results", "--dir", c.Dir, "--run", "r").begin()
	results.waitToPrint(ids[2])
	require.NoError(t, mend())
	require.Contains(t, results.succeeds(), ids[1])
	requireEchoes(t, a.feed("r", others.Cursor, 1), ids[1:2])
}

func TestTheCommandLineFindsAResultWhoseIDHasExpired(t *testing.T) {
	c, a := start(t, cluster.Plan{Retention: time.Second, Workers: workers(1, 2)})
	id := a.storeInTurn("r", 2)[1]
	within(t, patience, "the ID to expire", func() bool { return a.send("GET", "/v1/sandboxes/"+id, nil).status == 410 })
	require.Equal(t, "1", swarmbox(t, "results", "--dir", c.Dir, id).succeeds())
	swarmbox(t, "results", "--dir", c.Dir, "--run", "another", id).failsWith(1, "expired")
}
