package scheduler

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// statusBytes is about the most that one sandbox's status takes, with a few labels, on its way to a client.
	statusBytes = 4 << 10
	// A file is held as it arrived, decoded, and encoded again.
	fileCopies = 3
	// readPatience is how long a read waits for one replica before it also asks another.
	readPatience = 200 * time.Millisecond
	verdictPoll  = 500 * time.Millisecond

	defaultWaitS, maxWaitS = 30, 60
	fileTimeout            = 2 * time.Minute
	// lossPoll is how often a long call on a worker looks whether its sandbox has been lost.
	lossPoll = time.Second
)

func (s *Scheduler) parseID(text string) (sandbox.ID, error) {
	id, err := sandbox.ParseID(text)
	if err == nil {
		err = s.checkCellOf(id)
	}
	return id, err
}

// statuses reads from the ledgers, and never from the view: only they keep reads from going
// backwards between one scheduler and another. The labels are left to decodeLabels.
func (s *Scheduler) statuses(ctx context.Context, texts []string, patience time.Duration) []*nodev1.Status {
	statuses, ids, cells := make([]*nodev1.Status, len(texts)), make([]*nodev1.ID, len(texts)), make([]int, len(texts))
	for i, text := range texts {
		id, err := s.parseID(text)
		ids[i], cells[i] = id.Proto(), int(id.Cell)
		if err != nil {
			statuses[i], cells[i] = &nodev1.Status{Error: apiv1.ErrorOf(err)}, -1
		}
	}
	s.byCell(cells, func(cell uint32, indexes []int) {
		req := &nodev1.StatusRequest{}
		for _, i := range indexes {
			req.Ids = append(req.Ids, ids[i])
		}
		resp, err := s.cellStatuses(ctx, cell, req, patience)
		if err != nil {
			resp = &nodev1.StatusResponse{Statuses: slices.Repeat([]*nodev1.Status{{Error: apiv1.ErrorOf(err)}}, len(indexes))}
		}
		s.askWorkersOfUnknown(ctx, req.Ids, resp.Statuses)
		for j, i := range indexes {
			statuses[i] = resp.Statuses[j]
		}
	})
	return statuses
}

// cellStatuses waits for a verdict that is near, since an answer is better than an error.
func (s *Scheduler) cellStatuses(ctx context.Context, cell uint32, req *nodev1.StatusRequest, patience time.Duration) (*nodev1.StatusResponse, error) {
	ask := func() (*nodev1.StatusResponse, error) { return s.ledgers()[cell].Statuses(ctx, req, patience) }
	resp, err := ask()
	if !resp.GetVerdictNear() {
		return resp, err
	}
	// Only the first answer says whether to wait: a replica that caught up later thinks it far off.
	unavailable := func(status *nodev1.Status) bool { return status.Error.GetRetryable() }
	for began := time.Now(); slices.ContainsFunc(resp.GetStatuses(), unavailable) && time.Since(began) < timing.VerdictWait && ctxtime.Sleep(ctx, verdictPoll); {
		later, laterErr := ask()
		if laterErr != nil && ctx.Err() != nil { // the wait is over, which is no fault of the ledger's
			break
		}
		resp, err = later, laterErr
	}
	return resp, err
}

func (s *Scheduler) Get(ctx context.Context, req *apiv1.SandboxRequest) (*apiv1.Sandbox, error) {
	status := s.ownStatuses(ctx, []string{req.Id})[0]
	return labelled(ctx, status)
}

