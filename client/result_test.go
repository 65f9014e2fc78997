package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func (s *scripted) Wait(_ context.Context, req *apiv1.WaitRequest) (*apiv1.Sandbox, error) {
	return &apiv1.Sandbox{Id: req.Id, State: apiv1.State_exited, ResultStored: true}, nil
}

// GetResult has a store that is down for the first four reads of each result.
func (s *scripted) GetResult(_ context.Context, req *apiv1.WaitRequest) (*apiv1.Result, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.arrivals[req.Id]++; s.arrivals[req.Id] <= 4 {
		e := sandbox.Unavailable("the store gave no answer")
		e.ObjectFailing = new(req.Id == "failing")
		return nil, e
	}
	return &apiv1.Result{Id: req.Id}, nil
}

func TestAWaitForAStoredResultOutlastsTheStoresOutage(t *testing.T) {
	c, err := client.New(client.Config{URLs: []string{serve(t, &scripted{})}, RetryFor: time.Nanosecond, SilentAfter: time.Minute})
	require.NoError(t, err)
	defer c.Close()
	result, err := c.WaitResult(t.Context(), "a")
	require.NoError(t, err)
	require.Equal(t, "a", result.Id)

	_, err = c.WaitResult(t.Context(), "failing")
	require.ErrorIs(t, err, client.ErrUnavailable)
	_, err = c.WithPatience(-1, -1).WaitResult(t.Context(), "b")
	require.ErrorIs(t, err, client.ErrUnavailable)
}
