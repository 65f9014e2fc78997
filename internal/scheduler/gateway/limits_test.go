package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/memory/decodecost"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/port"
	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const pageBytes = 8 << 20

// bulkAPI has large answers, and calls that never end.
type bulkAPI struct{ fakeAPI }

func (bulkAPI) ReadFeedStream(_ *apiv1.ReadFeedRequest, stream apiv1.Swarmbox_ReadFeedStreamServer) error {
	page := &apiv1.ReadFeedResponse{Results: []*apiv1.Result{{Stdout: make([]byte, pageBytes)}}}
	for range 3 {
		if err := stream.Send(page); err != nil {
			return err
		}
	}
	return nil
}

func (bulkAPI) ReadFile(ctx context.Context, _ *apiv1.ReadFileRequest) (*apiv1.File, error) {
	if _, err := budget.Take(ctx, requestCopies*pageBytes); err != nil {
		return nil, err
	}
	return &apiv1.File{Content: make([]byte, pageBytes)}, nil
}

func (bulkAPI) WriteFile(context.Context, *apiv1.WriteFileRequest) (*apiv1.Empty, error) {
	return &apiv1.Empty{}, nil
}

func (bulkAPI) Wait(ctx context.Context, _ *apiv1.WaitRequest) (*apiv1.Sandbox, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// A deafPort never reads, sends or closes.
type deafPort struct{ net.Conn }

func dialDeafPort(context.Context, string, string, uint16) (tunnel.End, error) {
	ours, _ := net.Pipe()
	return deafPort{ours}, nil
}

func (deafPort) CloseWrite() error { return nil }

type boundedGateway struct {
	*testing.T
	address string
	calls   *budget.Budget
}

func serveWithin(t *testing.T, memoryBytes int64) boundedGateway {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config := Config{Listener: listener, API: bulkAPI{}, DialPort: dialDeafPort, MemoryBytes: memoryBytes, Logger: slog.New(slog.DiscardHandler)}
	door, done := newDoor(config), make(chan error)
	go func() { done <- door.serve(t.Context(), config) }()
	t.Cleanup(func() { require.NoError(t, <-done) })
	return boundedGateway{t, listener.Addr().String(), door.calls}
}

func (g boundedGateway) dial() apiv1.SwarmboxClient {
	conn := rpc.Network{}.DialPublic(g.address)
	g.Cleanup(func() { _ = conn.Close() })
	return apiv1.NewSwarmboxClient(conn)
}

// until is patient, since it only turns a hang into a failure.
func (g boundedGateway) until(what string, holds func() bool) {
	g.Helper()
	require.Eventually(g, holds, time.Minute, 5*time.Millisecond, what)
}

func TestEveryCallGivesBackWhatItDrew(t *testing.T) {
	g := serveWithin(t, DefaultMemoryBytes)
	api, ctx := g.dial(), t.Context()
	_, err := api.WriteFile(ctx, &apiv1.WriteFileRequest{File: &apiv1.File{Content: make([]byte, pageBytes)}})
	require.NoError(t, err)
	_, err = api.ReadFile(ctx, &apiv1.ReadFileRequest{})
	require.NoError(t, err)
	_, err = api.Get(ctx, &apiv1.SandboxRequest{Id: strings.Repeat("x", pageBytes)})
	require.ErrorContains(t, err, "too large")
	_, err = api.Kill(ctx, &apiv1.SandboxRequest{})
	require.ErrorContains(t, err, "not implemented")
	for _, timeout := range []time.Duration{time.Nanosecond, time.Millisecond, 50 * time.Millisecond} {
		brief, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		_, err = api.Wait(brief, &apiv1.WaitRequest{})
		require.Error(t, err)
	}
	for pages := range 5 {
		reading, stop := context.WithCancel(ctx)
		stream, err := api.ReadFeedStream(reading, &apiv1.ReadFeedRequest{})
		for ; pages > 0 && err == nil; pages-- {
			_, err = stream.Recv()
		}
		stop()
	}
	curl(t, "GET", "http://"+g.address+"/v1/sandboxes/id/file", "")
	curl(t, "PUT", "http://"+g.address+"/v1/sandboxes/id/file", `{"path": "`+strings.Repeat("x", pageBytes)+`"}`)
	g.until("the budget is whole again", func() bool { return g.calls.Used() == 0 })
}

func TestStalledClientsMakeWayForOthers(t *testing.T) {
	raw := func(g boundedGateway, request string) {
		conn, err := net.Dial("tcp", g.address)
		require.NoError(g, err)
		g.Cleanup(func() { _ = conn.Close() })
		_, _ = io.WriteString(conn, request)
	}
	for name, stall := range map[string]func(boundedGateway){
		"a gRPC reader": func(g boundedGateway) { _, _ = g.dial().ReadFeedStream(g.Context(), &apiv1.ReadFeedRequest{}) },
		"an HTTP reader": func(g boundedGateway) {
			raw(g, "GET /v1/sandboxes/id/file HTTP/1.1\r\nHost: localhost\r\n\r\n")
		},
		"an HTTP writer": func(g boundedGateway) {
			raw(g, "PUT /v1/sandboxes/id/file HTTP/1.1\r\nHost: localhost\r\nContent-Length: 8000000\r\n\r\n{")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := serveWithin(t, 12*pageBytes) // room for one large call, and not two
			stall(g)
			g.until("it is charged", func() bool { return g.calls.Used() > 2*pageBytes })
			api := g.dial()
			_, err := api.Create(t.Context(), &apiv1.CreateRequest{})
			require.NoError(t, err, "a small call does not wait")
			g.until("a large one gets its room", func() bool {
				_, err := api.ReadFile(t.Context(), &apiv1.ReadFileRequest{})
				return err == nil
			})
			g.until("it has been let go", func() bool { return g.calls.Used() == 0 })
		})
	}
}

