package credentials

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIsWorker(t *testing.T) {
	machine, single := Identity{Worker, "a-*"}, Identity{Worker, "a-1"}
	require.True(t, machine.IsWorker("a-0") && machine.IsWorker("a-234") && single.IsWorker("a-1"))
	for _, name := range []string{"", "a", "a-", "a-*", "a-1-0", "a-x", "b-0", "aa-0"} {
		require.False(t, machine.IsWorker(name), name)
	}
	require.False(t, single.IsWorker("a-10"))
	require.False(t, Identity{Collector, "a-1"}.IsWorker("a-1"))
}

func TestIssuingAgainOnlyAdds(t *testing.T) {
	set := Set(filepath.Join(t.TempDir(), "credentials"))
	require.NoError(t, set.Issue(Plan{Workers: []string{"a-*"}}))
	before, err := set.Client()
	require.NoError(t, err)

	require.NoError(t, os.Remove(filepath.Join(set.RoleDir(Scheduler), CertFile)))
	require.NoError(t, set.Issue(Plan{Workers: []string{"a-*", "b"}, Hosts: []string{"example.com", "10.0.0.1"}}))
	scheduler, err := LoadNode(set.RoleDir(Scheduler), Scheduler)
	require.NoError(t, err)
	require.True(t, scheduler.Admits("Bearer "+before.Token))
	for _, wrong := range []string{"", "Bearer ", before.Token, "Bearer x", "Bearer " + HashToken(before.Token)} {
		require.False(t, scheduler.Admits(wrong), wrong)
	}

	require.NoError(t, filepath.Walk(string(set), func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		require.Zero(t, info.Mode()&0o077, path)
		return nil
	}))
}

func TestMistakesAreExplained(t *testing.T) {
	set := Set(t.TempDir())
	require.NoError(t, set.Issue(Plan{Workers: []string{"a-*"}}))
	require.ErrorContains(t, set.Issue(Plan{Workers: []string{"../a"}}), "neither a worker's name")
	require.ErrorContains(t, set.Issue(Plan{Workers: []string{"a"}}), `is for "a-*"`)
	require.ErrorContains(t, set.Issue(Plan{Hosts: []string{"example.com"}}), "to have it made again")
	require.ErrorContains(t, set.Issue(Plan{Workers: []string{"old"}, Validity: -time.Hour}), "expired")
	_, err := LoadNode(set.WorkerDir("a-*"), Ledger)
	require.ErrorContains(t, err, "a worker's credentials, and this is a ledger")
	_, err = LoadClient("", "token")
	require.ErrorContains(t, err, "only over TLS")

	require.NoError(t, os.RemoveAll(filepath.Join(string(set), "authority")))
	require.ErrorContains(t, set.Issue(Plan{}), "would not match")
}
