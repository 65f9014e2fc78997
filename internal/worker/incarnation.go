package worker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/worker/lease"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// News is published at once, up to this rate.
	publishesPerS, publishBurst = 4, 4
	joinTimeout                 = 5 * time.Second
	// leaveTimeout bounds each step of a shutdown: shipping what is recorded, and saying goodbye.
	leaveTimeout = time.Second
)

var (
	errFenced  = errors.New("the lease has run out")
	errDrained = errors.New("the worker has drained")
)

// An incarnation is one unbroken lease, and the sandboxes that live under it.
type incarnation struct {
	number    uint32
	ctx       context.Context // ends with it
	lease     *lease.Lease
	enclosure runtime.Enclosure // nil until the first renewal
	boxes     map[uint64]*box
	kills     kills
	unacked   *nodev1.PublishRequest
}

// live runs one incarnation after another, until ctx ends or the worker has drained.
func (w *worker) live(ctx context.Context) error {
	for previous := w.disk.lastIncarnation(); ; {
		joined, err := w.join(ctx, previous)
		if joined == nil {
			return err
		}
		previous = joined.Incarnation
		go w.disk.saveIncarnation(previous) // a slow disk must not cost the lease
		w.cfg.Logger.Info("joined", "incarnation", previous)

		incCtx, end := context.WithCancel(ctx)
		inc := &incarnation{number: previous, ctx: incCtx, lease: lease.New(w.cfg.Name, joined), boxes: map[uint64]*box{}, kills: newKills()}
		err = w.keepLease(inc)
		end()
		if closeErr := w.fence(inc); closeErr != nil {
			return fmt.Errorf("killing the sandboxes: %w", closeErr)
		}
		switch {
		case ctx.Err() != nil || errors.Is(err, errDrained):
			w.leave(inc)
			return nil
		case errors.Is(err, errFenced) || errors.Is(err, runtime.ErrFenced):
			fencesMetric.Inc()
			w.cfg.Logger.Warn("fenced: all sandboxes were killed", "incarnation", inc.number, "cause", err)
		default:
			return err
		}
	}
}

// join returns nothing if ctx ends first.
func (w *worker) join(ctx context.Context, previous uint32) (*nodev1.JoinResponse, error) {
	req := &nodev1.JoinRequest{Worker: w.info, Cell: uint32(w.cfg.Cell), Cells: uint32(len(w.cfg.Ledgers)), Nonce: rand.Uint64(), Previous: previous}
	for {
		tryCtx, cancel := context.WithTimeout(ctx, joinTimeout)
		joined, err := ledgerclient.Call(tryCtx, w.ledger, nodev1.LedgerClient.Join, req)
		cancel()
		switch {
		case err == nil || ctx.Err() != nil:
			return joined, nil
		case !apiv1.ErrorOf(err).Retryable:
			return nil, fmt.Errorf("joining cell %d: %w", w.cfg.Cell, apiv1.ErrorOf(err))
		}
		w.cfg.Logger.Warn("waiting for the ledger", "error", err)
	}
}

// keepLease publishes until the incarnation is over, and returns why.
func (w *worker) keepLease(inc *incarnation) error {
	pace := rate.NewLimiter(publishesPerS, publishBurst)
	heartbeat := time.NewTimer(0)
	defer heartbeat.Stop()
	for {
		select {
		case <-inc.ctx.Done():
			return inc.ctx.Err()
		case <-heartbeat.C:
		case <-w.news:
			if err := pace.Wait(inc.ctx); err != nil {
				return err
			}
		}
		heartbeat.Reset(timing.PublishEvery)
		req := w.nextPublish(inc)
		resp, err := w.publish(inc.ctx, inc)
		if err != nil {
			return err
		}
		if !resp.Renewed {
			heartbeat.Reset(0) // now there is a fresh acknowledgement to echo
		} else if err := w.renew(inc); err != nil {
			return err
		}
		if req.Draining && w.drained(inc) {
			return errDrained
		}
	}
}