func (s *Scheduler) GetBatch(ctx context.Context, req *apiv1.GetBatchRequest) (*apiv1.Answers, error) {
	if _, err := budget.Take(ctx, len(req.Ids)*statusBytes); err != nil {
		return nil, err
	}
	answers := &apiv1.Answers{Cells: uint32(s.directory.FirstCells()), WorkersSilent: len(req.Ids) == 0 && s.placer.silence.lasts(time.Now())}
	if len(req.Ids) == 0 {
		answers.Missing, answers.Schedulers = s.absentCells(), s.clientAddresses()
	}
	if node := s.cfg.Network.Node; req.WithTagSecret && node != nil {
		if s.doubtsToken(ctx) {
			return nil, errTenantsUnknown()
		}
		answers.TagSecret = node.TagSecret
	}
	answers.WorkerResponded = req.AskWorker && s.workerResponds(ctx)
	statuses := s.ownStatuses(ctx, req.Ids)
	if err := decodeLabels(ctx, statuses...); err != nil {
		return nil, err
	}
	for _, status := range statuses {
		answers.Answers = append(answers.Answers, &apiv1.Answer{Sandbox: status.Sandbox, Error: status.Error})
	}
	return answers, nil
}

func (s *Scheduler) Wait(ctx context.Context, req *apiv1.WaitRequest) (*apiv1.Sandbox, error) {
	status := s.poll(ctx, req.Id, cmp.Or(req.WaitS, defaultWaitS), func(now *nodev1.Status) bool { return now.Sandbox.State >= apiv1.State_exited })
	return labelled(ctx, status)
}

func (s *Scheduler) GetResult(ctx context.Context, req *apiv1.WaitRequest) (*apiv1.Result, error) {
	status := s.poll(ctx, req.Id, req.WaitS, func(now *nodev1.Status) bool {
		return now.Result != nil || now.Sandbox.ResultStored || now.Sandbox.State == apiv1.State_lost
	})
	switch {
	case status.Error != nil:
		return nil, status.Error
	case status.Result != nil:
	case status.Sandbox.ResultStored:
		return nil, sandbox.Expired("the result of sandbox %s has passed its retention", req.Id)
	default:
		return nil, sandbox.NotFound("sandbox %s is %s, and has no stored result", req.Id, status.Sandbox.State)
	}
	id, _ := sandbox.ParseID(req.Id) // it has a status
	ctx, cancel := progress.Watch(ctx, env.Env{}, callTimeout)
	defer cancel()
	result, err := s.feed.Result(ctx, id.Cell, status.Result)
	if err == nil && status.Sandbox.ResultLost {
		s.feed.NoteSound(ctx, id.Cell, result)
	}
	return result, err
}

// owner returns the worker of a live sandbox of the caller's. The view usually knows it, from the ID alone.
func (s *Scheduler) owner(ctx context.Context, text string) (none rpc.Target, err error) {
	if err := s.checkCaller(ctx); err != nil {
		return none, err
	}
	id, err := s.parseID(text)
	if err == nil {
		err = s.checkTenant(ctx, id)
	}
	if err != nil {
		return none, err
	}
	if name, address := s.view.Owner(id); address != "" {
		return rpc.Target{Address: address, Cell: id.Cell, Worker: name}, nil
	}
	status := s.statuses(ctx, []string{text}, readPatience)[0]
	if err := lossIn(status, text); err != nil {
		return none, err
	}
	if status.Error != nil {
		return none, status.Error
	}
	if status.Address == "" {
		return none, sandbox.Conflict("sandbox %s has ended: it is %s", text, status.Sandbox.State)
	}
	return rpc.Target{Address: status.Address, Cell: id.Cell, Worker: status.Sandbox.Worker}, nil
}

// lossIn returns the error for a call inside a sandbox that is lost or unknown, or nil. An unknown one may have been
// forgotten in a repair, and not_found would read as a missing file, command or port.
func lossIn(status *nodev1.Status, id string) error {
	switch {
	case status.Sandbox.GetEviction() != nil:
		return sandbox.Lost("sandbox %s was lost: %v", id, sandbox.Evicted(status.Sandbox.Eviction.ShortOf))
	case status.Sandbox.GetNotice() != nil:
		return sandbox.Lost("sandbox %s was lost: %s", id, status.Sandbox.Notice.Describe())
	case status.Sandbox.GetState() == apiv1.State_lost:
		return sandbox.Lost("sandbox %s was lost", id)
	case status.Error.GetCode() == apiv1.Error_not_found:
		return sandbox.Lost("the cluster does not know sandbox %s: it was lost in a repair, or is another cluster's", id)
	}
	return nil
}

