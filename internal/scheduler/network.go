package scheduler

import (
	"context"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func (s *Scheduler) SetNetwork(ctx context.Context, req *apiv1.SetNetworkRequest) (*apiv1.Network, error) {
	if err := s.cfg.PermitNetwork.Permit(req.AllowNetwork); err != nil {
		return nil, err
	}
	// Otherwise a call that is held up beyond this point could open what a later one has closed.
	if req.IfVersion == nil {
		details, err := s.Inspect(ctx, &apiv1.SandboxRequest{Id: req.Id})
		if err != nil {
			return nil, err
		}
		req.IfVersion = new(details.Network.GetVersion())
	}
	return ask(ctx, s, callTimeout, nodev1.WorkerClient.SetNetwork, req)
}
