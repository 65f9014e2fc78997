package scratch

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestADiskIsNotUsedAgainWhileItsLastFilesTakeRoom(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	t.Parallel()
	for sizeMiB, takenBytes := range map[uint32]int64{16: 8 << 20, 4096: 100 << 20} {
		d, err := (&Pool{dir: t.TempDir()}).make(sizeMiB)
		require.NoError(t, err)
		defer d.close()
		require.NoError(t, os.WriteFile(d.Path()+"/upper/small", []byte("x"), 0o600))
		require.True(t, d.empty())

		held, err := os.Create(d.Path() + "/upper/large") // as by an overlay that is slow to be taken apart
		require.NoError(t, err)
		defer held.Close()
		require.NoError(t, unix.Fallocate(int(held.Fd()), 0, 0, takenBytes)) // which takes none of the host's disk
		require.False(t, d.empty())
	}
}
