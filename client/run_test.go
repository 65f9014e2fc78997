package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// List has a stale page that is empty, and then a fresh one.
func (s *scripted) List(_ context.Context, req *apiv1.ListRequest) (*apiv1.ListResponse, error) {
	if req.Cursor == "" {
		return &apiv1.ListResponse{Cursor: "a", Stale: true}, nil
	}
	return &apiv1.ListResponse{Sandboxes: []*apiv1.Sandbox{{Id: "b"}}}, nil
}

// ListRuns has a page that is stale and incomplete, and then one that is neither.
func (s *scripted) ListRuns(_ context.Context, req *apiv1.ListRunsRequest) (*apiv1.ListRunsResponse, error) {
	if req.Cursor == "" {
		return &apiv1.ListRunsResponse{Runs: []*apiv1.Run{{Name: "a"}}, Cursor: new("a"), Stale: new(true), Incomplete: new(true)}, nil
	}
	return &apiv1.ListRunsResponse{Runs: []*apiv1.Run{{Name: "b"}}}, nil
}

func TestACallerCanTellThatAListIsStale(t *testing.T) {
	c := connect(t, &scripted{}, client.Config{})
	var stale []bool
	for page, err := range c.ListPages(t.Context(), &apiv1.ListRequest{Run: "run"}) {
		require.NoError(t, err)
		stale = append(stale, page.Stale)
	}
	require.Equal(t, []bool{true, false}, stale)

	all, err := c.ListRuns(t.Context())
	require.NoError(t, err)
	require.Len(t, all.Runs, 2)
	require.True(t, all.GetStale())
	require.True(t, all.GetIncomplete())
}
