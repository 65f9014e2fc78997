package client

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A StartError is a group that ended before its services were up, as when one never turned healthy. That is the task's error,
// unless the result is unscorable.
type StartError struct{ Result *apiv1.Result }

func (e *StartError) Error() string {
	if e.Result.Reason == apiv1.Reason_failed_to_start {
		return "the group failed to start: " + strings.TrimSpace(string(e.Result.Stderr))
	}
	return "the group ended with the reason " + e.Result.Reason.String() + " before it was seen to be up"
}

// WaitUp returns once each service of a group is up or has ended. Until then calls on the group are refused, and health
// checks may take longer than RetryRefusedFor. If the group ends first, the error is a *StartError, or ErrLost.
func (c *Client) WaitUp(ctx context.Context, id string) (*apiv1.Details, error) {
	for {
		details, err := c.Inspect(ctx, id) // which waits
		if errors.Is(err, ErrConflict) {
			result, err := c.WaitResult(ctx, id)
			if err != nil {
				return nil, err
			}
			return nil, &StartError{result}
		}
		if !slices.ContainsFunc(details.GetServices(), func(s *apiv1.ServiceStatus) bool { return s.Phase < apiv1.ServiceStatus_up }) {
			return details, err
		}
		if details.Paused {
			select {
			case <-time.After(sandbox.Seconds(sandbox.ErrPaused.RetryAfterS)):
			case <-ctx.Done():
			}
		}
	}
}

// A Service is one of a group's. Commands name theirs in apiv1.ExecRequest.
type Service struct {
	ID, Name string
	// User is whom ReadFile and WriteFile act as. Default: the service's.
	User string

	client *Client
}

// Service returns a group's service, without asking whether there is one. The empty name is the main service, or a sandbox that is no group.
func (c *Client) Service(id, name string) Service { return Service{ID: id, Name: name, client: c} }

// Stop kills the service, and returns its exit and output. The group goes on.
func (s Service) Stop(ctx context.Context) (*apiv1.ServiceStatus, error) {
	if err := s.client.settle(ctx, s.ID); err != nil {
		return nil, err
	}
	return call(ctx, s.client, (*scheduler).StopService, &apiv1.StopServiceRequest{Id: s.ID, Service: s.Name}, manner{})
}

// withServicesImages is withLogin and withPull for each service of a group.
func (c *Client) withServicesImages(req *apiv1.CreateRequest) *apiv1.CreateRequest {
	if req.GetGroup() == nil {
		return req
	}
	req = req.CloneVT()
	for _, s := range req.Group.Services {
		if s != nil {
			own := c.withLogin(c.withPull(&apiv1.CreateRequest{Image: s.Image, RegistryAuth: s.RegistryAuth, AfterPull: s.AfterPull}))
			s.RegistryAuth, s.AfterPull = own.RegistryAuth, own.AfterPull
		}
	}
	return req
}
