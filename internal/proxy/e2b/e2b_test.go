package e2b

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// These tests cover what is hard to make a cluster do. sdk/python/tests/conformance has the rest.

// over returns a server whose one scheduler is api.
func over(t *testing.T, api apiv1.SwarmboxServer) server {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	scheduler := rpc.Network{}.NewPublicServer()
	apiv1.RegisterSwarmboxServer(scheduler, api)
	go func() { _ = scheduler.Serve(listener) }()
	t.Cleanup(scheduler.Stop)
	c, err := client.New(client.Config{URLs: []string{listener.Addr().String()}, RetryFor: 100 * time.Millisecond})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return server{client: c, kills: &ownKills{}, recent: &recent{}, countSpoiled: func(apiv1.Unscored_Cause) {}}
}

// A cutWorker's command prints "abc". Each call gives one byte and breaks, unless it is to fail at once.
type cutWorker struct {
	apiv1.UnimplementedSwarmboxServer
	failure error
	exit    *apiv1.ExecEvent_Exit
}

func (w cutWorker) Inspect(context.Context, *apiv1.SandboxRequest) (*apiv1.Details, error) {
	return &apiv1.Details{}, w.failure
}

func (w cutWorker) SignalExec(context.Context, *apiv1.SignalExecRequest) (*apiv1.Empty, error) {
	return &apiv1.Empty{}, nil
}

func (w cutWorker) Exec(_ *apiv1.ExecRequest, out apiv1.Swarmbox_ExecServer) error {
	return w.AttachExec(&apiv1.AttachExecRequest{}, out)
}

func (w cutWorker) AttachExec(req *apiv1.AttachExecRequest, out apiv1.Swarmbox_AttachExecServer) error {
	const output = "abc"
	if w.failure != nil {
		return w.failure
	}
	event := &apiv1.ExecEvent{Attached: &apiv1.ExecEvent_Attached{Pid: 7, Offset: req.Offset}}
	if req.Offset == uint64(len(output)) {
		event.Exit = w.exit
		return out.Send(event)
	}
	event.Stdout = []byte{output[req.Offset]}
	_ = out.Send(event)
	return sandbox.Unavailable("the link was cut")
}

func TestOnlyACommandsOwnOutcomeIsScored(t *testing.T) {
	ends := func(reason apiv1.Reason, frozenS float64) cutWorker {
		return cutWorker{exit: &apiv1.ExecEvent_Exit{Reason: reason, Usage: &apiv1.Usage{FrozenS: frozenS}}}
	}
	for name, c := range map[string]struct {
		api  cutWorker
		want connect.Code
	}{
		"completed":         {ends(apiv1.Reason_completed, 0.8), 0},
		"timed out":         {ends(apiv1.Reason_timeout, 0), connect.CodeDeadlineExceeded},
		"frozen, completed": {ends(apiv1.Reason_completed, 0.9), connect.CodeAborted},
		"frozen, timed out": {ends(apiv1.Reason_timeout, 0.9), connect.CodeAborted},
		"killed":            {ends(apiv1.Reason_killed, 0), connect.CodeAborted},
		"lost":              {cutWorker{failure: sandbox.Lost("lost")}, connect.CodeAborted},
		"silent":            {cutWorker{failure: sandbox.Unavailable("silent")}, connect.CodeAborted},
		"token withdrawn":   {cutWorker{failure: apiv1.Errorf(apiv1.Error_unauthenticated, "who?")}, connect.CodeAborted},
		"ended":             {cutWorker{failure: sandbox.Conflict("ended")}, connect.CodeUnavailable}, // as with E2B
	} {
		t.Run(name, func(t *testing.T) {
			var seen string
			err := connectError(over(t, c.api).start(t.Context(), target{}, &startRequest{}, func(r *processResponse) error {
				switch {
				case r.Event.Start != nil:
					seen += "<"
				case r.Event.Data != nil:
					seen += string(r.Event.Data.Stdout)
				case r.Event.End != nil:
					seen += ">"
				}
				return nil
			}))
			if c.want == 0 {
				require.NoError(t, err)
				require.Equal(t, "<abc>", seen)
				return
			}
			require.Equal(t, c.want, connect.CodeOf(err), err)
			require.NotContains(t, seen, ">")
		})
	}
}

