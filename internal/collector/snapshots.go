package collector

import (
	"context"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func (c *collector) FindSnapshot(ctx context.Context, req *nodev1.FindSnapshotRequest) (*nodev1.FoundSnapshot, error) {
	return c.library.FindSnapshot(ctx, req)
}

func (c *collector) ListSnapshots(ctx context.Context, req *apiv1.ListSnapshotsRequest) (*nodev1.StoredSnapshots, error) {
	return c.library.ListSnapshots(ctx, req)
}
