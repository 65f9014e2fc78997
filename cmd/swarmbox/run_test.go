package main

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// An unsureScheduler starts a create's sandbox, and says so only to a void of its key.
type unsureScheduler struct {
	apiv1.UnimplementedSwarmboxServer
	key, killed atomic.Value
}

func (s *unsureScheduler) CreateBatch(_ context.Context, req *apiv1.CreateBatchRequest) (*apiv1.Answers, error) {
	if !req.Void {
		s.key.Store(req.Requests[0].Key)
		return nil, sandbox.Unavailable("no answer")
	}
	if req.Requests[0].Key != s.key.Load() {
		return nil, sandbox.BadRequest("that is not the create's key")
	}
	return &apiv1.Answers{Answers: []*apiv1.Answer{{Sandbox: &apiv1.Sandbox{Id: "box"}}}}, nil
}

func (s *unsureScheduler) Kill(_ context.Context, req *apiv1.SandboxRequest) (*apiv1.Sandbox, error) {
	s.killed.Store(req.Id)
	return &apiv1.Sandbox{Id: req.Id}, nil
}

func TestRunUndoesACreateOfUnknownOutcomeUnlessItsCallerHasTheKey(t *testing.T) {
	for key, wantKilled := range map[string]any{"": "box", "mine": nil} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		scheduler, server := &unsureScheduler{}, rpc.Network{}.NewPublicServer()
		apiv1.RegisterSwarmboxServer(server, scheduler)
		go server.Serve(listener)
		t.Cleanup(server.Stop)
		c, err := client.New(client.Config{URLs: []string{listener.Addr().String()}, RetryFor: -1})
		require.NoError(t, err)
		t.Cleanup(func() { c.Close() })

		_, err = createOrUndo(t.Context(), session{Client: c}, &apiv1.CreateRequest{Key: key, Idle: true})
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.Equal(t, wantKilled, scheduler.killed.Load(), "with the key %q", key)
	}
}
