package credentials

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

func TestCredentialsThatWindowsSavedAreRead(t *testing.T) {
	for _, saved := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM)} {
		set := Set(t.TempDir())
		require.NoError(t, set.Issue(Plan{}))
		before, err := LoadNode(set.RoleDir(Scheduler), Scheduler)
		require.NoError(t, err)
		require.NoError(t, filepath.WalkDir(string(set), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			again, err := saved.NewEncoder().String(strings.ReplaceAll(string(text), "\n", "\r\n"))
			require.NoError(t, err)
			return os.WriteFile(path, []byte(again), 0o600)
		}))

		scheduler, err := LoadNode(set.RoleDir(Scheduler), Scheduler)
		require.NoError(t, err)
		require.Equal(t, before.TagSecret, scheduler.TagSecret)
		client, err := set.Client()
		require.NoError(t, err)
		require.True(t, scheduler.Admits("Bearer "+client.Token))

		file, err := os.ReadFile(filepath.Join(set.ClientDir(), TokenFile))
		require.NoError(t, err)
		fromShell, err := LoadClient(filepath.Join(set.ClientDir(), CAFile), strings.ReplaceAll(string(file), "\x00", ""))
		require.NoError(t, err)
		require.Equal(t, client.Token, fromShell.Token)
	}
	_, err := LoadClient(CAFile, "“token”")
	require.ErrorContains(t, err, "not printable ASCII")
}
