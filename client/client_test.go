package client_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// scripted stands in for every scheduler, and records what reaches them.
type scripted struct {
	apiv1.UnimplementedSwarmboxServer
	// fail decides the fate of a key's nth arrival, counted from 1. Nil accepts it.
	fail func(ctx context.Context, key string, nth int) *apiv1.Error
	// cells is how many it says that the cluster has.
	cells uint32

	mu       sync.Mutex
	arrivals map[string]int
	largest  int
	execKeys []string
	files    sync.Map
}

func (s *scripted) CreateBatch(ctx context.Context, req *apiv1.CreateBatchRequest) (*apiv1.Answers, error) {
	resp := &apiv1.Answers{}
	for _, r := range req.Requests {
		s.mu.Lock()
		s.arrivals[r.Key]++
		nth := s.arrivals[r.Key]
		s.largest = max(s.largest, len(req.Requests))
		s.mu.Unlock()
		answer := &apiv1.Answer{Error: s.fail(ctx, r.Key, nth)}
		if answer.Error == nil {
			answer.Sandbox = &apiv1.Sandbox{Id: "for-" + r.Key}
		}
		resp.Answers = append(resp.Answers, answer)
	}
	return resp, nil
}

// CreateStream answers in the order of the requests, each as soon as it can.
func (s *scripted) CreateStream(req *apiv1.CreateBatchRequest, stream apiv1.Swarmbox_CreateStreamServer) error {
	s.mu.Lock()
	s.largest = max(s.largest, len(req.Requests))
	s.mu.Unlock()
	if slices.ContainsFunc(req.Requests, func(r *apiv1.CreateRequest) bool { return r.Key == "spoils its call" }) {
		return sandbox.BadRequest("too many values")
	}
	for i := range req.Requests {
		one, _ := s.CreateBatch(stream.Context(), &apiv1.CreateBatchRequest{Requests: req.Requests[i : i+1]})
		_ = stream.Send(&apiv1.SomeAnswers{Indexes: []uint32{uint32(i)}, Answers: one.Answers})
	}
	return nil
}

func (s *scripted) Get(_ context.Context, req *apiv1.SandboxRequest) (*apiv1.Sandbox, error) {
	return &apiv1.Sandbox{Id: req.Id}, nil
}

// GetBatch knows every ID but "gone".
func (s *scripted) GetBatch(_ context.Context, req *apiv1.GetBatchRequest) (*apiv1.Answers, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.largest = max(s.largest, len(req.Ids))
	resp := &apiv1.Answers{Cells: s.cells}
	for _, id := range req.Ids {
		answer := &apiv1.Answer{Sandbox: &apiv1.Sandbox{Id: id}}
		if id == "gone" {
			answer = &apiv1.Answer{Error: sandbox.NotFound("no such sandbox")}
		}
		resp.Answers = append(resp.Answers, answer)
	}
	return resp, nil
}

func (s *scripted) WriteFile(_ context.Context, req *apiv1.WriteFileRequest) (*apiv1.Empty, error) {
	s.files.Store(req.Id+req.File.Path, req.File)
	return &apiv1.Empty{}, nil
}

func (s *scripted) ReadFile(_ context.Context, req *apiv1.ReadFileRequest) (*apiv1.File, error) {
	if file, ok := s.files.Load(req.Id + req.Path); ok {
		return file.(*apiv1.File), nil
	}
	return nil, sandbox.NotFound("no such file")
}

// Exec fails twice before it says anything. After that each call gives one byte, and breaks.
func (s *scripted) Exec(req *apiv1.ExecRequest, stream apiv1.Swarmbox_ExecServer) error {
	s.mu.Lock()
	s.execKeys = append(s.execKeys, req.Key)
	tries := len(s.execKeys)
	s.mu.Unlock()
	if tries <= 2 {
		return sandbox.Unavailable("the worker went away")
	}
	return s.AttachExec(&apiv1.AttachExecRequest{Key: req.Key, Offset: req.Offset}, stream)
}

func (s *scripted) AttachExec(req *apiv1.AttachExecRequest, stream apiv1.Swarmbox_AttachExecServer) error {
	const output = "abc"
	if req.Offset == uint64(len(output)) {
		return stream.Send(&apiv1.ExecEvent{Exit: &apiv1.ExecEvent_Exit{ExitCode: 7}})
	}
	_ = stream.Send(&apiv1.ExecEvent{Stdout: []byte{output[req.Offset]}})
	return sandbox.Unavailable("the worker went away")
}

