package scheduler

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"strconv"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// statusWait is how long the answer to a pause or a resume waits for the sandbox's status to agree with it.
const statusWait = timing.PublishEvery

func (s *Scheduler) Pause(ctx context.Context, req *apiv1.PauseRequest) (*apiv1.Sandbox, error) {
	return s.setPaused(ctx, req, true)
}

func (s *Scheduler) Resume(ctx context.Context, req *apiv1.PauseRequest) (*apiv1.Sandbox, error) {
	return s.setPaused(ctx, req, false)
}

func (s *Scheduler) PauseRun(ctx context.Context, req *apiv1.PauseRunRequest) (*apiv1.PauseRunResponse, error) {
	return s.setRunPaused(ctx, req, true)
}

func (s *Scheduler) ResumeRun(ctx context.Context, req *apiv1.PauseRunRequest) (*apiv1.PauseRunResponse, error) {
	return s.setRunPaused(ctx, req, false)
}

// pauseNonces lets a pause and its resume share a key. So an abandoned key stands for two calls.
func pauseNonces(key string, abandonedKeys []string, paused bool) (nonce uint64, abandoned []uint64, err error) {
	nonceOf := func(key string, paused bool) uint64 {
		err = cmp.Or(err, sandbox.CheckKey(key))
		return sandbox.Nonce(strconv.FormatBool(paused), key)
	}
	if len(abandonedKeys) > sandbox.MaxAbandonedKeys || slices.Contains(abandonedKeys, key) {
		return 0, nil, sandbox.BadRequest("abandoned_keys may have up to %d keys, and not the call's own", sandbox.MaxAbandonedKeys)
	}
	nonce = nonceOf(cmp.Or(key, rand.Text()), paused)
	for _, key := range abandonedKeys {
		abandoned = append(abandoned, nonceOf(key, true), nonceOf(key, false))
	}
	return nonce, abandoned, err
}

func (s *Scheduler) setPaused(ctx context.Context, req *apiv1.PauseRequest, paused bool) (*apiv1.Sandbox, error) {
	nonce, abandoned, err := pauseNonces(req.Key, req.AbandonedKeys, paused)
	if err != nil {
		return nil, err
	}
	details, err := s.Inspect(ctx, &apiv1.SandboxRequest{Id: req.Id})
	if err != nil {
		return nil, err
	}
	call := &nodev1.SetPausedRequest{Id: req.Id, Paused: paused, Nonce: nonce, Abandoned: abandoned, CallsBefore: details.PauseCalls, BeganUs: req.BeganUs}
	sb, err := ask(ctx, s, timing.FreezeWithin+callTimeout, nodev1.WorkerClient.SetPaused, call)
	if err != nil {
		return nil, err
	}
	state := s.awaitStatus(ctx, sb)
	if state == apiv1.State_unknown {
		state = s.statuses(ctx, []string{sb.Id}, readPatience)[0].Sandbox.GetState()
	}
	if state == apiv1.State_unknown {
		return nil, sandbox.Unavailable("the call has taken effect, but the ledger of %s did not give its state; retry with the same key", sb.Id)
	}
	sb.State = min(sb.State, state) // no later read may give an earlier state
	return sb, nil
}

// awaitStatus lets a caller read what it has just done, unless the ledger is slow. It returns the state that the ledger has, if it answers.
func (s *Scheduler) awaitStatus(ctx context.Context, sb *apiv1.Sandbox) (state apiv1.State) {
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	for began := time.Now(); ctxtime.Sleep(ctx, max(minPoll/2, time.Since(began)/4)); {
		status := s.statuses(ctx, []string{sb.Id}, readPatience)[0].Sandbox
		state = max(state, status.GetState())
		if state > apiv1.State_running || status.GetState() >= sb.State && status.GetPaused() == sb.Paused {
			break
		}
	}
	return state
}

func (s *Scheduler) setRunPaused(ctx context.Context, req *apiv1.PauseRunRequest, paused bool) (*apiv1.PauseRunResponse, error) {
	if err := sandbox.CheckRun(req.Run); err != nil {
		return nil, err
	}
	call, err := callOnRun(req.Run, req.Key, req.AbandonedKeys, paused)
	if err != nil {
		return nil, err
	}
	attempt := func(ctx context.Context, req *apiv1.PauseRunRequest) (*apiv1.PauseRunResponse, error) {
		return s.setRunPausedInCells(ctx, req, call)
	}
	return withAllCells(ctx, s.checkCellsLater, attempt, req)
}

// setRunPausedInCells changes no cell unless all have answered, or the caller can do without some. ledger/state/pause.go says why it is safe.
func (s *Scheduler) setRunPausedInCells(ctx context.Context, req *apiv1.PauseRunRequest, call *nodev1.SetRunPausedRequest) (*apiv1.PauseRunResponse, error) {
	hadAll := s.checkCells(ctx)
	order, dates := ledgerclient.NewPauseOrder(time.Now()), make([]*nodev1.PauseDate, len(s.ledgers()))
	missing, err := s.inCells(len(dates), req.Partial, func(cell uint32) (err error) {
		dates[cell], err = dateIn(ctx, s, cell, req.Partial, nodev1.LedgerClient.DatePause, call)
		return err
	})
	if err == nil {
		err = hadAll()
	}
	if err != nil {
		return nil, err
	}
	if err := s.checkCaller(ctx); err != nil {
		return nil, err
	}
	for _, date := range dates {
		order.Hear(date)
	}
	if err := order.CheckNotOvertaken(req.BeganUs, time.Now()); err != nil {
		return nil, err
	}
	_, err = s.inCells(len(dates), false, func(cell uint32) error {
		if dates[cell] == nil {
			return nil
		}
		return sendInOrder(ctx, s.ledgers()[cell], order, call, dates[cell])
	})
	return &apiv1.PauseRunResponse{Missing: missing}, err
}

// callOnRun returns a call that has yet to be dated. Each abandoned key may be that of a kill too.
func callOnRun(run, key string, abandonedKeys []string, paused bool) (*nodev1.SetRunPausedRequest, error) {
	nonce, abandoned, err := pauseNonces(key, abandonedKeys, paused)
	if err != nil {
		return nil, err
	}
	call := &nodev1.SetRunPausedRequest{Run: run, Paused: paused, Nonce: nonce, Abandoned: abandoned}
	for _, key := range abandonedKeys {
		call.AbandonedKills = append(call.AbandonedKills, sandbox.Nonce(run, key))
	}
	return call, nil
}

// sendInOrder does nothing for a call that has been replaced. A cell that has had neither would take it for the latest.
func sendInOrder(ctx context.Context, cell *ledgerclient.Cell, order ledgerclient.PauseOrder, call *nodev1.SetRunPausedRequest, date *nodev1.PauseDate) error {
	if order.Replaced() {
		return nil
	}
	return setRunPausedIn(ctx, cell, order.Place(call, date))
}

func setRunPausedIn(ctx context.Context, cell *ledgerclient.Cell, call *nodev1.SetRunPausedRequest) error {
	outcome, err := tellWorkers(ctx, cell, nodev1.LedgerClient.SetRunPaused, call)
	switch {
	case !outcome.GetHeldUp():
		return err
	case call.Paused:
		return sandbox.Unavailable("some sandboxes run on, since they could not be paused yet; the rest of the run is paused")
	}
	return sandbox.NoCPUToResume("some sandboxes are still paused, and will resume as their workers get the CPU for them")
}
