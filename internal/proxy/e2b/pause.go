package e2b

import (
	"context"
	"net/http"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func stateOf(details *apiv1.Details) string {
	if details.Paused {
		return "paused"
	}
	return "running"
}

func (s server) pause(w http.ResponseWriter, r *http.Request) error {
	request := struct{ Memory bool }{true}
	if err := readJSON(r, &request); err != nil {
		return err
	}
	if !request.Memory {
		return sandbox.BadRequest("a pause that ends the sandbox's processes is not served by Swarmbox: take a snapshot, and kill it")
	}
	ctx, id := r.Context(), r.PathValue("id")
	before, err := s.inspect(ctx, id)
	if err != nil {
		return err
	}
	if _, err := s.client.Pause(ctx, id); err != nil {
		return s.blame(ctx, id, err)
	}
	if before.Paused {
		return sandbox.Conflict("sandbox %s is already paused", id)
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// resume returns a sandbox's details once it is running. It resumes even one that is, so that a pause which was given up on cannot land later.
func (s server) resume(ctx context.Context, id string) (*apiv1.Details, error) {
	if _, err := s.client.Resume(ctx, id); err != nil {
		return nil, s.blame(ctx, id, err)
	}
	return s.inspect(ctx, id)
}
