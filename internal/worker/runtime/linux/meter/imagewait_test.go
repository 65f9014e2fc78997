package meter

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheLatenessOfAnImagesServerIsExcused(t *testing.T) {
	device, err := os.Create(filepath.Join(t.TempDir(), "stat"))
	require.NoError(t, err)
	defer device.Close()
	w, reads, busyMs := &imageWait{device: device}, 0, 0
	look := func(moreReads, moreBusyMs int, lost time.Duration, isWaiting bool) time.Duration {
		reads, busyMs = reads+moreReads, busyMs+moreBusyMs
		_, err := device.WriteAt(fmt.Appendf(nil, "%d 0 0 0 0 0 0 0 1 %d 0\n", reads, busyMs), 0)
		require.NoError(t, err)
		return w.excuse(lost, func() bool { return isWaiting })
	}
	require.Zero(t, look(1, 5000, time.Second, true), "that may have been before its time")
	require.Equal(t, 900*time.Millisecond, look(500, 1000, time.Second, true))
	require.Zero(t, look(10_000, 1000, time.Second, true), "a program that keeps a prompt server busy")
	require.Equal(t, time.Millisecond, look(500, 1000, time.Millisecond, false), "it was waiting at the last look")
	require.Zero(t, look(500, 1000, time.Second, false), "it sleeps while others read")
}

func TestOnlyAServerThatIsFarTooSlowStallsItsReaders(t *testing.T) {
	device, err := os.Create(filepath.Join(t.TempDir(), "stat"))
	require.NoError(t, err)
	defer device.Close()
	w, reads, sectors, readMs, busyMs := &imageWait{device: device}, 0, 0, 0, 0
	look := func(moreReads, moreMiB, moreReadMs int, fetching time.Duration, isWaiting bool) time.Duration {
		reads, sectors, readMs, busyMs = reads+moreReads, sectors+moreMiB<<11, readMs+moreReadMs, busyMs+1000
		_, err := device.WriteAt(fmt.Appendf(nil, "%d 0 %d %d 0 0 0 0 1 %d 0\n", reads, sectors, readMs, busyMs), 0)
		require.NoError(t, err)
		return w.serverStall(fetching, func() bool { return isWaiting })
	}
	require.Equal(t, 800*time.Millisecond, look(100, 0, 1000, 0, true))
	require.Equal(t, 800*time.Millisecond, look(100, 0, 9000, 0, false), "it was waiting at the last look")
	require.Zero(t, look(100, 0, 1000, 0, false), "it sleeps while others read")
	require.Equal(t, time.Second, look(0, 0, 0, 0, true), "no read has ended")
	require.Zero(t, look(500, 0, 1000, 0, true), "a program that keeps the server busy with small reads")
	require.Zero(t, look(100, 25, 1000, 0, true), "or with large ones")
	require.Zero(t, look(250, 0, 25, 0, true), "or that reads once in each tick")
	require.Zero(t, look(100, 0, 1000, 900*time.Millisecond, true), "a fetch is counted once")
}