// ReadFeedStream has seven results, one to a page. It fails before each stream once.
// A stream ends after two pages: badly the first time, and well the second.
func (s *scripted) ReadFeedStream(req *apiv1.ReadFeedRequest, stream apiv1.Swarmbox_ReadFeedStreamServer) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.arrivals[req.Cursor]++
	if s.arrivals[req.Cursor] == 1 {
		return sandbox.Unavailable("not now")
	}
	from, _ := strconv.Atoi(req.Cursor)
	if from == 7 {
		return stream.Send(&apiv1.ReadFeedResponse{Cursor: req.Cursor})
	}
	for at := from; at < min(from+2, 7); at++ {
		_ = stream.Send(&apiv1.ReadFeedResponse{Results: []*apiv1.Result{{Id: fmt.Sprint(at)}}, Cursor: fmt.Sprint(at + 1)})
	}
	if from == 3 {
		return nil
	}
	return sandbox.Unavailable("no longer")
}

func serve(t *testing.T, s *scripted, options ...grpc.ServerOption) (url string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.arrivals = map[string]int{}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := rpc.Network{}.NewPublicServer(append(options, grpc.WaitForHandlers(true))...)
	apiv1.RegisterSwarmboxServer(server, s)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return "http://" + listener.Addr().String()
}

// connect serves s twice, beside a scheduler that is down.
func connect(t *testing.T, s *scripted, config client.Config) *client.Client {
	config.URLs = append([]string{"127.0.0.1:1", serve(t, s), serve(t, s)}, config.URLs...)
	config.SilentAfter = cmp.Or(config.SilentAfter, time.Minute) // a busy machine must not add attempts
	c, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func (s *scripted) seen() map[string]int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.arrivals)
}

func TestHungSchedulerIsLeftWithTheSameKey(t *testing.T) {
	s := &scripted{fail: func(ctx context.Context, _ string, nth int) *apiv1.Error {
		if nth == 1 {
			<-ctx.Done()
			return sandbox.Unavailable("too late")
		}
		return nil
	}}
	req := &apiv1.CreateRequest{Command: []string{"true"}}
	sb, err := connect(t, s, client.Config{AttemptTimeout: time.Second}).Create(t.Context(), req)
	require.NoError(t, err)
	require.Len(t, s.seen(), 1, "every attempt has one key")
	require.GreaterOrEqual(t, s.seen()[sb.Id[len("for-"):]], 2)
	require.Empty(t, req.Key, "the request can be used again for another sandbox")
}

func TestBatchIsSplitAndOnlyRetryableItemsAreSentAgain(t *testing.T) {
	s := &scripted{fail: func(_ context.Context, key string, nth int) *apiv1.Error {
		switch {
		case key == "7":
			return sandbox.Conflict("used")
		case key == "2100" && nth < 3:
			return sandbox.Refused("full")
		}
		return nil
	}}
	requests := make([]*apiv1.CreateRequest, 2500)
	for i := range requests {
		requests[i] = &apiv1.CreateRequest{Key: strconv.Itoa(i)}
	}
	answers := connect(t, s, client.Config{}).CreateBatch(t.Context(), requests)
	seen := s.seen()
	for i, answer := range answers {
		key := strconv.Itoa(i)
		if key == "7" {
			require.ErrorIs(t, answer.Err, client.ErrConflict)
		} else {
			require.NoError(t, answer.Err)
			require.Equal(t, "for-"+key, answer.Sandbox.Id)
		}
		require.Equal(t, max(1, map[string]int{"2100": 3}[key]), seen[key], key)
	}
	require.Equal(t, 1000, s.largest)
}

func TestRefusalIsDefiniteOnlyIfEveryAttemptWasAnswered(t *testing.T) {
	s := &scripted{fail: func(_ context.Context, key string, nth int) *apiv1.Error {
		if key == "unanswered" && nth == 1 {
			return sandbox.Unavailable("timed out")
		}
		return sandbox.Refused("full")
	}}
	c := connect(t, s, client.Config{RetryRefusedFor: 100 * time.Millisecond})
	for range 3 { // find out which scheduler is down
		_, err := c.Get(t.Context(), "any")
		require.NoError(t, err)
	}

	_, err := c.Create(t.Context(), &apiv1.CreateRequest{Key: "answered"})
	require.ErrorIs(t, err, client.ErrRefused)
	require.Greater(t, s.seen()["answered"], 1)

	_, err = c.Create(t.Context(), &apiv1.CreateRequest{Key: "unanswered"})
	require.ErrorIs(t, err, client.ErrUnavailable)
	failure, _ := errors.AsType[*client.Error](err)
	require.Equal(t, "unanswered", failure.Key)
}

func TestEndOfContextIsBothUnknownAndItsOwnError(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	s := &scripted{fail: func(context.Context, string, int) *apiv1.Error {
		cancel()
		return sandbox.Unavailable("not now")
	}}
	_, err := connect(t, s, client.Config{}).Create(ctx, &apiv1.CreateRequest{})
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorIs(t, err, context.Canceled)
}

