package worker

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/snapshots"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func (w *worker) newSnapshots(ctx context.Context, joined *nodev1.JoinResponse) *snapshots.Table {
	return snapshots.NewTable(ctx, snapshots.Config{
		Dir: w.cfg.Dir, Images: w.images, Logger: w.cfg.Logger, DefaultKeep: time.Duration(joined.ResultRetentionMs) * time.Millisecond,
	})
}

// snapshotsOf returns the table of a sandbox's incarnation, and the sandbox's own part if it is live and has an image.
func (w *worker) snapshotsOf(id sandbox.ID) (*snapshots.Table, *snapshots.Source, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	b, err := w.find(id.String())
	switch {
	case err == nil:
		return w.current.snapshots, b.snapshots, nil
	case !w.isCurrent(id): // its sandbox may be lost, but the store may have its snapshots
		return nil, nil, errOtherIncarnation(id)
	}
	return w.current.snapshots, nil, nil
}

func (w *worker) CreateSnapshot(ctx context.Context, req *apiv1.CreateSnapshotRequest) (*nodev1.FoundSnapshot, error) {
	if err := sandbox.CheckSnapshot(req); err != nil {
		return nil, err
	}
	b, err := w.started(ctx, req.Id)
	if err != nil {
		return nil, err
	}
	if b.isGroup {
		return nil, sandbox.ErrGroupSnapshot
	}
	if b.snapshots == nil {
		return nil, sandbox.ErrNoImageToSnapshot
	}
	table, _, err := w.snapshotsOf(b.id)
	if err != nil {
		return nil, err
	}
	return table.Take(ctx, b.snapshots, snapshots.Request{
		Name: sandbox.SnapshotName(b.id, req.Key), Keep: sandbox.Seconds(req.KeepS), AsTemplate: req.AsTemplate, EndsSandbox: req.End,
	})
}

func (w *worker) FindSnapshot(_ context.Context, req *nodev1.FindSnapshotRequest) (*nodev1.FoundSnapshot, error) {
	id, err := sandbox.ParseSnapshot(req.Name)
	if err != nil {
		return nil, err
	}
	table, source, err := w.snapshotsOf(id)
	if err != nil {
		return nil, err
	}
	if req.Remove && req.NeverStored {
		table.DeleteDraft(source, req.Name)
	} else if req.Remove {
		table.NoteDeletion(source, req.Name)
	}
	found := table.Find(source, req.Name)
	if found.State == apiv1.Snapshot_state_unspecified && source != nil { // and it may yet be, so it is not lost
		return nil, sandbox.NotFound("%s has not been taken", req.Name)
	}
	return found, nil
}