// untilLost returns a context that also ends when a sandbox reads lost. Nothing else would end a call
// on a worker that is paused or cut off, until its connection gave up, as much as a minute later.
func (s *Scheduler) untilLost(ctx context.Context, text string) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	id, _ := sandbox.ParseID(text) // it has an owner
	go func() {
		for ctxtime.Sleep(ctx, lossPoll) {
			if _, address := s.view.Owner(id); address != "" {
				continue
			}
			if err := lossIn(s.statuses(ctx, []string{text}, readPatience)[0], text); err != nil {
				cancel(err)
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// workerError prefers untilLost's reason to the error that it caused.
func workerError(ctx context.Context, err error) error {
	if lost, ok := errors.AsType[*apiv1.Error](context.Cause(ctx)); ok {
		return lost
	}
	return apiv1.ErrorOf(err)
}

// ask makes a call on a live sandbox's worker.
func ask[Req interface{ GetId() string }, Resp any](ctx context.Context, s *Scheduler, timeout time.Duration,
	method func(nodev1.WorkerClient, context.Context, Req, ...grpc.CallOption) (Resp, error), req Req,
) (resp Resp, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	owner, err := s.owner(ctx, req.GetId())
	if err != nil {
		return resp, err
	}
	ctx, stop := s.untilLost(ctx, req.GetId())
	defer stop()
	resp, err = method(nodev1.NewWorkerClient(s.peers.Conn(owner)), ctx, req)
	if err != nil {
		return resp, workerError(ctx, err)
	}
	return resp, nil
}

// relay makes a streaming call on a live sandbox's worker, and passes on what comes.
func relay[Req interface{ GetId() string }, Event any](ctx context.Context, s *Scheduler,
	method func(nodev1.WorkerClient, context.Context, Req, ...grpc.CallOption) (grpc.ServerStreamingClient[Event], error),
	req Req, emit func(*Event) error,
) error {
	owner, err := s.owner(ctx, req.GetId())
	if err != nil {
		return err
	}
	ctx, stop := s.untilLost(ctx, req.GetId())
	defer stop()
	in, err := method(nodev1.NewWorkerClient(s.execPeers.Conn(owner)), ctx, req)
	for err == nil {
		var event *Event
		event, err = in.Recv()
		if err == nil {
			err = emit(event)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return workerError(ctx, err)
}

func (s *Scheduler) Inspect(ctx context.Context, req *apiv1.SandboxRequest) (*apiv1.Details, error) {
	return ask(ctx, s, callTimeout, nodev1.WorkerClient.Inspect, req)
}

func (s *Scheduler) SetTimeout(ctx context.Context, req *apiv1.SetTimeoutRequest) (*apiv1.Details, error) {
	if err := sandbox.CheckSetTimeout(req); err != nil {
		return nil, err
	}
	return ask(ctx, s, callTimeout, nodev1.WorkerClient.SetTimeout, req)
}

func (s *Scheduler) SetCpuRequest(ctx context.Context, req *apiv1.SetCpuRequestRequest) (*apiv1.Details, error) {
	return ask(ctx, s, callTimeout, nodev1.WorkerClient.SetCpuRequest, req)
}

func (s *Scheduler) Kill(ctx context.Context, req *apiv1.SandboxRequest) (*apiv1.Sandbox, error) {
	_, killErr := ask(ctx, s, callTimeout/2, nodev1.WorkerClient.Kill, req)
	if code := apiv1.ErrorOf(killErr).GetCode(); code == apiv1.Error_conflict || code == apiv1.Error_lost {
		killErr = nil // it has ended already
	}
	sb, err := s.Get(ctx, req)
	if err == nil && killErr != nil && sb.State < apiv1.State_exited {
		return nil, killErr
	}
	return sb, err
}
