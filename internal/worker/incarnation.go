package worker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/process/goruntime"
	"github.com/swarmbox/swarmbox/internal/succession"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/topology"
	"github.com/swarmbox/swarmbox/internal/worker/lease"
	"github.com/swarmbox/swarmbox/internal/worker/renewal"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/snapshots"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// News is published at once, up to this rate.
	publishesPerS, publishBurst = 4, 4
	joinTimeout                 = timing.FenceWithin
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
	life      uint64          // of the cell that it joined
	ctx       context.Context // ends with it
	lease     *lease.Lease
	enclosure runtime.Enclosure // nil until the first renewal
	boxes     map[uint64]*box
	lost      map[uint64]bool          // the sandboxes that its host has lost
	notices   map[uint64]*apiv1.Notice // of those that were given up for one
	kills     kills
	pauses    runPauses
	snapshots *snapshots.Table
	caller    *renewal.Caller
	steadyMs  int64 // the latest time that an acknowledgement gave
}

// live runs one incarnation after another. It returns nil when ctx ends, and errDrained once the worker has drained.
func (w *worker) live(ctx context.Context) error {
	defer w.hearPanel(nil)
	for previous, mayLive := w.disk.lastIncarnation(); ; {
		joined, err := w.join(ctx, previous, mayLive)
		if joined == nil {
			return err
		}
		if err := w.clusterMap.Hear(joined.Map); err != nil {
			return err
		}
		if err := w.disk.saveCellID(joined.CellId); err != nil {
			return fmt.Errorf("saving the cell ID: %w", err)
		}
		w.cfg.Generation.Reach(succession.Joined)
		previous, mayLive = joined.Incarnation, false
		w.disk.keepReceipt(joined.Receipt)
		go w.disk.saveIncarnation(previous) // a slow disk must not cost the lease
		w.hearPanel(joined.Panel)
		w.spool.Joined(joined.Incarnation)
		w.server.Life.Store(joined.Panel.GetLife())
		w.cfg.Logger.Info("joined", "incarnation", previous)

		incCtx, end := context.WithCancel(ctx)
		inc := &incarnation{number: previous, ctx: incCtx, lease: lease.New(w.cfg.Name, joined), boxes: map[uint64]*box{}, lost: map[uint64]bool{}, kills: newKills(w.runtime.Host())}
		inc.life, inc.caller = joined.Panel.GetLife(), renewal.New(incCtx, w.cfg.Network.Env(), w.ledger)
		inc.snapshots = w.newSnapshots(incCtx, joined)
		go w.reportLosses(inc)
		err = w.keepLease(inc)
		publishes := inc.lease.Describe(time.Now())
		end()
		if closeErr := w.fence(inc); closeErr != nil {
			return fmt.Errorf("killing the sandboxes: %w", closeErr)
		}
		switch {
		case errors.Is(err, errDrained):
			w.leave(inc, !w.spool.HasRefused())
			return err
		case ctx.Err() != nil:
			w.leave(inc, false)
			return nil
		case errors.Is(err, errFenced) || errors.Is(err, runtime.ErrFenced):
			fencesMetric.Inc()
			w.cfg.Logger.Warn("fenced: all sandboxes were killed", "incarnation", inc.number, "cause", err, "publishes", publishes)
		default:
			return err
		}
	}
}

