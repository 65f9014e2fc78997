package snapshots

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// AwaitStored is for a snapshot that Take has returned. It fails if that is lost.
func (t *Table) AwaitStored(source *Source, name string) error {
	const lookEvery = 20 * time.Millisecond
	for {
		switch found := t.Find(source, name); {
		case found.State == apiv1.Snapshot_stored:
			return nil
		case found.Error != nil:
			return found.Error
		case !ctxtime.Sleep(t.ctx, lookEvery):
			return errFenced
		}
	}
}