func TestGetBatchSplitsALongListAndKeepsItsOrder(t *testing.T) {
	s, ids := &scripted{}, []string{"gone"}
	for i := range 15_000 {
		ids = append(ids, strconv.Itoa(i))
	}
	answers, err := connect(t, s, client.Config{}).GetBatch(t.Context(), ids)
	require.NoError(t, err)
	require.Len(t, answers, len(ids))
	require.ErrorIs(t, answers[0].Err, client.ErrNotFound)
	for i, answer := range answers[1:] {
		require.Equal(t, ids[i+1], answer.Sandbox.Id)
	}
	require.Equal(t, 10_000, s.largest)
}

func TestFilesAreWrittenAndReadBack(t *testing.T) {
	c := connect(t, &scripted{}, client.Config{})
	require.NoError(t, c.WriteFile(t.Context(), "a", &apiv1.File{Path: "note", Content: []byte("hi")}))
	file, err := c.ReadFile(t.Context(), "a", "note")
	require.NoError(t, err)
	require.Equal(t, "hi", string(file.Content))
	_, err = c.ReadFile(t.Context(), "b", "note")
	require.ErrorIs(t, err, client.ErrNotFound)
}

func TestExecKeepsOneKeyAndCopiesEachByteOnce(t *testing.T) {
	s := &scripted{}
	var stdout strings.Builder
	exit, err := connect(t, s, client.Config{}).Exec(t.Context(), &apiv1.ExecRequest{Id: "any"}, &stdout, io.Discard)
	require.NoError(t, err)
	require.EqualValues(t, 7, exit.ExitCode)
	require.Equal(t, "abc", stdout.String())
	require.Len(t, slices.Compact(s.execKeys), 1)
	require.NotEmpty(t, s.execKeys[0])
}

func TestFeedResumesFromACursorThroughFailures(t *testing.T) {
	var ids []string
	for page, err := range connect(t, &scripted{}, client.Config{}).Read(t.Context(), client.Feed{Run: "r", Cursor: "1"}) {
		require.NoError(t, err)
		for _, result := range page.Results {
			ids = append(ids, result.Id)
		}
	}
	require.Equal(t, []string{"1", "2", "3", "4", "5", "6"}, ids)
}

func TestBadURLs(t *testing.T) {
	for _, urls := range [][]string{nil, {"localhost"}, {"ftp://localhost:1"}, {"localhost:1", ":2"}} {
		_, err := client.New(client.Config{URLs: urls})
		require.Error(t, err, urls)
	}
}

func TestNoAnswerWaitsForASlowerOne(t *testing.T) {
	heard := make(chan struct{})
	s := &scripted{fail: func(_ context.Context, key string, _ int) *apiv1.Error {
		if key == "slow" {
			<-heard
		}
		return nil
	}}
	var order []string
	requests := []*apiv1.CreateRequest{{Key: "quick"}, {Key: "slow"}}
	connect(t, s, client.Config{}).CreateEach(t.Context(), requests, func(i int, answer client.Answer) {
		order = append(order, answer.Sandbox.GetId())
		if i == 0 {
			close(heard)
		}
	})
	require.Equal(t, []string{"for-quick", "for-slow"}, order)
}

// frozen is a scheduler that holds every call until it is thawed.
func frozen(t *testing.T, s *scripted, thaw <-chan struct{}) (url string) {
	hold := func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
		select {
		case <-thaw:
		case <-ctx.Done():
		}
		return next(ctx, req)
	}
	return serve(t, s, grpc.UnaryInterceptor(hold))
}

func TestASilentSchedulerIsLeftAtOnceAndItsLateAnswerIsSeen(t *testing.T) {
	s, thaw := &scripted{fail: func(context.Context, string, int) *apiv1.Error { return nil }}, make(chan struct{})
	silent := frozen(t, s, thaw)
	config := client.Config{URLs: []string{silent}, AttemptTimeout: time.Hour, SilentAfter: time.Second}
	_, err := connect(t, s, config).Preferring(silent).Get(t.Context(), "any")
	require.NoError(t, err)

	var fromSilent []*apiv1.Answer
	ctx := client.Observing(t.Context(), func(try client.Attempt) {
		if try.URL == silent && !try.Again {
			fromSilent = try.Reply.(*apiv1.SomeAnswers).Answers
		}
	})
	connect(t, s, config).Preferring(silent).CreateEach(ctx, []*apiv1.CreateRequest{{Key: "k"}}, func(_ int, answer client.Answer) {
		assert.NoError(t, answer.Err)
		close(thaw)
	})
	require.Len(t, fromSilent, 1)
	require.Equal(t, "for-k", fromSilent[0].Sandbox.GetId())
}

