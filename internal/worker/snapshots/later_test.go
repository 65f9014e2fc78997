package snapshots

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

func mapFile(t *testing.T, path string) []byte {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, 3, unix.PROT_WRITE|unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
	return mapping
}

// Each case returns what the sandbox does to a large file, which begins with "old", once it is thawed.
func TestALargeFileIsCopiedAsItWasAtOneStop(t *testing.T) {
	for name, test := range map[string]struct {
		prepare func(t *testing.T, path string) (change func())
		want    string
	}{
		"left alone": {func(*testing.T, string) func() { return func() {} }, "old"},
		"mapped later": {func(t *testing.T, path string) func() {
			return func() { copy(mapFile(t, path), "new") }
		}, "new"},
		"mapped already": {func(t *testing.T, path string) func() {
			mapping := mapFile(t, path)
			copy(mapping, "old")
			return func() { copy(mapping, "new") }
		}, "old"},
		"replaced": {func(t *testing.T, path string) func() {
			return func() {
				require.NoError(t, os.Remove(path))
				require.NoError(t, os.WriteFile(path, []byte("new"), 0o600))
			}
		}, "new"},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			require.NoError(t, os.WriteFile(dir+"/large", append([]byte("old"), make([]byte, frozenBytes)...), 0o600))
			require.NoError(t, os.WriteFile(dir+"/small", []byte("old"), 0o600))
			change, small := test.prepare(t, dir+"/large"), mapFile(t, dir+"/small")
			spool, err := os.CreateTemp(t.TempDir(), "")
			require.NoError(t, err)
			defer spool.Close()
			upper, err := os.Open(dir)
			require.NoError(t, err)
			defer upper.Close()

			c := &changes{spool: spool, takeRoom: func(_ int64, write func() error) error { return write() }}
			require.NoError(t, c.readLive(t.Context(), func(ctx context.Context, read runtime.FilesReader) error {
				defer copy(small, "new")
				defer change()
				return read(ctx, upper)
			}))
			require.Len(t, c.root.children, 2)
			for _, file := range c.root.children {
				start := make([]byte, 3)
				_, err := spool.ReadAt(start, file.data.extents[0].inSpool)
				require.NoError(t, err)
				require.Equal(t, test.want, string(start), file.name)
			}
		})
	}
}
