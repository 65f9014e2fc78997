package kernel

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAFileIsMappedAlthoughSignalsInterruptItsAllocation(t *testing.T) {
	defer func() { fallocate = unix.Fallocate }()
	signals := 2
	fallocate = func(fd int, mode uint32, offset, size int64) error {
		if signals > 0 {
			signals--
			return unix.EINTR
		}
		return unix.Fallocate(fd, mode, offset, size)
	}
	dir := t.TempDir()
	_, err := MapShared[int64](dir + "/gate")
	require.NoError(t, err)
	info, err := os.Stat(dir + "/gate")
	require.NoError(t, err)
	require.Positive(t, info.Size())
}
