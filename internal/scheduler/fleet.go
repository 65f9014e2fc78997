package scheduler

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/placement"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// workerBytes is about what one worker's description takes, on its way to a client.
const workerBytes = 1 << 10

func (s *Scheduler) GetFleet(ctx context.Context, req *apiv1.GetFleetRequest) (*apiv1.Fleet, error) {
	fleet, cells := &apiv1.Fleet{}, len(s.ledgers())
	homes := s.directory.Homes()
	ranges := topology.RangeCounts(homes)
	for number := range uint32(cells) {
		panel := s.claimant.Panel(number)
		cell, workers := s.view.Describe(time.Now(), number, !req.CellsOnly, panel.GetSeats())
		if _, err := budget.Take(ctx, len(workers)*workerBytes); err != nil {
			return nil, err
		}
		cell.Ledgers, cell.Witnesses, cell.Epoch, cell.FastPath = s.directory.Members(int(number)), panel.SeatNames(), panel.GetEpoch(), panel.GetFast() && cell.Reachable
		cell.KeyShare = float64(ranges[number]) / float64(len(homes.Homes))
		cell.Retiring = int(number) < len(homes.Cells) && homes.Cells[number].Draining
		cell.Drained = cell.Drained && cell.Retiring && cell.KeyShare == 0
		if why, ok := s.watchErrors.Load(number); ok && !cell.Reachable {
			cell.WhyUnreachable = why.(string)
		}
		fleet.Cells, fleet.Workers = append(fleet.Cells, cell), append(fleet.Workers, workers...)
	}
	return fleet, nil
}

func (s *Scheduler) Drain(ctx context.Context, req *apiv1.DrainRequest) (*apiv1.Empty, error) {
	if err := s.checkCaller(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	worker, err := s.findWorker(ctx, req.Worker)
	if err != nil {
		return nil, err
	}
	target := rpc.Target{Address: worker.Address, Cell: worker.Cell, Worker: worker.Name}
	if _, err := nodev1.NewWorkerClient(s.peers.Conn(target)).Drain(ctx, req); err != nil {
		return nil, apiv1.ErrorOf(err)
	}
	return &apiv1.Empty{}, nil
}

func (s *Scheduler) findWorker(ctx context.Context, name string) (*apiv1.Fleet_Worker, error) {
	for complete := false; ; complete = true {
		fleet, err := s.GetFleet(ctx, &apiv1.GetFleetRequest{})
		if err != nil {
			return nil, err
		}
		for _, worker := range slices.Backward(fleet.Workers) { // a worker's latest incarnation comes last
			if worker.Name == name {
				return worker, nil
			}
		}
		if complete {
			return nil, sandbox.NotFound("there is no worker %.128q", name)
		}
		if !s.awaitEveryWorker(ctx) {
			return nil, sandbox.Unavailable("this scheduler knows no such worker, but has not heard from every cell lately")
		}
	}
}

// awaitEveryWorker waits until the view has every worker that joined before now, and reports whether it has. A view is
// always a little behind, so this comes before any final answer that there is no such worker.
func (s *Scheduler) awaitEveryWorker(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, placement.SilentAfter)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(s.checkCells(ctx))
	for cell, ledger := range s.ledgers() {
		group.Go(func() error {
			joins, err := ledgerclient.Hedge(ctx, ledger, ledgerclient.Patience, nodev1.LedgerClient.Status, &nodev1.StatusRequest{})
			for err == nil && !s.view.HasSeen(uint32(cell), joins) {
				ctxtime.Sleep(ctx, rewatchWait)
				err = ctx.Err()
			}
			return err
		})
	}
	return group.Wait() == nil
}

func (s *Scheduler) AcceptKeyLoss(ctx context.Context, req *apiv1.AcceptKeyLossRequest) (*apiv1.Empty, error) {
	if cells := len(s.ledgers()); int(req.Cell) >= cells {
		return nil, sandbox.BadRequest("there is no cell %d: the cluster has %d cells", req.Cell, cells)
	}
	if err := s.checkCaller(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return ledgerclient.Call(ctx, s.ledgers()[req.Cell], nodev1.LedgerClient.AcceptKeyLoss, req)
}