func TestOnlyACommandThatIsSeenToOverrunTimesOut(t *testing.T) {
	const ms, never = time.Millisecond, time.Hour
	for _, c := range []struct {
		timeout, trip, cutAfter time.Duration
		withheld                time.Duration // by a late start, a stall or a freeze
		blamed                  bool
	}{
		{timeout: 100 * ms, cutAfter: never, blamed: true},
		{timeout: 500 * ms, cutAfter: never, trip: 50 * ms, blamed: true},
		{timeout: time.Second, cutAfter: 0},
		{timeout: time.Second, cutAfter: 200 * ms},
		{timeout: time.Second, cutAfter: never, blamed: true},
		{timeout: 6 * time.Second, cutAfter: 5650 * ms},
		{timeout: 6 * time.Second, cutAfter: 5840 * ms},
		{timeout: time.Minute, cutAfter: 59840 * ms},
		{timeout: 6 * time.Second, cutAfter: never, withheld: 300 * ms},
		{timeout: 6 * time.Second, cutAfter: never, trip: 80 * ms, blamed: true},
		{timeout: time.Minute, cutAfter: 0},
		{timeout: time.Minute, cutAfter: 12 * time.Second},
		{timeout: time.Minute, cutAfter: 59400 * ms},
		// On such links the worker's word cannot come in time, so the call must fail as the platform's.
		{timeout: 500 * ms, cutAfter: never, trip: 200 * ms},
		{timeout: time.Minute, cutAfter: never, trip: 300 * ms},
		{timeout: time.Minute, cutAfter: never, trip: 950 * ms},
		{timeout: time.Minute, cutAfter: never, trip: 150 * ms, blamed: true},
		{timeout: time.Minute, cutAfter: never, withheld: 100 * ms, blamed: true},
		{timeout: 30 * time.Minute, cutAfter: never, withheld: sandbox.MaxFrozen - 300*ms},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, attached := time.Now(), make(chan struct{})
			close(attached)
			call, cancel := context.WithTimeout(t.Context(), c.timeout)
			defer cancel()
			ctx, stop := unlessOverrun(call, attached, func(ctx context.Context) (time.Duration, bool) {
				ctxtime.Sleep(ctx, c.trip)
				elapsed := time.Since(began) - c.trip - c.withheld
				if time.Since(began) >= c.cutAfter {
					<-ctx.Done()
				}
				return elapsed, ctxtime.Sleep(ctx, c.trip) && ctx.Err() == nil
			})
			defer stop()
			<-ctx.Done()
			assert.Equal(t, c.blamed, context.Cause(ctx) == errTimedOut, c)
			assert.Equal(t, c.blamed, call.Err() != nil, "a fault must be told before the deadline: %v", c)
		})
	}
}

func TestAStartFailsAsThePlatformsBeforeTheSDKsGiveUpOnIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestTimeout = time.Minute
		follow := func(ctx context.Context, _, _ io.Writer) (*apiv1.ExecEvent_Exit, error) {
			require.False(t, ctxtime.Sleep(ctx, requestTimeout))
			return nil, ctx.Err()
		}
		var counted apiv1.Unscored_Cause
		s := server{kills: &ownKills{}, countSpoiled: func(cause apiv1.Unscored_Cause) { counted = cause }}
		require.Equal(t, errOutOfTime, s.relay(t.Context(), &client.Command{}, follow, nil, nil))
		require.Equal(t, apiv1.Unscored_waited, counted)
	})
}

type silentWorker struct {
	apiv1.UnimplementedSwarmboxServer
}

