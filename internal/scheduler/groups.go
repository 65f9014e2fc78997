package scheduler

import (
	"context"
	"slices"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/dispatch"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func (s *Scheduler) StopService(ctx context.Context, req *apiv1.StopServiceRequest) (*apiv1.ServiceStatus, error) {
	return ask(ctx, s, callTimeout, nodev1.WorkerClient.StopService, req)
}

// standIns has a create for each service of a group, in the group's place, so that all images are pinned alike. Once they
// have been, finish passes that on to the groups. One image that cannot be had blocks its group.
func standIns(creates []*dispatch.Create) (all []*dispatch.Create, finish func()) {
	if !slices.ContainsFunc(creates, func(c *dispatch.Create) bool { return c.Spec.Group != nil }) {
		return creates, func() {}
	}
	for _, c := range creates {
		if c.Spec.Group == nil {
			all = append(all, c)
		}
		for i := range c.Spec.Group.GetServices() {
			all = append(all, &dispatch.Create{Spec: sandbox.ServiceSpec(c.Spec, i)})
		}
	}
	return all, func() {
		left := all
		for _, c := range creates {
			if c.Spec.Group != nil {
				takePins(c, left)
			}
			left = left[max(1, len(c.Spec.Group.GetServices())):]
		}
	}
}

func takePins(c *dispatch.Create, pinned []*dispatch.Create) {
	for i, s := range c.Spec.Group.Services {
		s.PinnedImage, s.RegistryAuth, s.AfterPull = pinned[i].Spec.PinnedImage, nil, nil
		if why := pinned[i].Blocked; why != nil && (c.Blocked == nil || c.Blocked.Retryable && !why.Retryable) {
			c.Blocked = why.CloneVT()
			c.Blocked.Message = "service " + s.Name + ": " + why.Message
		}
	}
	c.Spec.PinnedImage = pinned[0].Spec.PinnedImage
}
