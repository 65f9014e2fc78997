//go:build known

// Known issue (Images): If an image is removed while the store takes no writes, only one collector knows that removal's key until it takes them again.
// An attempt that was held up can undo a later pull or build if it reaches another collector in the next second, or if that one has died meanwhile.

package library

import (
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBugALateRemovalUndoesABuildOnceItsCollectorHasDied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := &sync.Map{}
		setTag(t, shelfOn(objects, func(call, _ string) error {
			if call == "put" {
				return syscall.ENOSPC
			}
			return nil
		}), nil, "removal")
		next := shelfOn(objects, sound)
		setTag(t, next, imageFor("later"), "build")
		setTag(t, next, nil, "removal")
		require.NotNil(t, findTag(t, next), "BUG: the later build is gone")
	})
}
