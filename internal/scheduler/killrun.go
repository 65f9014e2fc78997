package scheduler

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/placement"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// datingTimeout outlasts a ledger's harmless outage.
	datingTimeout = timing.HarmlessCut + callTimeout
	// A cancellation waits for every worker's next publish.
	cancelPatience = 2 * time.Second
)

// KillRun goes on in the other cells if one fails. ledger/state/cancel.go says why it is safe.
func (s *Scheduler) KillRun(ctx context.Context, req *apiv1.KillRunRequest) (*apiv1.KillRunResponse, error) {
	if err := sandbox.CheckRun(req.Run); err != nil {
		return nil, err
	}
	if err := sandbox.CheckKey(req.Key); err != nil {
		return nil, err
	}
	if err := s.checkCaller(ctx); err != nil {
		return nil, err
	}
	return withAllCells(ctx, s.checkCellsLater(ctx), s.killRun, req)
}

func (s *Scheduler) killRun(ctx context.Context, req *apiv1.KillRunRequest) (*apiv1.KillRunResponse, error) {
	nonce := sandbox.Nonce(req.Run, cmp.Or(req.Key, rand.Text()))
	toKeep, earlier := s.killsToKeep(req.Run, nonce), &nodev1.FoundKills{}
	if req.Partial && req.Key != "" && len(toKeep) > 1 {
		finding, cancel := context.WithTimeout(ctx, placement.SilentAfter)
		earlier, _ = s.findKills(finding, toKeep[:1]) // a partial kill goes on without those that are silent
		cancel()
	}
	// A cell is left out only if it was sent no cancellation, which might otherwise take effect late.
	failures := make([]error, len(toKeep))
	missing, err := s.inCells(len(toKeep), req.Partial, func(cell uint32) error {
		if slices.ContainsFunc(earlier.Kills, func(k *nodev1.KeptKill) bool { return k.Cell == cell }) {
			return sandbox.Unavailable("another attempt of this call has left cell %d out, and its caller may be using the run anew; kill it with a new key", cell)
		}
		began, err := dateIn(ctx, s, cell, req.Partial, nodev1.LedgerClient.Now, &apiv1.Empty{})
		if err == nil {
			_, failures[cell] = tellWorkers(ctx, s.ledgers()[cell], nodev1.LedgerClient.CancelRun, &nodev1.CancelRunRequest{Run: req.Run, Nonce: nonce, Began: began})
		}
		return err
	})
	if err = cmp.Or(err, cmp.Or(failures...)); err == nil && missing != nil {
		err = s.keepKill(ctx, toKeep, earlier.Cancelled, missing.Cells)
	}
	return &apiv1.KillRunResponse{Missing: missing}, err
}

// dateIn makes the read that comes before a call on a whole run.
func dateIn[Req, Date any](ctx context.Context, s *Scheduler, cell uint32, partial bool, method ledgerclient.Method[Req, *Date], req Req) (*Date, error) {
	// A ledger whose disks hang would give a date, and then hold the cancellation.
	for partial && s.isAbsent(cell) {
		if s.unheardFor(cell) > datingTimeout || !ctxtime.Sleep(ctx, rewatchWait) {
			return nil, errAbsent(cell)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, datingTimeout)
	defer cancel()
	return ledgerclient.Call(ctx, s.ledgers()[cell], method, req)
}

// tellWorkers makes a call on a whole run, which waits for all of a cell's workers.
func tellWorkers[Req, Resp any](ctx context.Context, cell *ledgerclient.Cell, method ledgerclient.Method[Req, *Resp], req Req) (*Resp, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.CancelTimeout)
	defer cancel()
	resp, err := ledgerclient.Hedge(ctx, cell, cancelPatience, method, req)
	if late := apiv1.ErrorOf(err); late.GetCode() == apiv1.Error_conflict {
		return nil, sandbox.Unavailable("%s; try again", late.Message)
	}
	return resp, err
}
