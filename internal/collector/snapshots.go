package collector

import (
	"context"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func (c *collector) FindSnapshot(ctx context.Context, req *nodev1.FindSnapshotRequest) (*nodev1.FoundSnapshot, error) {
	return c.library.FindSnapshot(ctx, req)
}
