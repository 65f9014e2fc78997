package scheduler

import (
	"context"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// storingTakes is how long a read of logs waits for the result of a sandbox that has just ended, whatever its wait_s.
	storingTakes    = time.Second
	maxStatsWindowS = 10
)

// ReadLogs implements the API. A live sandbox's worker has its output, and after that its result does.
func (s *Scheduler) ReadLogs(ctx context.Context, req *apiv1.ReadLogsRequest) (*apiv1.Logs, error) {
	if !(req.WaitS >= 0 && req.WaitS <= maxWaitS) {
		return nil, sandbox.BadRequest("wait_s must be between 0 and %d", maxWaitS)
	}
	wait, began := sandbox.Seconds(req.WaitS), time.Now()
	logs, err := ask(ctx, s, wait+callTimeout, nodev1.WorkerClient.ReadLogs, req)
	code := apiv1.ErrorOf(err).GetCode()
	if code != apiv1.Error_conflict && code != apiv1.Error_lost { // a lost sandbox's result may have come late
		return logs, err
	}
	result, resultErr := s.GetResult(ctx, &apiv1.WaitRequest{Id: req.Id, WaitS: max(wait-time.Since(began), storingTakes).Seconds()})
	switch {
	case resultErr == nil:
		return logsOfResult(result, req)
	case apiv1.ErrorOf(resultErr).Code != apiv1.Error_not_found:
		return nil, resultErr
	case code == apiv1.Error_lost:
		return nil, err
	}
	return s.logsWithNoResult(ctx, req)
}

func logsOfResult(result *apiv1.Result, req *apiv1.ReadLogsRequest) (*apiv1.Logs, error) {
	at := slices.IndexFunc(result.Services, func(s *apiv1.ServiceStatus) bool { return s.Name == req.Service })
	switch {
	case req.Service == "" || at == 0:
		return sandbox.LastLogs(result, req), nil
	case at < 0:
		return nil, sandbox.BadRequest("the sandbox had no service %.64q", req.Service)
	}
	return sandbox.LastLogs(result.Services[at], req), nil
}

// logsWithNoResult answers for a sandbox that has ended. A caller that waits goes on waiting while the store is down.
func (s *Scheduler) logsWithNoResult(ctx context.Context, req *apiv1.ReadLogsRequest) (*apiv1.Logs, error) {
	status := s.ownStatuses(ctx, []string{req.Id})[0]
	switch lost := lossIn(status, req.Id); {
	case lost != nil:
		return nil, lost
	case status.Error != nil:
		return nil, status.Error
	case status.Sandbox.ResultLost:
		return nil, sandbox.Lost("the worker of sandbox %s went away with no result stored", req.Id)
	case req.WaitS > 0:
		return &apiv1.Logs{}, nil
	}
	return nil, sandbox.Unavailable("sandbox %s has ended, and its result is not stored yet", req.Id)
}

// GetStats implements the API.
func (s *Scheduler) GetStats(ctx context.Context, req *apiv1.GetStatsRequest) (*apiv1.Stats, error) {
	if !(req.WindowS >= 0 && req.WindowS <= maxStatsWindowS) {
		return nil, sandbox.BadRequest("window_s must be between 0 and %d", maxStatsWindowS)
	}
	return ask(ctx, s, sandbox.Seconds(req.WindowS)+callTimeout, nodev1.WorkerClient.GetStats, req)
}
