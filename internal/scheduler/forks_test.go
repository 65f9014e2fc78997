package scheduler

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestACreateDoesNotGoByWhatATagOnceStoodFor(t *testing.T) {
	s, spec, began := &Scheduler{}, &sandbox.Spec{Image: sandbox.TaggedName("t")}, time.Now()
	root := sandbox.BuiltRoot("", spec.Image)
	answer := func(askedAt time.Time, digest string) {
		s.snapshots.note(root, askedAt, &nodev1.FoundSnapshot{State: apiv1.Snapshot_stored, Image: &nodev1.Image{Digest: digest, File: &nodev1.ImageFile{}}}, nil)
	}
	answer(began, "newer")
	answer(began.Add(-time.Second), "slower")
	known := s.snapshots.known[root]
	require.Equal(t, "newer", known.found.Image.Digest)

	known.isTag = true
	require.Equal(t, apiv1.Error_refused, s.pinSnapshot(t.Context(), known, spec, began.Add(sandbox.TagMovesWithin+1)).GetCode())
}

func TestMadeUpNamesDisplaceNoStoredSnapshot(t *testing.T) {
	var c snapshotCache
	c.note("stored", time.Now(), &nodev1.FoundSnapshot{State: apiv1.Snapshot_stored, Image: &nodev1.Image{File: &nodev1.ImageFile{}}}, nil)
	for i := range 2 * maxKnownSnapshots {
		c.entry(fmt.Sprint(i))
	}
	require.True(t, c.entry("stored").isStored())
	require.LessOrEqual(t, len(c.known), maxKnownSnapshots)
}
