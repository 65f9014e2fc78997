package client

import (
	"context"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// GiveNotice drains a worker whose machine will be taken away so soon. Before then it stores a snapshot of each sandbox that has an image.
// This does not wait for that.
func (c *Client) GiveNotice(ctx context.Context, worker string, within time.Duration) error {
	if within <= 0 {
		return &Error{Kind: ErrBadRequest, Code: apiv1.Error_bad_request, Message: "a notice must be for some time"}
	}
	return c.drain(ctx, worker, within)
}

// Recover goes on from a sandbox that was lost to a notice, once it has ended. It creates another from the request that made that one, in the snapshot of its files.
// Its processes were not kept, so the request's command starts again. If its network had been set since its create, the new one has none.
//
// Every call gives the same sandbox, for as long as keys are kept. It returns ErrLost if there is no snapshot, and ErrConflict if the sandbox has exited.
func (c *Client) Recover(ctx context.Context, id string, like *apiv1.CreateRequest) (*apiv1.Sandbox, error) {
	lost, err := c.Wait(ctx, id)
	switch notice := lost.GetNotice(); {
	case err != nil:
		return nil, err
	case lost.State != apiv1.State_lost:
		return nil, &Error{Kind: ErrConflict, Code: apiv1.Error_conflict, Message: "sandbox " + id + " has exited, and was not lost"}
	case notice == nil:
		return nil, &Error{Kind: ErrLost, Code: apiv1.Error_lost, Message: "sandbox " + id + " was lost with no notice, so its files were not kept"}
	case notice.Snapshot == "":
		return nil, &Error{Kind: ErrLost, Code: apiv1.Error_lost, Message: "sandbox " + id + " was lost: " + notice.Describe()}
	}
	req := like.CloneVT()
	req.Run, req.Key, req.Image, req.Files, req.RegistryAuth = lost.Run, lost.Notice.Snapshot, lost.Notice.Snapshot, nil, nil
	if lost.Notice.NetworkWasSet {
		req.AllowNetwork = nil
	}
	return c.Create(ctx, req)
}
