package library

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestAListThatNamesNoCellHasEveryCellsSnapshots(t *testing.T) {
	s := shelfOn(&sync.Map{}, sound)
	for cell := range uint32(2) {
		keepRoot(t, s, sandbox.SnapshotRoot(sandbox.ExitSnapshotName(sandbox.ID{Cell: cell, Incarnation: 1, Seq: 1})), imageOf(), time.Hour)
	}
	for cell, want := range map[*uint32]int{nil: 2, new(uint32): 1} {
		page, err := (&Library{shelf: s}).ListSnapshots(t.Context(), &nodev1.StoredSnapshotsRequest{Cell: cell})
		require.NoError(t, err)
		require.Len(t, page.Images, want)
	}
}
