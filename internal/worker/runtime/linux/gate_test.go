package linux

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWorkersOfAHostShareOneCountOfStarts(t *testing.T) {
	dir := t.TempDir()
	one, err := openStarts(dir)
	require.NoError(t, err)
	other, err := openStarts(dir)
	require.NoError(t, err)

	now := time.Now()
	idle, _ := other.Allows(now, false)
	one.Wait(now, 1)
	busy, _ := other.Allows(now.Add(time.Second), false)
	require.Equal(t, idle-1, busy)
	one.Wait(now, -1)
	again, _ := other.Allows(now.Add(time.Second), false)
	require.Equal(t, idle, again)
}

func TestTheGateOpensAlthoughSignalsInterruptItsAllocation(t *testing.T) {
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
	_, err := openGate(dir)
	require.NoError(t, err)
	info, err := os.Stat(dir + "/gate")
	require.NoError(t, err)
	require.Positive(t, info.Size())
}
