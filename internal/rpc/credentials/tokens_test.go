package credentials

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARemovedTokenStaysOutAfterARenewal(t *testing.T) {
	set := Set(t.TempDir())
	require.NoError(t, set.Issue(Plan{}))
	dir := set.RoleDir(Scheduler)
	list := func() {
		require.NoError(t, os.MkdirAll(dir, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(dir, tokenHashesFile), []byte(HashToken("new")+"\n"), 0o600))
	}
	renew := func() {
		require.NoError(t, set.Issue(Plan{}))
		node, err := LoadNode(dir, Scheduler)
		require.NoError(t, err)
		require.Equal(t, map[string]bool{HashToken("new"): true}, node.tokenHashes)
	}
	list()
	require.NoError(t, os.Remove(filepath.Join(dir, CertFile)))
	renew()

	require.NoError(t, os.RemoveAll(dir))
	require.ErrorContains(t, set.Issue(Plan{}), "copy a scheduler's token-hashes")
	list()
	renew()
}

func TestTheListOfTokensIsReadByLines(t *testing.T) {
	set := Set(t.TempDir())
	require.NoError(t, set.Issue(Plan{}))
	old, current := HashToken("old"), HashToken("current")
	for list, wantErr := range map[string]string{
		"# " + old + "\n" + current:                                "",
		"  #" + old + "\r\n\n" + strings.ToUpper(current) + "\r\n": "",
		current + "\n// " + old:                                    "line 2",
		current + " # " + old:                                      "line 1",
		"# " + old:                                                 "lists no token",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(set.RoleDir(Scheduler), tokenHashesFile), []byte(list), 0o600))
		node, err := LoadNode(set.RoleDir(Scheduler), Scheduler)
		if wantErr != "" {
			require.ErrorContains(t, err, wantErr)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, map[string]bool{current: true}, node.tokenHashes)
	}
}

func TestTheTagSecretOutlastsARenewalAndIsAddedIfMissing(t *testing.T) {
	set := Set(t.TempDir())
	dir := set.RoleDir(Scheduler)
	issue := func() []byte {
		require.NoError(t, set.Issue(Plan{}))
		node, err := LoadNode(dir, Scheduler)
		require.NoError(t, err)
		return node.TagSecret
	}
	first := issue()
	require.NoError(t, os.Remove(filepath.Join(dir, CertFile)))
	require.Equal(t, first, issue())

	require.NoError(t, os.Remove(filepath.Join(dir, tagSecretFile)))
	_, err := LoadNode(dir, Scheduler)
	require.ErrorContains(t, err, "`swarmbox credentials` makes that file")
	require.NotEqual(t, first, issue())
}
