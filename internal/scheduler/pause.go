package scheduler

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"strconv"
	"sync"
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
	call := &nodev1.SetPausedRequest{Id: req.Id, Paused: paused, Nonce: nonce, Abandoned: abandoned, CallsBefore: details.PauseCalls}
	sb, err := ask(ctx, s, timing.FreezeWithin+callTimeout, nodev1.WorkerClient.SetPaused, call)
	if err == nil {
		s.awaitStatus(ctx, sb)
	}
	return sb, err
}

// awaitStatus lets a caller read what it has just done, unless the ledger is slow.
func (s *Scheduler) awaitStatus(ctx context.Context, sb *apiv1.Sandbox) {
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	for began := time.Now(); ctxtime.Sleep(ctx, max(minPoll/2, time.Since(began)/4)); {
		status := s.statuses(ctx, []string{sb.Id}, readPatience)[0].Sandbox
		if status.GetState() > apiv1.State_running || status.GetPaused() == sb.Paused {
			return
		}
	}
}

// setRunPaused changes no cell unless all have answered, or the caller can do without some. ledger/state/pause.go says why it is safe.
func (s *Scheduler) setRunPaused(ctx context.Context, req *apiv1.PauseRunRequest, paused bool) (*apiv1.PauseRunResponse, error) {
	if err := sandbox.CheckRun(req.Run); err != nil {
		return nil, err
	}
	nonce, abandoned, err := pauseNonces(req.Key, req.AbandonedKeys, paused)
	if err != nil {
		return nil, err
	}
	call := &nodev1.SetRunPausedRequest{Run: req.Run, Paused: paused, Nonce: nonce, Abandoned: abandoned}
	stillHadAll := s.checkCellsLater(ctx)
	hadAll := s.checkCells(ctx)
	calls, missing, err := s.datePause(ctx, call, req.Partial)
	if err == nil {
		err = hadAll()
	}
	if err != nil {
		return nil, err
	}
	if err := s.checkCaller(ctx); err != nil {
		return nil, err
	}
	_, err = s.inEachCell(false, func(cell uint32) error {
		if calls[cell] == nil {
			return nil
		}
		return setRunPausedIn(ctx, s.ledgers()[cell], calls[cell])
	})
	if err == nil {
		err = stillHadAll()
	}
	return &apiv1.PauseRunResponse{Missing: missing}, err
}

// datePause gives a call its order, and returns a copy of it for each cell that has answered.
func (s *Scheduler) datePause(ctx context.Context, call *nodev1.SetRunPausedRequest, partial bool) (map[uint32]*nodev1.SetRunPausedRequest, *apiv1.Missing, error) {
	var mu sync.Mutex
	calls := map[uint32]*nodev1.SetRunPausedRequest{}
	// The clock orders a call after those that only a missing cell has had.
	taken, next := uint64(0), uint64(time.Now().UnixMicro())
	missing, err := s.inEachCell(partial, func(cell uint32) error {
		date, err := dateIn(ctx, s, cell, partial, nodev1.LedgerClient.DatePause, call)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		calls[cell] = call.CloneVT()
		calls[cell].BeganMs, taken, next = date.ClockMs, max(taken, date.Order), max(next, date.LatestOrder+1)
		return nil
	})
	for _, call := range calls {
		call.Order = cmp.Or(taken, next)
	}
	return calls, missing, err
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
