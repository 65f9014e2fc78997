package client

import (
	"context"
	"io"

	"google.golang.org/grpc"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// NewCommand returns a command that has not been sent yet. Its first Follow starts it, and so misses none of its output. It
// runs on if Follow fails, so a caller that gives up on it calls Kill or Abandon.
func (c *Client) NewCommand(req *apiv1.ExecRequest) *Command { return c.newCommand(req) }

// Abandon is Cancel, but it does not wait. The kill lands before this client's next call on the sandbox.
func (c *Command) Abandon() { c.client.doubt(c.ID, c.sendCancel) }

// FollowFromNow is Follow, but it skips what the command has printed so far.
func (c *Command) FollowFromNow(ctx context.Context, stdout, stderr io.Writer) (*apiv1.ExecEvent_Exit, error) {
	c.fromEnd = true
	return c.Follow(ctx, stdout, stderr)
}

// Unfollow says that no more output is to be kept for Follower.
func (c *Command) Unfollow(ctx context.Context) error {
	send := func(s *scheduler, ctx context.Context, req *apiv1.AttachExecRequest, _ ...grpc.CallOption) (*apiv1.ExecEvent, error) {
		events, err := s.AttachExec(ctx, req)
		if err != nil {
			return nil, err
		}
		return events.Recv()
	}
	_, err := call(ctx, c.client, send, &apiv1.AttachExecRequest{Id: c.ID, Key: c.Key, Follower: c.Follower, Unfollow: true}, manner{})
	return err
}
