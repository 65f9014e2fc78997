package client_test

import (
	"context"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A holder leaves the outcome of every write unknown, and says whether one could still land.
type holder struct {
	apiv1.UnimplementedSwarmboxServer
	mu   sync.Mutex
	held map[string]bool
}

func (h *holder) WriteFile(_ context.Context, req *apiv1.WriteFileRequest) (*apiv1.Empty, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.held[req.Call.String()] = true
	return nil, sandbox.Unavailable("it is held up")
}

func (h *holder) AbandonCall(_ context.Context, req *apiv1.AbandonCallRequest) (*apiv1.Empty, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.held, req.Call.String())
	return &apiv1.Empty{}, nil
}

func (h *holder) ReadFile(context.Context, *apiv1.ReadFileRequest) (*apiv1.File, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.held) > 0 {
		return nil, sandbox.BadRequest("a write could still land")
	}
	return &apiv1.File{}, nil
}

func TestACallThatWasGivenUpOnIsAbandonedBeforeTheNext(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := rpc.Network{}.NewPublicServer()
	apiv1.RegisterSwarmboxServer(server, &holder{held: map[string]bool{}})
	go server.Serve(listener)
	defer server.Stop()
	c, err := client.New(client.Config{URLs: []string{listener.Addr().String()}, RetryFor: -1})
	require.NoError(t, err)
	defer c.Close()

	for range 20 {
		require.ErrorIs(t, c.WriteFile(t.Context(), "box", &apiv1.File{Path: "a"}), client.ErrUnavailable)
		_, err = c.ReadFile(t.Context(), "box", "a")
		require.NoError(t, err)
	}
}
