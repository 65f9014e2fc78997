package worker

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A sandbox should be paused if a call on it has said so, or if its run is paused. Whatever changes that, or lets it come
// true, calls settlePause, which takes the next step. See journal/pausing.md.

// refreezeAfter is how long a sandbox runs on after it would not freeze, before that is tried again.
const refreezeAfter = time.Second

var errNoCPUToResume = sandbox.NoCPUToResume("the sandbox stays paused, since its worker has no CPU for it now")

// runPauses are one incarnation's. They are guarded by the worker's mu.
type runPauses struct {
	version uint64
	runs    map[uint64]bool // by sandbox.RunHash
	// unsettled has the sandboxes that are not as they should be.
	unsettled map[*box]bool
}

// A boxPause is one sandbox's. It is guarded by the worker's mu.
type boxPause struct {
	runHash  uint64
	asked    bool // by the latest call on the sandbox itself
	calls    uint32
	nonces   []uint64 // of those calls, the latest last
	undoneBy error    // why the last freeze that failed did

	paused   bool
	changing bool          // the runtime is pausing or resuming it
	heldUp   error         // why the last step failed
	retry    *time.Timer   // set while it rests after a failed freeze
	stepped  chan struct{} // made by a call that waits, and closed at the next step
	calledUs int64         // when the latest call came, by the wall clock
}

func (p *boxPause) awaitsCPU() bool { return p.heldUp == error(errNoCPUToResume) }

func (b *box) isPaused() bool { return b.pause != nil && b.pause.paused }

func (b *box) pauseState() *boxPause {
	if b.pause == nil {
		b.pause = &boxPause{runHash: sandbox.RunHash(b.run)}
	}
	return b.pause
}

func (p *runPauses) hasRunOf(b *box) bool { return len(p.runs) > 0 && p.runs[sandbox.RunHash(b.run)] }

func (p *runPauses) wants(b *box) bool { return b.pause != nil && b.pause.asked || p.hasRunOf(b) }

func (p *runPauses) progress() *nodev1.PauseProgress {
	if p.version == 0 {
		return nil
	}
	progress := &nodev1.PauseProgress{Version: p.version}
	for b := range p.unsettled {
		runs := &progress.BusyRuns
		if b.pause.heldUp != nil {
			runs = &progress.HeldUpRuns
		}
		if !slices.Contains(*runs, b.pause.runHash) {
			*runs = append(*runs, b.pause.runHash)
		}
	}
	return progress
}

// hearPauses takes the answers to publishes, in any order.
func (w *worker) hearPauses(inc *incarnation, news *nodev1.PausedRuns) {
	if news == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if news.Version <= inc.pauses.version {
		return
	}
	inc.pauses.version, inc.pauses.runs = news.Version, map[uint64]bool{}
	for _, run := range news.Runs {
		inc.pauses.runs[run] = true
	}
	for _, b := range inc.boxes {
		w.settlePause(inc, b)
	}
	w.tellLater() // the caller is waiting for this worker's next publish
}

// settlePause is called with mu held.
func (w *worker) settlePause(inc *incarnation, b *box) {
	wanted := inc.pauses.wants(b)
	if b.pause == nil && !wanted {
		return
	}
	p := b.pauseState()
	if p.stepped != nil {
		close(p.stepped)
		p.stepped = nil
	}
	if b.stage >= ended || wanted == p.paused && !p.changing {
		if p.heldUp = nil; p.paused && b.holds > 0 {
			w.desk.Pause(b.ticket) // which ends any wait to resume
		}
		if inc.pauses.unsettled[b] {
			delete(inc.pauses.unsettled, b)
			w.tellLater()
		}
		return
	}
	if inc.pauses.unsettled == nil {
		inc.pauses.unsettled = map[*box]bool{}
	}
	switch inc.pauses.unsettled[b] = true; {
	case p.changing || b.process == nil || wanted && p.retry != nil || inc.kills.cancelled[b]:
	case wanted:
		p.changing = true
		go w.changePause(inc, b, true, func() error { return freeze(inc.ctx, b.process) })
	case w.desk.Resume(w.conditions(), b.ticket):
		p.changing, p.heldUp = true, nil
		go w.changePause(inc, b, false, func() error { w.weigh(b); b.process.Resume(); return nil })
	default:
		p.heldUp = errNoCPUToResume
	}
}

func freeze(ctx context.Context, process runtime.Process) error {
	ctx, cancel := context.WithTimeout(ctx, timing.FreezeWithin)
	defer cancel()
	err := process.Pause(ctx)
	if _, explained := errors.AsType[*apiv1.Error](err); err != nil && !explained {
		return sandbox.Unavailable("the sandbox runs on, since it could not be paused: %v", err)
	}
	return err
}

func (w *worker) changePause(inc *incarnation, b *box, paused bool, change func() error) {
	err := change()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.notePause(inc, b, paused, err); err == nil && b.stage == running {
		inc.lease.Note(b.change(apiv1.State_running))
	}
	w.tellLater()
	w.settlePause(inc, b)
}

// pauseAtStart is called with mu held, and lets go of it meanwhile.
func (w *worker) pauseAtStart(ctx context.Context, inc *incarnation, b *box, process runtime.Process) {
	b.pauseState().changing = true
	w.mu.Unlock()
	err := freeze(ctx, process)
	w.mu.Lock()
	w.notePause(inc, b, true, err)
}

// notePause takes what the runtime has answered. It is called with mu held.
func (w *worker) notePause(inc *incarnation, b *box, paused bool, err error) {
	p := b.pause
	switch p.changing, p.heldUp = false, err; {
	case b.stage >= ended:
	case err != nil:
		if code := apiv1.ErrorOf(err).Code; code == apiv1.Error_conflict || code == apiv1.Error_lost {
			p.heldUp = nil // its end is on its way
		}
		p.asked, p.undoneBy = false, err // a call's pause is undone, and only its run's is tried again
		p.retry = time.AfterFunc(refreezeAfter, func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			p.retry = nil
			w.settlePause(inc, b)
		})
	case paused:
		p.paused = true
		w.desk.Pause(b.ticket)
		b.noteRaise()
		w.resumeWaiting(inc)
	default:
		p.paused = false
	}
}

// resumeWaiting is called with mu held, when CPU may have been freed.
func (w *worker) resumeWaiting(inc *incarnation) {
	if inc == nil || !w.desk.AnyAwaitsCPU() {
		return
	}
	for b := range inc.pauses.unsettled {
		if b.pause.awaitsCPU() && w.desk.Resume(w.conditions(), b.ticket) {
			w.settlePause(inc, b)
		}
	}
	w.grantRaises(inc)
}
