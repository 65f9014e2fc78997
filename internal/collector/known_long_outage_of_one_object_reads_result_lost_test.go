//go:build known

// Known issue (Results): If a store fails one or two intact objects while all else works, their results read `result_lost` in the end: after
// 10 minutes of HTTP 500, or 10 s of I/O errors from a directory. If an object's errors took over 2 s, that verdict can stand for about a
// minute after it is back, or for up to a day if only small parts of it are.

package collector

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A filesystem gives I/O errors for part of one intact object for 25 s. That is what a bad sector does, so the result is given up.
func TestBugALongOutageOfOneObjectLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &ailingStore{err: syscall.EIO, others: otherSegments(20, 0)}
		time.AfterFunc(25*time.Second, func() { s.mended.Store(true) })
		require.Equal(t, []byte{1, 1, 1, 1, 1, 1}, keepReading(readerOf(t, s), ailing))
	})
}
