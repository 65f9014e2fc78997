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
