//go:build known

// Known issue (Images): A snapshot whose record reaches the store only after its worker was lost can read `stored`, and then `lost`.
// That takes a store which also holds up the write of its tombstone for over half a minute, and then carries it out.

package library

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

func TestBugALateTombstoneLosesASnapshotThatHasReadStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := &sync.Map{}
		s := shelfOn(objects, sound)
		slow := shelfOn(objects, func(call, name string) error {
			if call == "put" && strings.HasPrefix(name, recordPrefix+tombstonePrefix) {
				time.Sleep(2 * doubtLasts)
			}
			return nil
		})
		var burial sync.WaitGroup
		burial.Go(func() { _, _ = findAbandoned(t, slow) })
		synctest.Wait()
		keepRoot(t, s, sandbox.SnapshotRoot(testSnapshot), imageOf(), keepFor)
		time.Sleep(doubtLasts + time.Second)
		before, err := findAbandoned(t, s)
		burial.Wait()
		after, _ := findAbandoned(t, s)
		require.False(t, err == nil && before != after, "BUG: it read %v, and then %v", before, after)
	})
}
