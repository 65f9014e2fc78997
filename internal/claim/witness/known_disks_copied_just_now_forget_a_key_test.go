//go:build known

// Known issue (Keys): If all of a cell's witnesses restart, two on disks that were copied after their last publish and the third over 5 s
// later, a key whose sandbox was never published can run again. Its first ID then reaches no feed, as also when all three disks are gone with
// its worker.

package witness

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Two disks are copied just after their witnesses' last publish, and a key is decided before all three die. After 5 s, those two are enough.
func TestBugDisksThatWereCopiedJustNowForgetNoKey(t *testing.T) {
	ws, disks, panel := seatThree(t)
	a, b := open(t, disks[0].PowerLoss(), 10), open(t, disks[1].PowerLoss(), 11)
	next := panelOf(3, panel, a, b)
	for i, w := range ws {
		durable, _ := w.Written()
		next.Sources[i].Written = int64(durable)
	}
	vote(t, panel, 5, ws...)

	if m := merge(next, a, b); m.Complete() {
		a.Install(m)
		require.EqualValues(t, 5, holder(a, next))
	}
}