func (w *worker) nextPublish(inc *incarnation) *nodev1.PublishRequest {
	stalled := w.spool.Stalled() // first, or it could end after the news was taken without the late exits
	w.mu.Lock()
	if w.newsTimer != nil {
		w.newsTimer.Stop()
	}
	w.newsTimer, w.newsFrom = nil, time.Now().Add(w.linger())
	select {
	case <-w.news: // this publish carries it
	default:
	}
	req := inc.lease.Next(time.Now())
	req.Free, req.Draining, req.KillingRuns = w.freeSoon(inc).Proto(), w.draining, inc.kills.runs()
	stalled = stalled || inc.kills.dyingFor(stuckKill) > 0
	req.Wanted = w.wanted.recent(time.Now())
	if inc.lease.Waiting() {
		w.tell()
	}
	usedSlotsMetric.Set(float64(w.used.Slots))
	w.mu.Unlock()

	spoolBytesMetric.Set(float64(w.spool.Bytes()))
	req.Stalled = w.pauses.justWoke(time.Now()) || stalled
	w.keeper.Report(req)
	inc.unacked = req
	return req
}

// publish sends the unacknowledged publish for as long as the lease lasts, and acts on the answer.
func (w *worker) publish(ctx context.Context, inc *incarnation) (*nodev1.PublishResponse, error) {
	deadline := inc.lease.Deadline() // only this goroutine moves it
	if deadline.IsZero() {
		deadline = time.Now().Add(timing.Lease)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	resp, err := ledgerclient.Call(ctx, w.ledger, nodev1.LedgerClient.Publish, inc.unacked)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errFenced, err)
	}
	inc.unacked = nil

	killTime := w.runtime.KillTime()
	w.mu.Lock()
	inc.lease.Allow(killTime)
	goesOn := inc.lease.Acknowledged(resp, time.Now())
	w.mu.Unlock()
	if !goesOn {
		return nil, errFenced
	}
	w.cancelRuns(inc, resp.CancelledRuns)
	w.keeper.Hear(resp.Panel)
	w.lingerMs.Store(resp.LingerMs)
	if len(resp.Collectors) > 0 {
		w.collectors.Store(&resp.Collectors)
	}
	return resp, nil
}

// renew passes the lease's deadline to the kernel.
func (w *worker) renew(inc *incarnation) error {
	if inc.enclosure != nil {
		return inc.enclosure.Extend(inc.lease.Deadline())
	}
	enclosure, err := w.runtime.Enclose(inc.lease.Deadline())
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	inc.enclosure, w.current = enclosure, inc
	w.tell() // it has room now
	return nil
}

// fence returns once none of the incarnation's sandboxes is alive.
func (w *worker) fence(inc *incarnation) error {
	w.mu.Lock()
	w.current = nil
	w.mu.Unlock()
	if inc.enclosure == nil {
		return nil
	}
	return inc.enclosure.Close()
}

func (w *worker) drained(inc *incarnation) bool {
	w.mu.Lock()
	empty := w.used.Slots == 0 && !inc.lease.Waiting()
	w.mu.Unlock()
	return empty && w.spool.Bytes() == 0 && !w.keeper.Needed()
}

// leave ends the incarnation at once, as a courtesy. If it fails, the ledger's verdict does the same.
func (w *worker) leave(inc *incarnation) {
	for began := time.Now(); w.spool.Bytes() > 0 && time.Since(began) < leaveTimeout; {
		time.Sleep(10 * time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(context.Background(), leaveTimeout)
	defer cancel()
	if inc.unacked != nil {
		if _, err := w.publish(ctx, inc); err != nil {
			return
		}
	}
	w.nextPublish(inc).Leaving = true
	_, _ = w.publish(ctx, inc) // the answer is that the incarnation has ended
}