func TestARefusalIsLeftAloneForAsLongAsItAsks(t *testing.T) {
	const retryAfter = 300 * time.Millisecond
	var refusedAt atomic.Pointer[time.Time]
	s := &scripted{fail: func(context.Context, string, int) *apiv1.Error {
		if at := refusedAt.Swap(new(time.Now())); at != nil {
			assert.GreaterOrEqual(t, time.Since(*at), retryAfter)
			return nil
		}
		return &apiv1.Error{Code: apiv1.Error_refused, Retryable: true, RetryAfterS: retryAfter.Seconds()}
	}}
	c, err := client.New(client.Config{URLs: []string{serve(t, s)}})
	require.NoError(t, err)
	defer c.Close()
	_, err = c.Create(t.Context(), &apiv1.CreateRequest{})
	require.NoError(t, err)
}

// held is a scheduler that answers probes, and holds every create. It counts the probes.
func held(t *testing.T, workersSilent bool, probes *atomic.Int32) (url string) {
	return serve(t, &scripted{}, grpc.UnaryInterceptor(func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, _ grpc.UnaryHandler) (any, error) {
		if _, probe := req.(*apiv1.GetBatchRequest); probe {
			probes.Add(1)
			return &apiv1.Answers{WorkersSilent: workersSilent}, nil
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}))
}

func TestASchedulerIsLeftOnlyIfItsWorkersAreSilentAndOthersAreNot(t *testing.T) {
	for name, given := range map[string]struct{ workersSilent, othersAccept, left bool }{
		"it is cut off":            {workersSilent: true, othersAccept: true, left: true},
		"all the workers stall":    {workersSilent: true},
		"its cell's witnesses lag": {othersAccept: true},
	} {
		t.Run(name, func(t *testing.T) {
			var probes atomic.Int32
			s := &scripted{fail: func(context.Context, string, int) *apiv1.Error { return nil }}
			slow, well := held(t, given.workersSilent, &probes), serve(t, s)
			c, err := client.New(client.Config{URLs: []string{slow, well}, AttemptTimeout: time.Hour, SilentAfter: time.Second})
			require.NoError(t, err)
			defer c.Close()
			require.NoError(t, c.Connect(t.Context()))
			go func() { _, _ = c.Preferring(slow).Create(t.Context(), &apiv1.CreateRequest{Key: "held"}) }()
			for s.seen()["held"] == 0 && (given.left || probes.Load() < 4) {
				if given.othersAccept {
					_, err = c.Preferring(well).Create(t.Context(), &apiv1.CreateRequest{})
					require.NoError(t, err)
				}
				time.Sleep(10 * time.Millisecond)
			}
			require.Equal(t, given.left, s.seen()["held"] > 0)
		})
	}
}

func TestALoneCreateLeavesASchedulerOnlyIfAWorkerRespondsToAnother(t *testing.T) {
	for name, given := range map[string]struct{ workersSilent, workerResponds, left bool }{
		"it is cut off":            {workersSilent: true, workerResponds: true, left: true},
		"all the workers stall":    {workersSilent: true},
		"its cell's witnesses lag": {workerResponds: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &scripted{fail: func(context.Context, string, int) *apiv1.Error { return nil }}
			well := serve(t, s, grpc.UnaryInterceptor(func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
				if probe, _ := req.(*apiv1.GetBatchRequest); probe.GetAskWorker() {
					return &apiv1.Answers{WorkerResponded: given.workerResponds}, nil
				}
				return next(ctx, req)
			}))
			slow := held(t, given.workersSilent, new(atomic.Int32))
			c, err := client.New(client.Config{URLs: []string{slow, well}, AttemptTimeout: time.Hour, SilentAfter: time.Hour})
			require.NoError(t, err)
			defer c.Close()
			wait := 2 * time.Second
			if given.left {
				wait = time.Minute
			}
			ctx, cancel := context.WithTimeout(t.Context(), wait)
			defer cancel()
			_, err = c.Preferring(slow).Create(ctx, &apiv1.CreateRequest{Key: "held"})
			require.Equal(t, given.left, err == nil, err)
		})
	}
}

func TestARequestThatSpoilsItsCallFailsAlone(t *testing.T) {
	const bad = "spoils its call"
	s := &scripted{fail: func(_ context.Context, key string, _ int) *apiv1.Error {
		if key == bad {
			return sandbox.BadRequest("too many values")
		}
		return nil
	}}
	requests := []*apiv1.CreateRequest{{Key: "a"}, {Key: "b"}, {Key: bad}, {Key: "c"}, {Key: "d"}}
	for i, answer := range connect(t, s, client.Config{}).CreateBatch(t.Context(), requests) {
		require.Equal(t, requests[i].Key == bad, answer.Err != nil, answer.Err)
	}
}
