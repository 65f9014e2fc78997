package collector

import (
	"context"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func (c *collector) FindSnapshot(ctx context.Context, req *nodev1.FindSnapshotRequest) (*nodev1.FoundSnapshot, error) {
	image, _, err := c.library.Root(ctx, sandbox.SnapshotRoot(req.Name))
	if image == nil {
		return &nodev1.FoundSnapshot{}, err
	}
	lost, err := c.library.HasLost(ctx, image)
	if lost {
		why := sandbox.Lost("the store has lost a layer of %s", req.Name)
		return &nodev1.FoundSnapshot{State: apiv1.Snapshot_lost, Image: image, Error: why}, nil
	}
	return &nodev1.FoundSnapshot{State: apiv1.Snapshot_stored, Image: image}, err
}
