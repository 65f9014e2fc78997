package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Snapshot makes an image of a live sandbox's files, but not of its processes. The same key gives the same snapshot, and the empty key
// a new one. It is kept for keep, or with 0 for as long as its run's results.
func (c *Client) Snapshot(ctx context.Context, id, key string, keep time.Duration) (*apiv1.Snapshot, error) {
	return c.CreateSnapshot(ctx, &apiv1.CreateSnapshotRequest{Id: id, Key: key, KeepS: keep.Seconds()})
}

// SnapshotAndEnd is Snapshot, but kills the sandbox at that same instant, so its files need no copy. If it fails for good, the sandbox runs on.
func (c *Client) SnapshotAndEnd(ctx context.Context, id, key string, keep time.Duration) (*apiv1.Snapshot, error) {
	return c.CreateSnapshot(ctx, &apiv1.CreateSnapshotRequest{Id: id, Key: key, KeepS: keep.Seconds(), End: true})
}

// CreateSnapshot is Snapshot, with every field of the request.
func (c *Client) CreateSnapshot(ctx context.Context, req *apiv1.CreateSnapshotRequest) (*apiv1.Snapshot, error) {
	if err := c.settle(ctx, req.Id); err != nil {
		return nil, err
	}
	req = req.CloneVT()
	req.Key = cmp.Or(req.Key, rand.Text())
	return call(ctx, c, (*scheduler).CreateSnapshot, req, manner{wait: time.Minute})
}

// GetSnapshot says whether a snapshot is pending, stored or lost.
func (c *Client) GetSnapshot(ctx context.Context, image string) (*apiv1.Snapshot, error) {
	return call(ctx, c, (*scheduler).GetSnapshot, &apiv1.GetSnapshotRequest{Image: image}, manner{})
}

// WaitSnapshot returns when a snapshot is stored or lost. While the store is down, it waits until ctx ends.
func (c *Client) WaitSnapshot(ctx context.Context, image string) (*apiv1.Snapshot, error) {
	for req := (&apiv1.GetSnapshotRequest{Image: image, WaitS: longPoll.Seconds()}); ; {
		snapshot, err := call(ctx, c, (*scheduler).GetSnapshot, req, manner{wait: longPoll})
		if err != nil || snapshot.State != apiv1.Snapshot_pending {
			return snapshot, err
		}
	}
}

// ListSnapshots returns those that have been stored, of one sandbox unless id is empty. RemoveImage deletes one.
func (c *Client) ListSnapshots(ctx context.Context, id string) (snapshots []*apiv1.Snapshot, _ error) {
	for token := ""; ; {
		page, err := call(ctx, c, (*scheduler).ListSnapshots, &apiv1.ListSnapshotsRequest{Sandbox: id, PageToken: token}, manner{wait: storeWait})
		if err != nil {
			return nil, err
		}
		if snapshots, token = append(snapshots, page.Snapshots...), page.NextPageToken; token == "" {
			slices.SortFunc(snapshots, func(a, b *apiv1.Snapshot) int { return cmp.Compare(a.Image, b.Image) })
			return snapshots, nil
		}
	}
}

// Fork takes a snapshot, and creates so many idle sandboxes in it, with their parent's run, limits, environment, user, labels and network.
// While the parent lives, the same key gives the same sandboxes.
func (c *Client) Fork(ctx context.Context, id, key string, count int) ([]Answer, error) {
	return c.fork(ctx, &apiv1.CreateSnapshotRequest{Id: id, Key: key}, count)
}

// ForkAndEnd is Fork with SnapshotAndEnd. The same key gives the same sandboxes while their parent's worker remembers the snapshot.
func (c *Client) ForkAndEnd(ctx context.Context, id, key string, count int) ([]Answer, error) {
	return c.fork(ctx, &apiv1.CreateSnapshotRequest{Id: id, Key: key, End: true}, count)
}

func (c *Client) fork(ctx context.Context, of *apiv1.CreateSnapshotRequest, count int) ([]Answer, error) {
	snapshot, err := c.CreateSnapshot(ctx, of)
	if err != nil {
		return nil, err
	}
	if snapshot.Fork == nil {
		return nil, &Error{Kind: ErrConflict, Message: "sandbox " + of.Id + " has ended, and its files are in " + snapshot.Image}
	}
	var requests []*apiv1.CreateRequest
	for i := range count {
		req := snapshot.Fork.CloneVT()
		req.Key = fmt.Sprint(snapshot.Image, "/", i)
		requests = append(requests, req)
	}
	return c.CreateBatch(ctx, requests), nil
}
