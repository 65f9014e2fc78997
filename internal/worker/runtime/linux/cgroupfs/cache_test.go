package cgroupfs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAFileIsOpenedAgainOnlyIfItWasIdleRemovedOrOverTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opens := 0
		cache := NewCache(1, func(path string, mode int) (int, error) {
			opens++
			return unix.Open(path, mode, 0)
		})
		defer cache.Clear()
		opensFor := func(path string, errs ...error) int {
			opens, errs = 0, append(errs, nil)
			require.NoError(t, cache.Use(path, unix.O_RDONLY, func(int) (err error) {
				err, errs = errs[0], errs[1:]
				return err
			}))
			return opens
		}
		require.Equal(t, 1, opensFor("/dev/null"))
		for range 5 {
			time.Sleep(idleFor * 3 / 4)
			require.Equal(t, 0, opensFor("/dev/null"))
			require.Equal(t, 1, opensFor("/dev/zero"))
		}
		require.Equal(t, 1, opensFor("/dev/null", unix.ENODEV))
		opensFor("/dev/null")
		time.Sleep(3 * idleFor)
		require.Equal(t, 1, opensFor("/dev/null"))
	})
}
