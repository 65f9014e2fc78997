package e2b

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A pausedWorker takes no call from pausedAt until resumedAt. It keeps the date of the last change that reaches it.
type pausedWorker struct {
	apiv1.UnimplementedSwarmboxServer
	pausedAt, resumedAt time.Time
	onlyCut             bool
	dateUs              int64
	key                 atomic.Value
	late                bool // a command has started over mostLate after it was sent
}

// trip is how long a call takes to reach a pausedWorker.
const trip = time.Millisecond

func (w *pausedWorker) reach(ctx context.Context) error {
	ctxtime.Sleep(ctx, trip)
	if time.Now().After(w.pausedAt) {
		ctxtime.Sleep(ctx, time.Until(w.resumedAt))
	}
	return ctx.Err()
}

func (w *pausedWorker) Inspect(ctx context.Context, _ *apiv1.SandboxRequest) (*apiv1.Details, error) {
	if err := w.reach(ctx); err != nil {
		return nil, err
	}
	key, _ := w.key.Load().(string)
	details := &apiv1.Details{ClockUs: time.Now().UnixMicro(), Commands: []*apiv1.Details_Command{{Key: key}}}
	if !w.onlyCut && time.Now().After(w.resumedAt) {
		details.SincePauseS = new(time.Since(w.resumedAt).Seconds())
	}
	return details, nil
}

// Exec's command never ends if it has a key.
func (w *pausedWorker) Exec(req *apiv1.ExecRequest, out apiv1.Swarmbox_ExecServer) error {
	sent := time.Now()
	if w.reach(out.Context()) != nil || req.ArriveByUs != nil && time.Now().UnixMicro() > *req.ArriveByUs {
		return sandbox.ErrLate
	}
	w.key.Store(req.Key)
	w.late = time.Since(sent) > mostLate
	if req.Key == "" {
		return out.Send(&apiv1.ExecEvent{Exit: &apiv1.ExecEvent_Exit{Reason: apiv1.Reason_completed}})
	}
	_ = out.Send(&apiv1.ExecEvent{Attached: &apiv1.ExecEvent_Attached{}})
	<-out.Context().Done()
	return out.Context().Err()
}

func (w *pausedWorker) WriteFile(ctx context.Context, req *apiv1.WriteFileRequest) (*apiv1.Empty, error) {
	w.dateUs = req.GetSentUs()
	return &apiv1.Empty{}, w.reach(ctx)
}

func (w *pausedWorker) SetTimeout(ctx context.Context, req *apiv1.SetTimeoutRequest) (*apiv1.Details, error) {
	w.dateUs = int64(req.Call.Number)
	return &apiv1.Details{}, w.reach(ctx)
}

func serve(api apiv1.SwarmboxServer, r *http.Request) *httptest.ResponseRecorder {
	routes, answer := http.NewServeMux(), httptest.NewRecorder()
	for _, route := range Routes(api, "") {
		routes.Handle(route.Pattern, route.Handler)
	}
	r.Header.Set("E2b-Sandbox-Id", "box")
	routes.ServeHTTP(answer, r)
	return answer
}

func TestAChangeIsDatedByItsSendingHoweverLateItReachesTheWorker(t *testing.T) {
	for _, path := range []string{"/files?path=/a", "/sandboxes/box/timeout"} {
		for _, pausedAfter := range []time.Duration{0, trip, time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				opened := time.Now()
				time.Sleep(time.Second) // in a proxy
				api := &pausedWorker{pausedAt: time.Now().Add(pausedAfter), resumedAt: time.Now().Add(4 * time.Second)}
				answer := serve(api, WithOpening(httptest.NewRequest(http.MethodPost, path, strings.NewReader("{}")), opened))
				require.Less(t, answer.Code, http.StatusMultipleChoices, answer.Body)
				require.Equal(t, trip, time.UnixMicro(api.dateUs).Sub(opened), "%s, paused after %v", path, pausedAfter)
			})
		}
	}
}

func TestASilentWorkerIsNoTimeoutOfACallThatIsNoCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, r := time.Now(), httptest.NewRequest(http.MethodPost, "/process.Process/List", strings.NewReader("{}"))
		r.Header.Set("Content-Type", "application/json")
		r.Header.Set("Connect-Timeout-Ms", "3000")
		require.Contains(t, serve(&pausedWorker{resumedAt: began.Add(time.Hour)}, r).Body.String(), `"aborted"`)
		require.Less(t, time.Since(began), 3*time.Second)
	})
}

func TestACommandThatWasHeldUpNeitherStartsLateNorTimesOut(t *testing.T) {
	for _, test := range []struct {
		from, until time.Duration
		onlyCut     bool
		want        connect.Code
	}{
		{-time.Minute, -time.Second, false, connect.CodeDeadlineExceeded},
		{0, 4 * time.Second, true, connect.CodeAborted},
		{trip, 4 * time.Second, true, connect.CodeAborted},
		{time.Second, 4 * time.Second, false, connect.CodeAborted},
		{time.Second, 4 * time.Second, true, connect.CodeDeadlineExceeded}, // the command ran on meanwhile
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			api := &pausedWorker{pausedAt: time.Now().Add(test.from), resumedAt: time.Now().Add(test.until), onlyCut: test.onlyCut}
			err := server{api: api}.start(ctx, target{}, &startRequest{}, func(*processResponse) error { return nil })
			require.NotNil(t, api.key.Load(), "its caller was still waiting, so it starts")
			require.False(t, api.late, test)
			require.Equal(t, test.want == connect.CodeDeadlineExceeded, ctx.Err() != nil, test)
			require.Equal(t, test.want == connect.CodeAborted, connect.CodeOf(connectError(ctx, err)) == connect.CodeAborted, test)
		})
	}
}

func TestARemovalThatWasHeldUpIsSentAgainAndDoesNotLandLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		api := &pausedWorker{pausedAt: time.Now().Add(trip), resumedAt: time.Now().Add(4 * time.Second)}
		_, err := server{api: api}.remove(t.Context(), target{}, &pathRequest{Path: "/a"})
		require.NoError(t, err)
		require.False(t, api.late)
	})
}

// A slowLink takes writes to its worker at a fixed speed.
type slowLink struct {
	pausedWorker
	bytesPerSecond int
}

func (l *slowLink) WriteFile(_ context.Context, req *apiv1.WriteFileRequest) (*apiv1.Empty, error) {
	time.Sleep(time.Duration(len(req.File.Content)) * time.Second / time.Duration(l.bytesPerSecond))
	if time.Now().UnixMicro() > req.GetArriveByUs() {
		return nil, sandbox.ErrLate
	}
	return &apiv1.Empty{}, nil
}

func TestALargeWriteGetsThroughASlowLink(t *testing.T) {
	for _, bytesPerSecond := range []int{512 << 10, 64 << 10} {
		synctest.Test(t, func(t *testing.T) {
			content := strings.NewReader(strings.Repeat("x", 1<<20))
			answer := serve(&slowLink{bytesPerSecond: bytesPerSecond}, httptest.NewRequest(http.MethodPost, "/files?path=/a", content))
			require.Equal(t, http.StatusOK, answer.Code, answer.Body)
		})
	}
}
