package scheduler

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	askFencedWithin = time.Second
	maxFencedAtOnce = 64
)

// askWorkersOfUnknown replaces a ledger's retryable errors where a worker knows better. A ledger that has no quorum, or whose
// disks hang, can log no verdict.
func (s *Scheduler) askWorkersOfUnknown(ctx context.Context, ids []*nodev1.ID, statuses []*nodev1.Status) {
	var unknown []*nodev1.ID
	for i, id := range ids {
		if statuses[i].Error.GetRetryable() {
			unknown = append(unknown, id)
		}
	}
	if len(unknown) == 0 {
		return
	}
	lost := s.askWorkers(ctx, unknown, askFencedWithin, nodev1.WorkerClient.Fenced)
	for _, status := range lost {
		status.Sandbox.State = apiv1.State_lost
	}
	for i, id := range ids {
		statuses[i] = cmp.Or(lost[sandbox.IDOf(id).String()], statuses[i])
	}
}

// findWorkers groups IDs by their workers. For a cell that has had no quorum since this scheduler started, it asks any replica.
func (s *Scheduler) findWorkers(ctx context.Context, ids []*nodev1.ID, within time.Duration) map[rpc.Target][]*nodev1.ID {
	byWorker, unheard := map[rpc.Target][]*nodev1.ID{}, make([]int, len(ids))
	workers := make([]rpc.Target, len(ids))
	for i, id := range ids {
		workers[i].Worker, workers[i].Address = s.view.Owner(sandbox.IDOf(id))
		workers[i].Cell, unheard[i] = id.Cell, -1
		if workers[i].Address == "" && s.view.LastHeard(id.Cell).Life == 0 {
			unheard[i] = int(id.Cell)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	s.byCell(unheard, func(cell uint32, indexes []int) {
		req := &nodev1.StatusRequest{}
		for _, i := range indexes {
			req.Ids = append(req.Ids, ids[i])
		}
		found, _ := ledgerclient.Hedge(ctx, s.ledgers()[cell], readPatience, nodev1.LedgerClient.FindWorkers, req) // or they stay unknown
		for j, i := range indexes[:min(len(indexes), len(found.GetStatuses()))] {
			workers[i].Worker, workers[i].Address = found.Statuses[j].Sandbox.GetWorker(), found.Statuses[j].Address
		}
	})
	for i, worker := range workers {
		if worker.Address != "" {
			byWorker[worker] = append(byWorker[worker], ids[i])
		}
	}
	return byWorker
}

// askWorkers returns, by ID, the runs and labels of the sandboxes for which their workers answer a question.
func (s *Scheduler) askWorkers(ctx context.Context, ids []*nodev1.ID, within time.Duration,
	question func(nodev1.WorkerClient, context.Context, *nodev1.StatusRequest, ...grpc.CallOption) (*nodev1.StatusResponse, error),
) map[string]*nodev1.Status {
	byWorker := s.findWorkers(ctx, ids, within)
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(maxFencedAtOnce)
	var mu sync.Mutex
	told := map[string]*nodev1.Status{}
	for worker, own := range byWorker {
		if ctx.Err() != nil {
			break
		}
		calls.Go(func() error {
			resp, _ := question(nodev1.NewWorkerClient(s.peers.Conn(worker)), ctx, &nodev1.StatusRequest{Ids: own})
			if resp.GetMapVersion() > s.Map().GetVersion() && s.doubtsToken(ctx) { // some ledger has gone on, and may have revoked it
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			for i, status := range resp.GetStatuses() {
				if i < len(own) && status.Sandbox != nil { // a worker speaks only for its own
					id := sandbox.IDOf(own[i]).String()
					told[id] = &nodev1.Status{Sandbox: &apiv1.Sandbox{
						Id: id, Worker: worker.Worker, Run: status.Sandbox.Run, Labels: status.Sandbox.Labels,
					}}
				}
			}
			return nil
		})
	}
	_ = calls.Wait() // a worker that fails leaves its sandboxes unknown
	return told
}
