package collector

import (
	"context"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A snapshot's record is in the store of its sandbox's cell. While that cell is down, the collectors of others that share its store answer for it.

func (c *collector) FindSnapshot(ctx context.Context, req *nodev1.FindSnapshotRequest) (*nodev1.FoundSnapshot, error) {
	id, err := sandbox.ParseSnapshot(req.Name)
	if err != nil {
		return nil, err
	}
	if int(id.Cell) == c.Cell {
		return c.library.FindSnapshot(ctx, req)
	}
	if err := c.checkSharesStore(ctx, id.Cell); err != nil {
		return nil, err
	}
	return c.library.FindSnapshotOfOtherCell(ctx, req)
}

func (c *collector) ListSnapshots(ctx context.Context, req *nodev1.StoredSnapshotsRequest) (*nodev1.StoredSnapshots, error) {
	if req.Cell != nil && int(*req.Cell) != c.Cell {
		if err := c.checkSharesStore(ctx, *req.Cell); err != nil {
			return nil, c.unavailable(err)
		}
	}
	return c.library.ListSnapshots(ctx, req)
}
