package cluster

import (
	"cmp"
	"context"
	"path/filepath"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// retentionReplacedBy returns the retention that the ledgers may still have, or 0 if that is the wanted one.
func (l layout) retentionReplacedBy(wanted time.Duration) time.Duration {
	if l.Addresses == nil || l.Plan.Retention == wanted {
		return l.ReplacedRetention
	}
	return cmp.Or(l.ReplacedRetention, l.Plan.Retention, timing.DefaultRetention)
}

// awaitRetention returns once no cell has the replaced retention, and only then forgets it. A start that fails must not lose the change.
func (c *Cluster) awaitRetention(ctx context.Context) error {
	replaced := c.layout.ReplacedRetention
	if replaced == 0 {
		return nil
	}
	cells, err := DialLedgers(c.Ledgers, c.ledgerCredentials())
	if err != nil {
		return err
	}
	defer cells.Close()
	changes := replaced.Milliseconds() != cmp.Or(c.Retention, timing.DefaultRetention).Milliseconds()
	for left := cells; changes && len(left) > 0; {
		has, err := ledgerclient.Call(ctx, left[0], nodev1.LedgerClient.Audit, &nodev1.AuditRequest{})
		switch {
		case err != nil:
			return err
		case has.RetentionMs != replaced.Milliseconds():
			left = left[1:]
		default:
			ctxtime.Sleep(ctx, pollEvery)
		}
	}
	c.layout.ReplacedRetention = 0
	return writeJSON(filepath.Join(c.Dir, layoutFile), c.layout)
}