func TestLongCallsLeaveRoomForCreates(t *testing.T) {
	const room = 256 // calls
	g := serveWithin(t, 2*room*callBytes)
	api, refused := g.dial(), make(chan error, room)
	for range room {
		go func() { _, err := api.Wait(t.Context(), &apiv1.WaitRequest{}); refused <- err }()
	}
	for range room / 4 {
		require.True(t, apiv1.ErrorOf(<-refused).Retryable)
	}
	_, err := api.Create(t.Context(), &apiv1.CreateRequest{})
	require.NoError(t, err)
}

func TestTunnelsWhoseClientsHaveGoneMakeWay(t *testing.T) {
	const room = 4 // tunnels
	for _, unread := range []string{"", "hello"} {
		g := serveWithin(t, 2*2*room*tunnelBytes)
		openAndClose := func() bool {
			response, err := http.DefaultClient.Do(&http.Request{
				URL:    &url.URL{Scheme: "http", Host: g.address, Path: "/v1/sandboxes/a/ports/80"},
				Header: http.Header{"Upgrade": {"tcp"}, "Connection": {"Upgrade"}},
			})
			if err != nil {
				return false
			}
			defer response.Body.Close()
			conn, upgraded := response.Body.(io.Writer)
			if upgraded {
				_, err = io.WriteString(conn, unread)
			}
			return upgraded && err == nil
		}
		for range room + 2 {
			g.until("there is room for a tunnel", openAndClose)
			require.LessOrEqual(t, g.calls.Used(), int64(room*tunnelBytes), "the rest is for other calls")
		}
	}
}

func TestASandboxCannotTakeOverItsClientsConnection(t *testing.T) {
	for upgrade, status := range map[string]int{"websocket": http.StatusSwitchingProtocols, "h2c": http.StatusConflict} {
		inside := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Connection", "Upgrade")
			w.Header().Set("Upgrade", upgrade)
			w.WriteHeader(http.StatusSwitchingProtocols)
		}))
		defer inside.Close()
		address := serve(t, Config{DialPort: func(context.Context, string, string, uint16) (tunnel.End, error) {
			conn, err := net.Dial("tcp", inside.Listener.Addr().String())
			return conn.(*net.TCPConn), err
		}})
		response, err := http.DefaultClient.Do(&http.Request{
			URL:    &url.URL{Scheme: "http", Host: address, Path: "/v1/sandboxes/a/ports/80/"},
			Header: http.Header{"Upgrade": {upgrade}, "Connection": {"Upgrade"}},
		})
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, status, response.StatusCode, upgrade)
	}
}

func TestAListIsCountedBeforeItIsDecoded(t *testing.T) {
	g := serveWithin(t, DefaultMemoryBytes)
	const many = 500_000
	empty := &apiv1.CreateRequest{}
	overGRPC := func(requests ...*apiv1.CreateRequest) func() string {
		return func() string {
			_, err := g.dial().CreateBatch(t.Context(), &apiv1.CreateBatchRequest{Requests: requests})
			require.Equal(t, apiv1.Error_bad_request, apiv1.ErrorOf(err).Code)
			return err.Error()
		}
	}
	overHTTP := func(body string) func() string {
		return func() string {
			// With no length, as a body that is sent in chunks has none.
			request, err := http.NewRequest("POST", "http://"+g.address+"/v1/sandboxes:batchCreate", io.MultiReader(strings.NewReader(body)))
			require.NoError(t, err)
			response, answer := send(t, http.DefaultClient, request)
			require.Equal(t, 400, response.StatusCode)
			return answer
		}
	}
	for _, try := range []func() string{
		overGRPC(slices.Repeat([]*apiv1.CreateRequest{empty}, many)...),
		overGRPC(&apiv1.CreateRequest{Files: slices.Repeat([]*apiv1.File{{}}, many)}),
		overHTTP(`{"requests": [` + strings.Repeat("{},", many) + "{}]}"),
		overHTTP(`{"requests": [{"run": "\\\"]", "files": [` + strings.Repeat("{},", many) + "{}]}]}"),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.Contains(t, try(), "may have")
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(40*many), "the least of them decodes to 90 bytes")
	}
}

