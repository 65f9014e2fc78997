package ledger

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// A cancellation's name goes to every worker, in the answer that renews its lease. A replica takes
	// only as many as add this much to those answers. That is a thousand runs a second in a full cell.
	noticeBytesPerS, noticeBurstBytes = 32 << 20, 8 << 20
	// maxNoticeWait leaves a cancellation time to be logged before it is void.
	maxNoticeWait = 4 * time.Second
	// killChecksPerS bounds the passes over the workers, however many calls wait.
	killChecksPerS = 5
)

// cancels holds the calls that wait for their runs to be killed.
type cancels struct {
	notices *rate.Limiter
	changed chan struct{}

	mu      sync.Mutex
	waiting map[*waitingCancel]struct{}
}

type waitingCancel struct {
	run    string
	number uint64
	done   chan struct{}
}

func newCancels() cancels {
	return cancels{
		notices: rate.NewLimiter(noticeBytesPerS, noticeBurstBytes),
		changed: make(chan struct{}, 1), waiting: map[*waitingCancel]struct{}{},
	}
}

func (l *ledger) CancelRun(ctx context.Context, req *nodev1.CancelRunRequest) (*apiv1.Empty, error) {
	number, err := l.logCancel(ctx, req)
	if err != nil {
		return nil, err
	}
	if number == 0 {
		return nil, sandbox.Conflict("the request was held up on its way to the ledger of cell %d", l.cfg.Cell)
	}
	return &apiv1.Empty{}, l.cancels.await(ctx, l.env, &waitingCancel{req.Run, number, make(chan struct{})})
}

// logCancel returns the cancellation's number. A repeat of one that is in the log writes nothing.
func (l *ledger) logCancel(ctx context.Context, req *nodev1.CancelRunRequest) (uint64, error) {
	var workers int
	numberOf := func(s *state.State) uint64 {
		workers = s.Workers()
		return s.CancelNumber(req)
	}
	number, err := inTurn(ctx, l, numberOf)
	if number != 0 || err != nil {
		return number, err
	}
	waiting, cancel := context.WithTimeout(ctx, maxNoticeWait)
	defer cancel()
	if l.cancels.notices.WaitN(waiting, min(workers*len(req.Run), noticeBurstBytes)) != nil {
		return 0, errBusy
	}
	return write(ctx, l, &ledgerv1.Command{CancelRun: req}, numberOf)
}

func (c *cancels) await(ctx context.Context, e env.Env, w *waitingCancel) error {
	c.mu.Lock()
	c.waiting[w] = struct{}{}
	c.mu.Unlock()
	c.stateChanged()
	_, err := env.Receive(ctx, e, w.done)
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.waiting, w)
	return err
}

func (c *cancels) stateChanged() { env.Wake(c.changed) }

func (c *cancels) anyWaiting() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.waiting) > 0
}

func (c *cancels) release(progress state.KillProgress) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for w := range c.waiting {
		if progress.CarriedOut(w.run, w.number) {
			close(w.done)
			delete(c.waiting, w)
		}
	}
}

// watchKills looks at the state once for all the calls that wait.
func (l *ledger) watchKills(ctx context.Context) {
	const burst = 4 // so that a lone cancellation is answered at once
	checks := rate.NewLimiter(killChecksPerS, burst)
	for {
		if _, err := env.Receive(ctx, l.env, l.cancels.changed); err != nil {
			return
		}
		if !l.cancels.anyWaiting() {
			continue
		}
		now := l.env.Now()
		l.env.Sleep(ctx, checks.ReserveN(now, 1).DelayFrom(now))
		_, _ = inTurn(ctx, l, func(s *state.State) any { // it fails only when ctx ends
			l.cancels.release(s.KillProgress())
			return nil
		})
	}
}
