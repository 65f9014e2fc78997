//go:build known

// Known issue (Keys): If all of a cell's witnesses restart, each on an old or empty disk, a key whose worker died before publishing its
// sandbox can run again. Its first ID then reaches no feed.

package witness

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Nothing that is left holds the key, so this cannot be told from a restart before the key was decided.
func TestBugThreeDisksThatWereCopiedJustNowForgetNoKey(t *testing.T) {
	ws, disks, panel := seatThree(t)
	a, b, c := open(t, disks[0].PowerLoss(), 10), open(t, disks[1].PowerLoss(), 11), open(t, disks[2].PowerLoss(), 12)
	vote(t, panel, 5, ws...)
	next := panelOf(3, panel, a, b, c)
	if m := merge(next, a, b, c); m.Complete() {
		a.Install(m)
		require.EqualValues(t, 5, holder(a, next))
	}
}
