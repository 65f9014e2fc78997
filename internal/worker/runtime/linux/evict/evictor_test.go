package evict

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
)

func TestAProgramHasEndedOnlyIfEachOfItsThreadsIsShownToHave(t *testing.T) {
	stat := func(flags int) string {
		return fmt.Sprint("99999999 (a) R 1 1 1 0 -1 ", flags, strings.Repeat(" 0", 43))
	}
	for name, c := range map[string]struct {
		files map[string]string
		runs  bool
	}{
		"no threads":        {map[string]string{"tasks": ""}, false},
		"gone":              {map[string]string{"tasks": "99999999"}, false},
		"exiting":           {map[string]string{"tasks": "99999999", "99999999/stat": stat(4)}, false},
		"running":           {map[string]string{"tasks": "99999999", "99999999/stat": stat(0)}, true},
		"unreadable list":   {map[string]string{"tasks/is-a-directory": ""}, true},
		"unreadable thread": {map[string]string{"tasks": "99999999", "99999999/stat/is-a-directory": ""}, true},
	} {
		dir := t.TempDir()
		for path, content := range c.files {
			require.NoError(t, os.MkdirAll(filepath.Dir(dir+"/"+path), 0o700))
			require.NoError(t, os.WriteFile(dir+"/"+path, []byte(content), 0o600))
		}
		require.Equal(t, c.runs, mayRunOn((&cgroup.Group{Version: cgroup.V1, Dirs: []string{dir}}), dir), name)
	}
}
