package client

import (
	"context"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// SetNetwork replaces a live sandbox's allow_network. Once it has returned, nothing else is reachable, on open connections either.
func (c *Client) SetNetwork(ctx context.Context, id string, allow []string) (network *apiv1.Network, err error) {
	err = c.change(ctx, id, func(callID *apiv1.CallID) (err error) {
		network, err = call(ctx, c, (*scheduler).SetNetwork, &apiv1.SetNetworkRequest{Id: id, AllowNetwork: allow, Call: callID}, manner{})
		return err
	})
	return network, err
}
