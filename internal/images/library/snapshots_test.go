package library

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestASnapshotIsLostOrDeletedThoughThatOutlastsEveryCall(t *testing.T) {
	for _, remove := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const roundTrip = time.Second
			l := &Library{shelf: shelfOn(&sync.Map{}, func(string, string) error { time.Sleep(roundTrip); return nil })}
			req := &nodev1.FindSnapshotRequest{Name: sandbox.ExitSnapshotName(sandbox.ID{Incarnation: 1, Seq: 1}), Abandoned: true, Remove: remove}
			if remove {
				keepRoot(t, l.shelf, sandbox.SnapshotRoot(req.Name), imageOf(), time.Hour)
			}
			ask := func() (*nodev1.FoundSnapshot, error) {
				ctx, cancel := context.WithTimeout(t.Context(), 3*roundTrip/2) // enough to begin a look-up's reads
				defer cancel()
				return l.FindSnapshot(ctx, req)
			}
			_, _ = ask()
			found, err := ask()
			require.NoError(t, err)
			require.Equal(t, apiv1.Snapshot_lost, found.State)
		})
	}
}