func TestTheLongestListsAreAllowed(t *testing.T) {
	batch := &apiv1.CreateBatchRequest{Requests: slices.Repeat([]*apiv1.CreateRequest{{
		Command: slices.Repeat([]string{`a,"[{\`}, 200), Files: slices.Repeat([]*apiv1.File{{Path: "p"}}, 100), Env: map[string]string{"a": ","},
	}}, sandbox.MaxCreateBatch)}
	encoded, err := batch.MarshalVT()
	require.NoError(t, err)
	_, err = limits["CreateBatch"].checkCount(decodecost.Proto(encoded, batch))
	require.NoError(t, err)
	encoded, err = protojson.Marshal(batch)
	require.NoError(t, err)
	_, err = limits["CreateBatch"].checkCount(decodecost.JSON(encoded))
	require.NoError(t, err)
}

func TestTheLimitsMatchTheAPI(t *testing.T) {
	methods := apiv1.File_api_v1_api_proto.Services().Get(0).Methods()
	for name := range limits {
		require.NotNil(t, methods.ByName(protoreflect.Name(name)), name)
	}
	for i := range methods.Len() {
		require.False(t, methods.Get(i).IsStreamingClient(), "the meter allows one request to a call")
	}
}

func TestThousandsOfClientsCanStayConnected(t *testing.T) {
	g := serveWithin(t, DefaultMemoryBytes)
	clients := min(2500, portLimits(DefaultMemoryBytes).Strangers) // fewer only for want of file descriptors
	var all errgroup.Group
	all.SetLimit(50) // so that none is slow with its first request, however slow the machine
	for i := range clients {
		if i%2 == 0 {
			api := g.dial()
			all.Go(func() error { _, err := api.Create(t.Context(), &apiv1.CreateRequest{}); return err })
			continue
		}
		own := &http.Client{Transport: &http.Transport{}}
		defer own.CloseIdleConnections()
		all.Go(func() error {
			response, err := own.Post("http://"+g.address+"/v1/sandboxes", "", strings.NewReader("{}"))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if body, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
				return errors.New(string(body))
			}
			return nil
		})
	}
	require.NoError(t, all.Wait())
}

func TestTunnelsLeaveHalfOfTheConnections(t *testing.T) {
	for _, known := range []int64{640, 10_485} {
		calls, tunnels := budget.New(callBudgetBytes(DefaultMemoryBytes)), int64(0)
		for calls.Open(tunnelPrice(DefaultMemoryBytes, port.Limits{Known: known}), budget.Half, nil) != nil {
			tunnels++
		}
		require.InDelta(t, min(known/2, 1024), tunnels, 1)
	}
}

// A breakingEnd takes whatever is written to it. Its reads fail with what the other end of its pipe was closed with.
type breakingEnd struct {
	*io.PipeReader
	written func()
}

func (e breakingEnd) Write(p []byte) (int, error) { e.written(); return len(p), nil }
func (breakingEnd) CloseWrite() error             { return nil }

func TestAWebSocketThatBreaksIsReset(t *testing.T) {
	for _, broke := range []error{nil, sandbox.Lost("lost")} {
		reader, program := io.Pipe()
		accept := sync.OnceFunc(func() {
			go fmt.Fprint(program, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n")
		})
		address := serve(t, Config{DialPort: func(context.Context, string, string, uint16) (tunnel.End, error) {
			return breakingEnd{reader, accept}, nil
		}})
		response, err := http.DefaultClient.Do(&http.Request{
			URL:    &url.URL{Scheme: "http", Host: address, Path: "/v1/sandboxes/a/ports/80/"},
			Header: http.Header{"Upgrade": {"websocket"}, "Connection": {"Upgrade"}},
		})
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusSwitchingProtocols, response.StatusCode)
		program.CloseWithError(broke)
		_, err = io.ReadAll(response.Body)
		require.Equal(t, broke != nil, errors.Is(err, syscall.ECONNRESET), err)
	}
}
