package scheduler

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/images/names"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/tenants"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// removalWaitS is how long a removal waits for a pending snapshot.
const removalWaitS = 10

// A page of a list waits for one collector for listPatience before it also asks another.
const listPatience, listTimeout = 5 * time.Second, 30 * time.Second

// ListSnapshots implements the API. Each cell may have a store of its own, so a page joins a page of each.
func (s *Scheduler) ListSnapshots(ctx context.Context, req *apiv1.ListSnapshotsRequest) (*apiv1.ListSnapshotsResponse, error) {
	id, err := s.parseID(req.Sandbox)
	if req.Sandbox != "" && err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	pages := make([]*nodev1.StoredSnapshots, s.directory.CellCount())
	group, ctx := errgroup.WithContext(ctx)
	for cell := range uint32(len(pages)) {
		if req.Sandbox == "" || cell == id.Cell {
			group.Go(func() (err error) {
				ofCell := &nodev1.StoredSnapshotsRequest{Sandbox: req.Sandbox, PageToken: req.PageToken, Cell: &cell}
				pages[cell], err = names.Hedge(ctx, s.images, s.collectorsFor(cell), listPatience, nodev1.CollectorClient.ListSnapshots, ofCell)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return joinSnapshotPages(pages, tenants.Of(ctx)), nil
}

// joinSnapshotPages ends where the first of some pages ends, since the next begins there in every cell. Some may be nil.
func joinSnapshotPages(pages []*nodev1.StoredSnapshots, tenant string) *apiv1.ListSnapshotsResponse {
	joined, byToken := &apiv1.ListSnapshotsResponse{}, map[string]*apiv1.Snapshot{}
	for _, page := range pages {
		if next := page.GetNextPageToken(); next != "" {
			joined.NextPageToken = min(next, cmp.Or(joined.NextPageToken, next))
		}
		for name, image := range page.GetImages() {
			if snapshot, expired := describeSnapshot(name, &nodev1.FoundSnapshot{Image: image}); expired == nil && image.Tenant == tenant {
				byToken[images.SnapshotPageToken(sandbox.SnapshotRoot(name))] = snapshot
			}
		}
	}
	for _, token := range slices.Sorted(maps.Keys(byToken)) {
		if joined.NextPageToken != "" && token > joined.NextPageToken {
			break
		}
		if joined.Snapshots = append(joined.Snapshots, byToken[token]); len(joined.Snapshots) == images.SnapshotsInPage {
			joined.NextPageToken = token
		}
	}
	return joined
}

// removeSnapshot succeeds for one that is gone already, so it can be retried.
func (s *Scheduler) removeSnapshot(ctx context.Context, name string) error {
	found, err := s.pollSnapshot(ctx, name, removalWaitS, func(found *nodev1.FoundSnapshot) bool { return isSettled(found) || found.Draft != nil })
	id, _ := sandbox.ParseSnapshot(name)  // it has been found, unless there is an error
	if err == nil && found.Draft != nil { // its worker then stores none of it, unless it has just been packed
		if found, err = s.askHolder(ctx, id, &nodev1.FindSnapshotRequest{Name: name, Remove: true, NeverStored: true}); err == nil && found.Error == nil {
			found, err = s.pollSnapshot(ctx, name, removalWaitS, isSettled)
		}
	}
	switch {
	case err == nil && found.Image == nil && found.Error.GetCode() == apiv1.Error_expired: // or it would read lost once its worker had forgotten it
		s.noteSnapshot(name, found, nil)
		_, err = s.askStore(ctx, id.Cell, &nodev1.FindSnapshotRequest{Name: name, Abandoned: true, Remove: true, NeverStored: true})
		return err
	case err != nil || whyUnusable(name, found) != nil:
		return err
	case !isSettled(found):
		return sandbox.Unavailable("%s can be deleted only once it has been stored", name)
	}
	found, err = s.askStore(ctx, id.Cell, &nodev1.FindSnapshotRequest{Name: name, Abandoned: true, Remove: true, Vouched: vouched(found)})
	s.noteSnapshot(name, found, err)
	if err == nil { // other schedulers go by its worker's word while the store is slow
		ctx, cancel := context.WithTimeout(ctx, holderPatience)
		defer cancel()
		_, _ = s.askHolder(ctx, id, &nodev1.FindSnapshotRequest{Name: name, Remove: true}) // or else they hear from the store
	}
	return err
}
