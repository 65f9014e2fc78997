//go:build known

// Known issue (Repairs): If a ledger goes on from a disk that is older than `--result-retention`, sandboxes that were live on that disk can
// enter their feeds as `lost`, though they had exited and their results had expired. If their worker restarted over 7 days before the repair,
// they read `lost` too, as do that worker's later IDs up to its restart.

package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// A sandbox is running when a backup is taken. It exits, and its worker restarts. Long after its result has expired, the backup is restored.
func TestBugWhatHadExpiredStaysExpiredHoweverOldTheBackup(t *testing.T) {
	for _, age := range []time.Duration{3 * testConfig.ResultRetention, lateResultWindow + 3*testConfig.ResultRetention} {
		old := newCell()
		w := old.join("a")
		w.publish(change(1, apiv1.State_running))
		old.pass(time.Second)
		backup := old.Checkpoint()
		w.publish(change(1, apiv1.State_exited))
		old.apply(&ledgerv1.Command{Commit: w.commitOf(old, 1, 1)})
		w.silent = true
		restarted := old.rejoin(w)
		old.pass(age)
		require.Equal(t, "expired", old.reads(w, 1))

		c := old.acceptLoss(t, backup, nextLife)
		c.reindexAll(old.unsweptNotes()...)
		c.comeBack(restarted)
		if c.reads(w, 1) == "lost" || len(c.feed()) > 0 {
			t.Errorf("BUG: it had exited and expired. On a backup that is %s old it reads %s, and its feed has %q", age, c.reads(w, 1), c.feed())
		}
	}
}
