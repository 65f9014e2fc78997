package scheduler

import (
	"cmp"
	"context"
	"crypto/rand"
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
	// leastCancelWindow is the least time that a cancellation is given to be logged.
	leastCancelWindow = 2 * time.Second
)

// KillRun goes on in the other cells if one fails. ledger/state/cancel.go says why it is safe.
func (s *Scheduler) KillRun(ctx context.Context, req *apiv1.KillRunRequest) (*apiv1.KillRunResponse, error) {
	if err := sandbox.CheckRun(req.Run); err != nil {
		return nil, err
	}
	if err := sandbox.CheckKey(req.Key); err != nil {
		return nil, err
	}
	if req.Key != "" && req.BeganUs <= 0 {
		return nil, sandbox.BadRequest("a kill that has a key needs began_us too, the time of the call in microseconds since 1970, or a late copy could kill later sandboxes")
	}
	if err := s.checkCaller(ctx); err != nil {
		return nil, err
	}
	settled := attemptsSettledAt(req, time.Now())
	req.Key = cmp.Or(req.Key, rand.Text()) // so that to repeat it is no second call
	resp, err := withAllCells(ctx, s.checkCellsLater, s.killRun, req)
	if err == nil && resp.Missing != nil && !ctxtime.Sleep(ctx, time.Until(settled)) {
		return nil, sandbox.Unavailable("an earlier attempt of this kill may yet take effect in a cell that was left out")
	}
	return resp, err
}

// attemptsSettledAt returns when no earlier attempt of a call, or of those that it abandons, can kill anything more. A cell that is
// left out cannot be told to refuse them, so the call waits until they have expired. See journal/dated-kills.md.
func attemptsSettledAt(req *apiv1.KillRunRequest, now time.Time) time.Time {
	if (req.Key == "" || req.FirstAttempt) && len(req.AbandonedKeys) == 0 {
		return now
	}
	return settledAfter(req.BeganUs, now)
}

func settledAfter(beganUs int64, now time.Time) time.Time {
	return time.UnixMicro(min(cmp.Or(beganUs, now.UnixMicro()), now.UnixMicro())).Add(timing.KillSettledAfter)
}

// beginCancel returns the moment from which a ledger counts a cancellation's window. It moves that back, so that the window closes
// when the attempt expires. An expired attempt can then only wait for one that is in the log.
func beginCancel(beganUs int64, found *nodev1.FoundKills, now time.Time) (*nodev1.Moment, error) {
	left := time.UnixMicro(beganUs).Add(timing.KillGoodFor).Sub(now)
	if beganUs == 0 || left >= timing.CancelWindow {
		return found.Now, nil
	}
	if logged := found.Cells != nil; !logged && left < leastCancelWindow {
		err := sandbox.Conflict("this kill began too long ago to take effect; if it is still wanted, send it again with began_us set to scheduler_time_us")
		err.SchedulerTimeUs = new(now.UnixMicro())
		return nil, err
	}
	early := timing.CancelWindow - max(left, -time.Second)
	return &nodev1.Moment{ClockMs: found.Now.GetClockMs() - early.Milliseconds(), Cancels: found.Now.GetCancels()}, nil
}

func (s *Scheduler) killRun(ctx context.Context, req *apiv1.KillRunRequest) (*apiv1.KillRunResponse, error) {
	resume, err := callOnRun(req.Run, req.Key, req.AbandonedKeys, false)
	if err != nil {
		return nil, err
	}
	resume.Nonce, resume.Kill = sandbox.Nonce(req.Run, cmp.Or(req.Key, rand.Text())), true
	toKeep, order := s.killsToKeep(req.Run, resume.Nonce), ledgerclient.NewPauseOrder(time.Now())
	var earlier []*nodev1.FoundKills
	if len(toKeep) > 1 {
		finding, cancel := context.WithTimeout(ctx, placement.SilentAfter)
		earlier, _ = s.findKills(finding, toKeep[:1]) // the other cells do not wait for one that is silent
		cancel()
	}
	leftOut, forCells := map[uint32]bool{}, uint32(len(toKeep))
	for _, found := range earlier {
		order.Hear(found.Date)
		for _, k := range found.Kills {
			leftOut[k.Cell] = true
		}
		if found.Cells != nil {
			forCells = min(forCells, *found.Cells)
		}
	}
	if forCells == 0 {
		return nil, sandbox.Conflict("a later call has named this one as abandoned")
	}
	// A cell that has been sent the cancellation is left out only once that has expired, since it might otherwise take effect late.
	expiresAt := settledAfter(req.BeganUs, time.Now())
	failures := make([]error, len(toKeep))
	missing, err := s.inCells(len(toKeep), req.Partial, func(cell uint32) error {
		if leftOut[cell] {
			return sandbox.Unavailable("another attempt of this call has left cell %d out, and its caller may be using the run anew; kill it with a new key", cell)
		}
		found, err := dateIn(ctx, s, cell, req.Partial, nodev1.LedgerClient.FindKills, &nodev1.KeptKills{Kills: toKeep[:1]})
		if err != nil {
			return err
		}
		order := order
		if len(earlier) == 0 {
			order.Hear(found.Date)
		}
		order.HearOfRepair(found.Date)
		if err := order.CheckNotOvertaken(req.BeganUs, time.Now()); err != nil {
			return err
		}
		if cell >= forCells { // it was added after the call began, and may only have copied the run's pause
			failures[cell] = sendInOrder(ctx, s.ledgers()[cell], order, resume, found.Date)
			return nil
		}
		began, err := beginCancel(req.BeganUs, found, time.Now())
		if err != nil {
			return err
		}
		cancel := &nodev1.CancelRunRequest{Run: req.Run, Nonce: resume.Nonce, Began: began, Resume: order.Place(resume, found.Date)}
		telling, giveUp := context.WithCancelCause(ctx)
		defer giveUp(nil)
		if req.Partial {
			go s.giveUpOnceAbsent(telling, giveUp, cell, expiresAt)
		}
		if _, err = tellWorkers(telling, s.ledgers()[cell], nodev1.LedgerClient.CancelRun, cancel); err != nil && ctx.Err() == nil && telling.Err() != nil {
			return context.Cause(telling)
		}
		failures[cell] = err
		return nil
	})
	if err = cmp.Or(err, cmp.Or(failures...)); err == nil && missing != nil {
		err = s.keepKill(ctx, toKeep[:forCells], missing.Cells)
	}
	return &apiv1.KillRunResponse{Missing: missing}, err
}

// giveUpOnceAbsent ends a partial call's wait for a cell that has been silent for as long as dateIn allows, but not before some time.
func (s *Scheduler) giveUpOnceAbsent(ctx context.Context, giveUp context.CancelCauseFunc, cell uint32, notBefore time.Time) {
	for wait := time.Until(notBefore); ctxtime.Sleep(ctx, wait); wait = rewatchWait {
		if s.unheardFor(cell) > datingTimeout {
			giveUp(errAbsent(cell))
		}
	}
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
