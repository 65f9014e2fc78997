package e2b

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A slowReader is a sandbox whose one command takes two bytes before a write stops waiting.
type slowReader struct {
	apiv1.UnimplementedSwarmboxServer
	stdin []byte
}

func (*slowReader) Inspect(context.Context, *apiv1.SandboxRequest) (*apiv1.Details, error) {
	return &apiv1.Details{Commands: []*apiv1.Details_Command{{}}}, nil
}

func (s *slowReader) WriteStdin(_ context.Context, req *apiv1.WriteStdinRequest) (*apiv1.WriteStdinResponse, error) {
	if req.Call == nil {
		return nil, sandbox.BadRequest("a write that is sent again needs its call")
	}
	s.stdin = req.Data[:min(len(req.Data), len(s.stdin)+2)]
	return &apiv1.WriteStdinResponse{Unwritten: uint32(len(req.Data) - len(s.stdin))}, nil
}

func TestACommandThatIsSlowToReadGetsAllItsInput(t *testing.T) {
	api, request := &slowReader{}, &processRequest{}
	request.Input.Stdin = []byte("all of it")
	_, err := server{api: api, sessions: &sandbox.Sessions{}}.sendInput(t.Context(), target{}, request)
	require.NoError(t, err)
	require.Equal(t, "all of it", string(api.stdin))
}

// A cutWorker's command prints "abc". Each call gives one byte and breaks, unless it is to fail at once.
type cutWorker struct {
	apiv1.UnimplementedSwarmboxServer
	failure error
}

func (w cutWorker) Inspect(context.Context, *apiv1.SandboxRequest) (*apiv1.Details, error) {
	return &apiv1.Details{}, w.failure
}

func (w cutWorker) Exec(req *apiv1.ExecRequest, out apiv1.Swarmbox_ExecServer) error {
	return w.AttachExec(&apiv1.AttachExecRequest{Offset: req.Offset}, out)
}

func (w cutWorker) AttachExec(req *apiv1.AttachExecRequest, out apiv1.Swarmbox_AttachExecServer) error {
	const output = "abc"
	if w.failure != nil {
		return w.failure
	}
	event := &apiv1.ExecEvent{Attached: &apiv1.ExecEvent_Attached{Offset: req.Offset}}
	if req.Offset == uint64(len(output)) {
		event.Exit = &apiv1.ExecEvent_Exit{Reason: apiv1.Reason_completed}
		return out.Send(event)
	}
	event.Stdout = []byte{output[req.Offset]}
	_ = out.Send(event)
	return sandbox.Unavailable("the link was cut")
}

func TestAFaultOfThePlatformIsNeverATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stdout string
		var starts int
		run := func(failure error) error {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			return connectError(ctx, server{api: cutWorker{failure: failure}}.start(ctx, target{}, &startRequest{}, func(r *processResponse) error {
				if r.Event.Data != nil {
					stdout += string(r.Event.Data.Stdout)
				}
				if r.Event.Start != nil {
					starts++
				}
				return nil
			}))
		}
		require.NoError(t, run(nil))
		require.Equal(t, "abc", stdout)
		require.Equal(t, 1, starts)
		require.Equal(t, connect.CodeAborted, connect.CodeOf(run(sandbox.Lost("lost"))))
		require.Equal(t, connect.CodeAborted, connect.CodeOf(run(sandbox.Unavailable("silent"))))
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(run(sandbox.Conflict("ended"))), "as with E2B")
	})
}

// A muteWorker's command never prints or ends. The worker answers nothing from cutAt on.
type muteWorker struct {
	apiv1.UnimplementedSwarmboxServer
	cutAt     time.Time
	roundTrip time.Duration
	key       string
}

func (w *muteWorker) Exec(req *apiv1.ExecRequest, out apiv1.Swarmbox_ExecServer) error {
	if ctxtime.Sleep(out.Context(), w.roundTrip) && time.Now().Before(w.cutAt) {
		w.key = req.Key
		_ = out.Send(&apiv1.ExecEvent{Attached: &apiv1.ExecEvent_Attached{}})
	}
	<-out.Context().Done()
	return out.Context().Err()
}

func (w *muteWorker) Inspect(ctx context.Context, _ *apiv1.SandboxRequest) (*apiv1.Details, error) {
	if ctxtime.Sleep(ctx, w.roundTrip) && time.Now().Before(w.cutAt) {
		return &apiv1.Details{Commands: []*apiv1.Details_Command{{Key: w.key}}}, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestOnlyACommandThatIsSeenToOverrunTimesOut(t *testing.T) {
	const ms, never = time.Millisecond, time.Hour
	for _, test := range []struct {
		timeout, roundTrip, cutAfter time.Duration
		blamed                       bool
	}{
		{time.Second, 0, 0, false},
		{time.Second, 0, 200 * ms, false},
		{time.Second, 0, never, true},
		{time.Minute, 0, 0, false},
		{time.Minute, 0, 12 * time.Second, false},
		{time.Minute, 0, 58900 * ms, false},
		{time.Minute, 0, never, true},
		{time.Minute, 600 * ms, never, true},
		{time.Minute, 1900 * ms, never, true},
		{500 * ms, 400 * ms, never, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
			defer cancel()
			api := &muteWorker{cutAt: time.Now().Add(test.cutAfter), roundTrip: test.roundTrip}
			err := connectError(ctx, server{api: api}.start(ctx, target{}, &startRequest{}, func(*processResponse) error { return nil }))
			assert.Equal(t, test.blamed, ctx.Err() != nil, test)
			assert.Equal(t, !test.blamed, connect.CodeOf(err) == connect.CodeAborted, test)
		})
	}
}
