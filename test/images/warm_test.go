package images

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// A snapshot at exit is read as a new image, as any is on another worker.
func TestAForkThatLastsFindsItsSnapshotsFilesInThePageCache(t *testing.T) {
	const files = 1500
	l := start(t, workers(1, 4))
	req := shell(l.busybox(t, "warm:1", ""), fmt.Sprintf("mkdir /f; for n in $(seq %d); do printf %%8192d $n > /f/$n; done", files))
	req.SnapshotAtExit = true
	fork := l.open(t, small(l.run(t, req).GetSnapshot()))
	next := 0
	readsTheDisk := func() bool { // each file once, since that caches it
		next++
		require.LessOrEqual(t, next, files)
		return fork.sh(fmt.Sprintf(`f=/f/%d; [ -s $f ]; a=$(grep ^read_b /proc/$$/io); md5sum $f >/dev/null; [ "$a" = "$(grep ^read_b /proc/$$/io)" ] || echo read`, next)) != ""
	}
	within(t, "three cached files in a row", func() bool {
		for range 3 {
			if readsTheDisk() {
				return false
			}
		}
		return true
	})
	t.Logf("after %d files", next)
}
