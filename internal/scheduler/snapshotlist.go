package scheduler

import (
	"context"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/tenants"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// removalWaitS is how long a removal waits for a pending snapshot.
const removalWaitS = 10

// ListSnapshots implements the API.
func (s *Scheduler) ListSnapshots(ctx context.Context, req *apiv1.ListSnapshotsRequest) (*apiv1.ListSnapshotsResponse, error) {
	if _, err := s.parseID(req.Sandbox); req.Sandbox != "" && err != nil {
		return nil, err
	}
	var stored *nodev1.StoredSnapshots
	err := s.images.CallAny(ctx, req.Sandbox, func(ctx context.Context, collector nodev1.CollectorClient) (err error) {
		stored, err = collector.ListSnapshots(ctx, req)
		return err
	})
	page := &apiv1.ListSnapshotsResponse{NextPageToken: stored.GetNextPageToken()}
	for name, image := range stored.GetImages() {
		if snapshot, expired := describeSnapshot(name, &nodev1.FoundSnapshot{Image: image}); expired == nil && image.Tenant == tenants.Of(ctx) {
			page.Snapshots = append(page.Snapshots, snapshot)
		}
	}
	return page, err
}

// removeSnapshot succeeds for one that is gone already, so it can be retried.
func (s *Scheduler) removeSnapshot(ctx context.Context, name string) error {
	found, err := s.pollSnapshot(ctx, name, removalWaitS, isSettled)
	switch {
	case err != nil || whyUnusable(name, found) != nil:
		return err
	case !isSettled(found):
		return sandbox.Unavailable("%s can be deleted only once it has been stored", name)
	}
	id, _ := sandbox.ParseSnapshot(name) // it has been found
	found, err = s.askStore(ctx, id.Cell, &nodev1.FindSnapshotRequest{Name: name, Abandoned: true, Remove: true})
	s.noteSnapshot(name, found, err)
	return err
}