// join returns nothing if ctx ends first.
func (w *worker) join(ctx context.Context, previous uint32, mayLive bool) (*nodev1.JoinResponse, error) {
	req := &nodev1.JoinRequest{Worker: w.info, Nonce: rand.Uint64(), Previous: previous, PreviousMayLive: mayLive, CellId: w.disk.cellID, Receipt: w.disk.receipt()}
	req.Secret, req.Suspects, req.NewDirectory = w.secret, w.disk.suspects.list(), w.disk.cellID == ""
	req.PreviousExits = w.disk.exits.latest.Load()
	w.keeper.Introduce(req)
	for began := time.Now(); ; {
		tryCtx, cancel := context.WithTimeout(ctx, joinTimeout)
		joined, err := renewal.Join(tryCtx, w.cfg.Network.Env(), w.ledger, req, began)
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

// An answer is the ledger's to one publish.
type answer struct {
	req  *nodev1.PublishRequest
	resp *nodev1.PublishResponse
	err  error
}

// keepLease publishes until the incarnation is over, and returns why. Only this goroutine moves the
// lease's deadlines, so it reads them without the lock.
func (w *worker) keepLease(inc *incarnation) error {
	pace := rate.NewLimiter(publishesPerS, publishBurst)
	answers, extensions := make(chan answer), make(chan time.Time)
	heartbeat, expiry := time.NewTimer(0), time.NewTimer(timing.Lease)
	defer heartbeat.Stop()
	defer expiry.Stop()
	for {
		heartbeat.Reset(time.Until(inc.lease.Due()))
		if deadline := inc.lease.Deadline(); !deadline.IsZero() {
			expiry.Reset(time.Until(deadline))
		}
		news := w.news
		if inc.lease.Unanswered() {
			news = nil
		}
		select {
		case <-inc.ctx.Done():
			return inc.ctx.Err()
		case <-expiry.C:
			return fmt.Errorf("%w: no answer from the ledger at %v", errFenced, w.ledger.Addresses())
		case a := <-answers:
			if err := w.hear(inc, a); err != nil {
				return err
			}
			continue
		case askedAt := <-extensions:
			if err := w.extend(inc, askedAt); err != nil {
				return err
			}
			continue
		case <-heartbeat.C:
		case <-news:
			if err := pace.Wait(inc.ctx); err != nil {
				return err
			}
		}
		if err := w.spool.Failed(); err != nil { // with its lease, it would keep every reader waiting for those results
			return fmt.Errorf("its disk has failed. Keep %s, whose results are shipped if it can be read again: %w", w.cfg.Dir, err)
		}
		patience := renewal.Patience(inc.lease, time.Now())
		inc.caller.Guard(inc.lease, time.Now(), func(askedAt time.Time) { deliver(inc, extensions, askedAt) })
		if req := w.nextPublish(inc, inc.lease.NextOrBare); req.Bulk {
			go w.publishBulk(inc, req, answers)
		} else {
			goruntime.Go(func() { w.publish(inc, req, patience, answers) })
		}
	}
}

// nextPublish completes what next, which is a method of the lease, begins.
func (w *worker) nextPublish(inc *incarnation, next func(time.Time) *nodev1.PublishRequest) *nodev1.PublishRequest {
	// This comes first, or the stall could end after the news was taken without the late exits.
	shortOfCPU, stalled := w.runtime.ExitWait() > timing.PublishEvery, w.spool.Stalled()
	w.mu.Lock()
	if w.newsTimer != nil {
		w.newsTimer.Stop()
	}
	w.newsTimer, w.newsFrom = nil, time.Now().Add(w.linger())
	select {
	case <-w.news: // this publish carries it
	default:
	}
	req := next(time.Now())
	w.heedSupervisor()
	req.Draining = w.draining
	w.resumeWaiting(inc) // nothing tells it when a neighbour frees CPU
	req.Pauses = inc.pauses.progress()
	if !req.Bare {
		req.KillingRuns = inc.kills.runs()
	}
	stalled = stalled || inc.kills.stuck()
	req.EarlierNews = w.hasEarlierNews(inc)
	w.desk.Report(w.conditions(), req)
	if uses := w.desk.Uses(time.Now()); w.hasTenants() {
		req.Uses = uses
		w.spool.SendAhead()
	}
	if inc.lease.Waiting() {
		w.tell()
	}
	usedSlotsMetric.Set(float64(w.desk.Used().Slots))
	w.mu.Unlock()

	showShortage(req.ShortOf)
	spoolBytesMetric.Set(float64(w.spool.Bytes()))
	req.SpoolAgeS = uint32(w.spool.Age() / time.Second)
	req.StartsLate = shortOfCPU || w.pauses.JustWoke()
	req.Stalled = req.StartsLate || stalled
	w.keeper.Report(req)
	req.DiskFailing = req.DiskFailing || !w.spool.Healthy() // an idle witness would not notice
	req.Receipt = w.disk.receipt()
	inc.caller.Stamp(req)
	return req
}

func (w *worker) publish(inc *incarnation, req *nodev1.PublishRequest, patience time.Duration, answers chan<- answer) {
	if resp, err := inc.caller.Publish(req, patience); resp != nil || err != nil {
		deliver(inc, answers, answer{req, resp, err})
	}
}

// deliver hands something to keepLease, unless that is over.
func deliver[T any](inc *incarnation, to chan<- T, news T) {
	select {
	case to <- news:
	case <-inc.ctx.Done():
	}
}

// publishBulk uses connections of its own, so that no renewal waits behind it. A worker that can only renew its lease
// must not keep it for ever, since nobody would hear of its sandboxes, nor could their runs be killed.
func (w *worker) publishBulk(inc *incarnation, req *nodev1.PublishRequest, answers chan<- answer) {
	ctx, cancel := context.WithTimeout(inc.ctx, timing.BulkTimeout)
	defer cancel()
	resp, err := ledgerclient.Insist(ctx, w.bulkLedger, ledgerclient.Patience, nodev1.LedgerClient.Publish, req)
	deliver(inc, answers, answer{req, resp, err})
}

// extend acts on an extension, and returns an error if the incarnation is over.
func (w *worker) extend(inc *incarnation, askedAt time.Time) error {
	before := inc.lease.Deadline()
	w.mu.Lock()
	inc.lease.Extended(askedAt, time.Now())
	w.mu.Unlock()
	if !inc.lease.Deadline().After(before) {
		return nil
	}
	extensionsMetric.Inc()
	return w.renew(inc)
}

// hear acts on an answer, and returns an error if the incarnation is over.
func (w *worker) hear(inc *incarnation, a answer) error {
	if a.err != nil {
		return fmt.Errorf("%w: %w", errFenced, a.err)
	}
	if err := topology.CheckLevel(a.resp.FeatureLevel); err != nil {
		return err
	}
	before := inc.lease.Deadline()
	w.mu.Lock()
	inc.steadyMs = max(inc.steadyMs, a.resp.SteadyMs)
	goesOn := inc.lease.Acknowledged(a.resp, time.Now())
	w.disk.exits.keep(inc.number, inc.lease.Exits())
	w.mu.Unlock()
	if !goesOn {
		return errFenced
	}
	w.disk.keepReceipt(a.resp.Receipt)
	w.disk.suspects.keep(a.resp.Suspects)
	w.cancelRuns(inc, a.resp.CancelledRuns)
	w.hearPauses(inc, a.resp.PausedRuns)
	w.ledger.Follow(a.resp.Leader)
	w.bulkLedger.Follow(a.resp.Leader)
	if a.resp.MoreCancels && !inc.lease.BulkOnItsWay() {
		w.tell()
	}
	w.hearPanel(a.resp.Panel)
	w.hearMapVersion(a.resp.MapVersion)
	w.hearRemovals(inc, w.clusterMap.Map())
	w.lingerMs.Store(a.resp.LingerMs)
	inc.snapshots.SetDefaultKeep(time.Duration(a.resp.ResultRetentionMs) * time.Millisecond)
	if len(a.resp.Collectors) > 0 {
		w.collectors.Store(&a.resp.Collectors)
	}
	if inc.lease.Deadline().After(before) {
		if err := w.renew(inc); err != nil {
			return err
		}
		if left := time.Until(before); !before.IsZero() && left < timing.Lease-timing.QuietAfter {
			w.cfg.Logger.Warn("the lease was renewed late", "left", left.Round(time.Millisecond))
		}
	}
	if a.req.Draining && w.drained(inc) {
		return errDrained
	}
	return nil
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
	defer w.templates.Clear()
	defer inc.snapshots.Wait()
	return inc.enclosure.Close()
}

// leave ends the incarnation at once, as a courtesy. If it fails, the ledger's verdict does the same.
func (w *worker) leave(inc *incarnation, drained bool) {
	for began := time.Now(); w.spool.Bytes() > 0 && time.Since(began) < leaveTimeout; {
		time.Sleep(10 * time.Millisecond)
	}
	timeout := leaveTimeout
	if drained { // nothing else tells the ledger that its disk is not needed
		timeout = timing.Lease
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	req := w.nextPublish(inc, inc.lease.Next)
	req.Leaving, req.Draining = true, drained
	_, _ = ledgerclient.Call(ctx, w.ledger, nodev1.LedgerClient.Publish, req) // the answer is that the incarnation has ended
}
