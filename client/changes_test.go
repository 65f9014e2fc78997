package client_test

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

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

// connectTo returns a client that does not retry.
func connectTo(t *testing.T, service apiv1.SwarmboxServer) *client.Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := rpc.Network{}.NewPublicServer()
	apiv1.RegisterSwarmboxServer(server, service)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	c, err := client.New(client.Config{URLs: []string{listener.Addr().String()}, RetryFor: -1})
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func TestACallThatWasGivenUpOnIsAbandonedBeforeTheNext(t *testing.T) {
	c := connectTo(t, &holder{held: map[string]bool{}})
	for range 20 {
		require.ErrorIs(t, c.WriteFile(t.Context(), "box", &apiv1.File{Path: "a"}), client.ErrUnavailable)
		_, err := c.ReadFile(t.Context(), "box", "a")
		require.NoError(t, err)
	}
}

// A lateRefuser finds that it has no room for a command only after it has said that the command has started.
type lateRefuser struct {
	apiv1.UnimplementedSwarmboxServer
}

func (lateRefuser) Exec(_ *apiv1.ExecRequest, events grpc.ServerStreamingServer[apiv1.ExecEvent]) error {
	_ = events.Send(&apiv1.ExecEvent{Attached: &apiv1.ExecEvent_Attached{Pid: 2}})
	return sandbox.Refused("no room")
}

func TestACommandThatIsRefusedLateIsNotAttachedAgain(t *testing.T) {
	_, err := connectTo(t, lateRefuser{}).Exec(t.Context(), &apiv1.ExecRequest{Id: "box", Command: []string{"true"}}, io.Discard, io.Discard)
	require.ErrorIs(t, err, client.ErrRefused)
}

// A twoStreams command prints to both streams in one event.
type twoStreams struct {
	apiv1.UnimplementedSwarmboxServer
}

func (twoStreams) AttachExec(_ *apiv1.AttachExecRequest, events grpc.ServerStreamingServer[apiv1.ExecEvent]) error {
	return events.Send(&apiv1.ExecEvent{Stdout: []byte("out"), Stderr: []byte("err")})
}

func TestOffsetStaysBeforeOutputThatCouldNotBeWritten(t *testing.T) {
	_, closed := io.Pipe()
	require.NoError(t, closed.Close())
	command := connectTo(t, twoStreams{}).Command("box", "key")
	_, err := command.Follow(t.Context(), closed, io.Discard)
	require.ErrorIs(t, err, io.ErrClosedPipe)
	require.Zero(t, command.Offset)
}

// A sleeper's command runs until it is killed.
type sleeper struct {
	apiv1.UnimplementedSwarmboxServer
	started chan struct{}
	killed  atomic.Bool
}

func (s *sleeper) Exec(_ *apiv1.ExecRequest, events grpc.ServerStreamingServer[apiv1.ExecEvent]) error {
	select {
	case s.started <- struct{}{}:
	case <-events.Context().Done():
	}
	<-events.Context().Done()
	return events.Context().Err()
}

func (s *sleeper) SignalExec(context.Context, *apiv1.SignalExecRequest) (*apiv1.Empty, error) {
	s.killed.Store(true)
	return &apiv1.Empty{}, nil
}

func TestClosingKillsACommandWhoseKeyNobodyHas(t *testing.T) {
	api, failed := &sleeper{started: make(chan struct{})}, make(chan error)
	c := connectTo(t, api)
	go func() {
		_, err := c.Exec(t.Context(), &apiv1.ExecRequest{Id: "box", Command: []string{"sleep"}}, io.Discard, io.Discard)
		failed <- err
	}()
	<-api.started
	c.Close()
	require.ErrorIs(t, <-failed, client.ErrUnavailable)
	require.True(t, api.killed.Load())
}
