//go:build known

// Known issue (Images): A tag that has gone unused for 7 days can be gone just after it is built again, if a sweep's
// deletions of its old record are held up for all of that build. Build it once more.

package library

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBugASweepLeavesATagThatIsBuiltAgainMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := &sync.Map{}
		builder := shelfOn(objects, sound)
		setTag(t, builder, imageFor("old"), "")
		time.Sleep(keepFor + time.Second)
		w := &sweeper{shelf: shelfOn(objects, func(call, name string) error {
			if call == "delete" && strings.HasPrefix(name, recordPrefix+rootPrefix) {
				time.Sleep(2 * time.Second)
			}
			return nil
		})}
		require.NoError(t, w.sweep(t.Context()))
		time.Sleep(sweepGrace)
		time.AfterFunc(time.Second, func() { setTag(t, builder, imageFor("new"), "") })
		require.NoError(t, w.sweep(t.Context()))
		require.NotNil(t, findTag(t, builder), "BUG: the tag has just been built, and is gone")
	})
}
