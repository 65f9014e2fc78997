//go:build known

// Known issue (Repairs): If a repair loses the store's notes too, and a worker then stays away for 7 days, its recorded results are
// refused. They stay on its disk, in `spool-refused`.

package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

func TestBugAResultIsStoredAWeekAfterARepairThatHadNoNotes(t *testing.T) {
	away := newCell().join("a")
	c := away.cell.rebuild(nextLife)
	c.reindexAll()
	c.leap(keptWholeFor)
	c.leap(keptWholeFor)
	c.rejoin(away)
	req := away.commitOf(c, 1, 1)
	c.apply(&ledgerv1.Command{Commit: req})
	require.Empty(t, c.Committed(req).Refused, "BUG: the result is refused")
}
