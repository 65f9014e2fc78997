package observer

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/lab/payload"
)

// BenchmarkProbe times one pass over a full host: 230 workers with 70 sandboxes each.
func BenchmarkProbe(b *testing.B) {
	dir := b.TempDir()
	program := filepath.Join(dir, "program")
	require.NoError(b, os.WriteFile(program, nil, 0o755))
	roots := make([]*root, 230)
	for i := range roots {
		r := &root{locks: map[int64]*holders{}}
		require.NoError(b, r.open(filepath.Join(dir, strconv.Itoa(i)), program))
		defer r.close()
		for offset := range int64(70) {
			file, err := os.Open(filepath.Join(dir, strconv.Itoa(i), payload.AliveFile))
			require.NoError(b, err)
			defer file.Close()
			require.NoError(b, unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Start: offset, Len: 1}))
			r.locks[offset] = new(holders)
		}
		roots[i] = r
	}
	for b.Loop() {
		for _, r := range roots {
			r.probe(nil)
		}
	}
	require.Len(b, roots[0].locks, 70)
}
