package worker

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/worker/spool"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// DefaultDrainTimeout outlasts every sandbox that has the default timeout.
	DefaultDrainTimeout = sandbox.DefaultTimeout + 5*time.Minute

	checkDrainEvery, logDrainEvery = 250 * time.Millisecond, 30 * time.Second
)

func (w *worker) Drain(_ context.Context, req *apiv1.DrainRequest) (*apiv1.Empty, error) {
	if err := sandbox.CheckNotOvertaken(req.GetBeganUs(), processBegan.UnixMicro(), time.Now()); err != nil {
		return nil, err
	}
	if req.Worker != w.cfg.Name {
		return nil, sandbox.Unavailable("worker %s now has the address of worker %s", w.cfg.Name, req.Worker)
	}
	if !(req.WithinS >= 0 && req.WithinS <= sandbox.MaxTimeout.Seconds()) {
		return nil, sandbox.BadRequest("within_s must be from 0 to %v", sandbox.MaxTimeout.Seconds())
	}
	if req.WithinS > 0 {
		w.mu.Lock()
		w.takeNotice(time.Now().Add(sandbox.Seconds(req.WithinS)))
		w.mu.Unlock()
	}
	w.beginDrain()
	return &apiv1.Empty{}, nil
}

func (w *worker) beginDrain() {
	w.cfg.Logger.Info("draining")
	w.mu.Lock()
	defer w.mu.Unlock()
	w.draining = true
	w.tell()
}

// drained reports whether the worker has handed over all that it can.
func (w *worker) drained(inc *incarnation) bool {
	inc.snapshots.Hurry()
	return w.handedOver(inc) && (w.drainIsOverdue.Load() || !w.execs.Awaited())
}

// handedOver leaves out the output of sandboxes that have ended, which is only ever kept for a time.
func (w *worker) handedOver(inc *incarnation) bool {
	w.mu.Lock()
	empty := w.desk.Used().Slots == 0 && len(inc.boxes) == 0 && inc.lease.AllTaken() && !w.hasEarlierNews(inc)
	w.mu.Unlock()
	return empty && !inc.enclosure.Connected() && w.spool.Bytes() == 0 && inc.snapshots.Pending() == 0 && !w.keeper.Needed()
}

// liveUntilDrained is live, cut short if a drain that Config.Terminated began cannot finish.
func (w *worker) liveUntilDrained(ctx context.Context) error {
	living, end := context.WithCancelCause(ctx)
	defer end(nil)
	go func() { end(w.drainWhenTerminated(living)) }()
	err := w.live(living)
	switch {
	case errors.Is(err, errDrained) && w.spool.HasRefused():
		return fmt.Errorf("drained, but the ledger has refused some results. Keep %s, which has their only copy",
			filepath.Join(w.cfg.Dir, "spool"+spool.RefusedSuffix))
	case errors.Is(err, errDrained):
		w.cfg.Logger.Info("drained")
		return nil
	case err != nil || ctx.Err() != nil:
		return err
	}
	return fmt.Errorf("stopped before it had drained: %w. Keep %s, which may hold results and keys", context.Cause(living), w.cfg.Dir)
}

// drainWhenTerminated begins a drain once Config.Terminated is closed. It returns why the worker
// should give that drain up, or nil when ctx ends.
func (w *worker) drainWhenTerminated(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-w.cfg.Terminated:
	}
	w.beginDrain()
	began, progress := time.Now(), rate.Sometimes{Interval: logDrainEvery}
	for range ctxtime.Ticks(ctx, checkDrainEvery) {
		w.mu.Lock()
		inc, live := w.current, w.desk.Used().Slots
		w.mu.Unlock()
		switch {
		case inc == nil: // so it has no sandbox to wait for, and its ledger may never come back
			return errors.New("it has no lease")
		case time.Since(began) < w.cfg.DrainTimeout:
		case time.Since(began) < w.cfg.DrainTimeout+timing.StatusLag && w.handedOver(inc):
			w.drainIsOverdue.Store(true) // it leaves with its next publish
		default:
			return fmt.Errorf("--drain-timeout of %v has passed, and %d live sandboxes are lost", w.cfg.DrainTimeout, live)
		}
		progress.Do(func() {
			w.cfg.Logger.Info("waiting to exit", "sandboxes", live, "spool_bytes", w.spool.Bytes(), "needed_as_witness", w.keeper.Needed())
		})
	}
	return nil
}

// ready returns why the worker accepts no sandbox at present, or nil. A full worker is ready.
func (w *worker) ready() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if reason := w.desk.ClosedBecause(w.conditions()); reason != "" {
		return errors.New(reason)
	}
	return nil
}

var processBegan = time.Now()
