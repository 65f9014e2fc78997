package scratch

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestASmallRequestTakesLittleMoreThanItsRoomAndItsFilesNeedNoMore(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("this needs root")
	}
	t.Parallel()
	const requestMiB, strayBytes = 4, 32 << 10
	p := &Pool{dir: t.TempDir()}
	d, err := p.make(4096)
	require.NoError(t, err)
	defer d.close()
	taken := func() int64 {
		var file unix.Stat_t
		require.NoError(t, unix.Fstat(int(d.file.Fd()), &file))
		return file.Blocks * 512
	}
	require.NoError(t, p.reserve(d, requestMiB))
	require.Less(t, taken(), int64(requestMiB+1)<<20)

	require.True(t, d.empty()) // so its inodes are elsewhere
	require.NoError(t, d.WithRoot(unix.Syncfs))
	before := taken()
	for i := range 1000 {
		require.NoError(t, os.WriteFile(fmt.Sprint(d.Path(), "/upper/", i), nil, 0o600))
	}
	require.NoError(t, d.WithRoot(unix.Syncfs))
	require.LessOrEqual(t, taken(), before+strayBytes)
}