func (silentWorker) Inspect(ctx context.Context, _ *apiv1.SandboxRequest) (*apiv1.Details, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestASilentWorkerIsNoTimeoutOfACallThatIsNoCommand(t *testing.T) {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader("{}"))
	r.Header = http.Header{"Content-Type": {"application/json"}, "Connect-Timeout-Ms": {"500"}, sandboxHeader: {"box"}}
	unary(over(t, silentWorker{}).listProcesses).ServeHTTP(w, r)
	require.Contains(t, w.Body.String(), `"aborted"`)
}

func TestACallWaitsForThoseThatItsCallerHasGivenUpOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gone sync.Map
		var order []string
		calls := &openCalls{bySandbox: map[string][]*openCall{}, hungUp: func(r *http.Request) bool {
			_, has := gone.Load(r.URL.Path)
			return has
		}}
		var mu sync.Mutex
		handler := calls.inOrder(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/held" || r.URL.Path == "/waited-for" {
				<-r.Context().Done()
				time.Sleep(time.Second)
			}
			mu.Lock()
			defer mu.Unlock()
			order = append(order, r.URL.Path)
		}))
		ctx, hangUp := context.WithCancel(t.Context())
		call := func(path string) {
			r := httptest.NewRequestWithContext(ctx, http.MethodPost, path, nil)
			r.Header.Set(sandboxHeader, "box")
			handler.ServeHTTP(httptest.NewRecorder(), r)
		}
		go call("/held")
		go call("/waited-for")
		synctest.Wait()
		gone.Store("/held", true) // which its context does not show yet
		gone.Store("/queued", true)
		call("/next")
		call("/queued")
		hangUp()
		time.Sleep(time.Minute)
		mu.Lock()
		defer mu.Unlock()
		require.Equal(t, []string{"/held", "/next", "/waited-for"}, order)
		calls.mu.Lock()
		defer calls.mu.Unlock()
		require.Empty(t, calls.bySandbox)
	})
}

type staleLedger struct {
	apiv1.UnimplementedSwarmboxServer
	stalePages atomic.Int64
}

func (l *staleLedger) List(context.Context, *apiv1.ListRequest) (*apiv1.ListResponse, error) {
	return &apiv1.ListResponse{Stale: l.stalePages.Add(-1) >= 0}, nil
}

func TestAListThatMayLackSandboxesFails(t *testing.T) {
	for stalePages, want := range map[int64]int{1: http.StatusOK, 1000: http.StatusInternalServerError} {
		t.Run(http.StatusText(want), func(t *testing.T) {
			w, api := httptest.NewRecorder(), &staleLedger{}
			api.stalePages.Store(stalePages)
			rest(over(t, api).list).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/v2/sandboxes", nil))
			require.Equal(t, want, w.Code)
		})
	}
}

// A slowReader is a sandbox whose one command takes two bytes before a write stops waiting.
type slowReader struct {
	apiv1.UnimplementedSwarmboxServer
	taken atomic.Int32
}

func (*slowReader) Inspect(context.Context, *apiv1.SandboxRequest) (*apiv1.Details, error) {
	return &apiv1.Details{Commands: []*apiv1.Details_Command{{}}}, nil
}

func (s *slowReader) WriteStdin(_ context.Context, req *apiv1.WriteStdinRequest) (*apiv1.WriteStdinResponse, error) {
	if req.Call == nil {
		return nil, sandbox.BadRequest("a write that is sent again needs its call")
	}
	return &apiv1.WriteStdinResponse{Unwritten: uint32(max(0, len(req.Data)-int(s.taken.Add(2))))}, nil
}

func TestACommandThatIsSlowToReadGetsAllItsInput(t *testing.T) {
	api, request := &slowReader{}, &processRequest{}
	request.Input.Stdin = []byte("all of it!")
	_, err := over(t, api).sendInput(t.Context(), target{}, request)
	require.NoError(t, err)
	require.EqualValues(t, len(request.Input.Stdin), api.taken.Load())
}
