package collector

import (
	"context"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/rpc"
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

// KeepImage takes only snapshots, and each only from its sandbox's worker.
func (c *collector) KeepImage(ctx context.Context, req *nodev1.KeepImageRequest) (*nodev1.KeepImageResponse, error) {
	id, err := sandbox.ParseSnapshot(sandbox.SnapshotOfRoot(req.Root))
	if err != nil {
		return nil, sandbox.BadRequest("%.100q is not the root of a snapshot", req.Root)
	}
	if int(id.Cell) != c.Cell {
		return nil, c.unavailable("the snapshot is another cell's")
	}
	if !req.DryRun {
		if err := rpc.CheckOwner(ctx, func() (string, error) { return c.ownerOf(ctx, id) }); err != nil {
			return nil, err
		}
	}
	return c.library.KeepImage(ctx, req)
}

func (c *collector) ownerOf(ctx context.Context, id sandbox.ID) (string, error) {
	for _, owners := range c.owners.Range {
		if name, ok := owners.(*nodev1.Owners).Names[id.Incarnation]; ok {
			return name, nil
		}
	}
	owner, err := ledgerclient.Call(ctx, c.ledger, nodev1.LedgerClient.Owner, id.Proto())
	if err != nil {
		return "", c.unavailable(err)
	}
	return owner.Name, nil
}
