package worker

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/backoff"
	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/snapshots"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A worker that has had notice drains. Before its machine goes, it halts each sandbox that has an image, stores a snapshot of it, and only
// then reports it lost. So a loss names only a snapshot that will outlive the machine. See journal/notice.md.

const (
	// Sandboxes are saved in the second half of a notice, or in its last leastSavingTime if that is longer.
	leastSavingTime = 2 * time.Minute
	// What is running gets one part in graceFraction of that time to end by itself.
	graceFraction = 3
	// reportingTime is left at the end, for the losses to reach the ledger.
	reportingTime    = 2 * time.Second
	checkNoticeEvery = 50 * time.Millisecond
)

// A notice has the times at which a worker acts on one.
type notice struct {
	ends                     time.Time
	saveFrom, haltBy, giveUp time.Time
}

func newNotice(now, ends time.Time) notice {
	left := max(ends.Sub(now), 0)
	saving := max(left/2, min(left, leastSavingTime))
	from := ends.Add(-saving)
	return notice{ends: ends, saveFrom: from, haltBy: from.Add(saving / graceFraction), giveUp: ends.Add(-min(reportingTime, left/4))}
}

// takeNotice is called with mu held. Of two notices the one that ends first holds.
func (w *worker) takeNotice(ends time.Time) {
	if w.notice != nil && !ends.Before(w.notice.ends) {
		return
	}
	w.cfg.Logger.Info("its machine will be taken away", "within", time.Until(ends).Round(time.Millisecond))
	if w.notice == nil {
		close(w.noticeCame)
	}
	w.notice, w.draining = new(newNotice(time.Now(), ends)), true
	w.tell()
}

// serveNotice acts on a notice once there is one, until ctx ends.
func (w *worker) serveNotice(ctx context.Context) {
	select {
	case <-ctx.Done():
		return
	case <-w.noticeCame:
	}
	for ok := true; ok; ok = ctxtime.Sleep(ctx, checkNoticeEvery) {
		w.mu.Lock()
		n, inc, now := *w.notice, w.current, time.Now()
		isOver := now.After(n.giveUp)
		if inc != nil && !now.Before(n.saveFrom) {
			for _, b := range inc.boxes {
				w.tendUnderNotice(inc, b, now.After(n.haltBy), isOver)
			}
		}
		w.mu.Unlock()
		if isOver && !w.drainIsOverdue.Swap(true) {
			w.tell()
		}
	}
}

// tendUnderNotice is called with mu held.
func (w *worker) tendUnderNotice(inc *incarnation, b *box, mustHalt, isOver bool) {
	process, ok := b.process.(runtime.Haltable)
	switch {
	case !ok || b.stage != running || b.notice != nil:
	case isOver && b.snapshots == nil:
		inc.loseToNotice(b, process, apiv1.Notice_no_image)
	case isOver:
		inc.loseToNotice(b, process, cmp.Or(b.saving, apiv1.Notice_no_time))
	case b.snapshots != nil && b.saving == 0 && (mustHalt || b.isWaiting()):
		b.saving = apiv1.Notice_no_time
		go w.save(inc, b, process)
	}
}

// isWaiting is true of a sandbox that is paused, or is between commands. It is called with mu held.
func (b *box) isWaiting() bool {
	hasHadAny, isRunningAny := b.history.Activity()
	return b.isPaused() || (b.isIdle || hasHadAny) && !isRunningAny
}

// save gives a sandbox up once its snapshot is stored, or never can be. One that cannot even be halted runs for as long as it can.
func (w *worker) save(inc *incarnation, b *box, process runtime.Haltable) {
	name, outcome := sandbox.NoticeSnapshotName(b.id), apiv1.Notice_saved
	err := insist(inc.ctx, func() error { return process.Halt(inc.ctx) })
	isHalted := err == nil
	if isHalted {
		err = insist(inc.ctx, func() error {
			_, err := inc.snapshots.Take(inc.ctx, b.snapshots, snapshots.Request{Name: name})
			return err
		})
	}
	if err == nil {
		err = inc.snapshots.AwaitStored(b.snapshots, name)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil && b.stage == running {
		w.cfg.Logger.Warn("a sandbox could not be saved", "id", b.id, "because", err)
		outcome = apiv1.Notice_failed
	}
	if b.saving = outcome; isHalted {
		inc.loseToNotice(b, process, outcome)
	}
}

var savePauses = backoff.Backoff{First: 250 * time.Millisecond, Longest: 2 * time.Second}

// insist repeats a step for as long as its error is worth a retry.
func insist(ctx context.Context, step func() error) (err error) {
	for range savePauses.Tries(ctx) {
		if err = step(); err == nil || !apiv1.ErrorOf(err).Retryable {
			break
		}
	}
	return err
}

// loseToNotice is called with mu held. A sandbox that has already ended keeps its result.
func (inc *incarnation) loseToNotice(b *box, process runtime.Haltable, outcome apiv1.Notice_Outcome) {
	if b.notice != nil || b.stage != running {
		return
	}
	b.notice = sandbox.NoticeOf(b.id, outcome, b.process.Network().GetVersion() > 0)
	if inc.notices == nil {
		inc.notices = map[uint64]*apiv1.Notice{}
	}
	inc.notices[b.id.Seq] = b.notice
	noticeLossesMetric.WithLabelValues(outcome.String()).Inc()
	go process.Lose(errors.New(b.notice.Describe()))
}
