package rootfs

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyARemovalSinceItsStartSpoilsAFailure(t *testing.T) {
	for _, directories := range []int{1, 2 * fewDirectories} {
		dir := t.TempDir()
		for i := range directories {
			require.NoError(t, os.MkdirAll(fmt.Sprint(dir, "/lib/", i), 0o755))
		}
		require.NoError(t, os.Mkdir(dir+"/tmp", 0o755))
		write := func(name string) func() error { return func() error { return os.WriteFile(dir+name, nil, 0o644) } }
		remove := func(name string) func() error { return func() error { return os.RemoveAll(dir + name) } }
		root, err := Named(t.TempDir(), dir)
		require.NoError(t, err)
		for _, step := range []struct {
			what   string
			change func() error
			spoils bool
		}{
			{"nothing", func() error { return nil }, false},
			{"a new file", write("/lib/0/a"), false},
			{"a write", write("/lib/0/a"), false},
			{"a removal", remove("/lib/0/a"), true},
			{"a new directory", func() error { return os.MkdirAll(dir+"/lib/new/deep", 0o755) }, false},
			{"a file in that", write("/lib/new/deep/a"), false},
			{"a move", func() error { return os.Rename(dir+"/lib/new/deep/a", dir+"/lib/new/deep/b") }, true},
			{"a tree's removal", remove("/lib/new"), true},
			{"a file that no sandbox sees", write("/tmp/a"), false},
			{"its removal", remove("/tmp/a"), false},
		} {
			w := NewWatch(root)
			time.Sleep(25 * time.Millisecond) // files' times move in ticks of up to 10 ms
			require.NoError(t, step.change())
			require.Equal(t, step.spoils, w.CheckRemovals() != nil, "%s, among %d directories", step.what, directories)
		}
	}
}
