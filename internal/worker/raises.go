package worker

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/execs"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A sandbox should have its full CPU request if a call has asked for that, or if it has commands that are not at rest.
// Whatever changes that calls settleRaise. See docs/packing.md.

const (
	// Commands are at rest once their sandbox has been busy for less than 1/restFraction of the time for so long. Otherwise a
	// server would hold its raise for ever. One that has a timeout is more likely to be a test, which must not be starved when it wakes.
	restAfter, timedRestAfter, restFraction = 5 * time.Second, time.Minute, 20
	// A sandbox whose commands are at rest is looked at more often, since it should be raised as soon as they wake.
	busyLookGap, restingLookGap = time.Second, 250 * time.Millisecond
	// raiseWait is how long one SetCpuRequest waits. It is well within a scheduler's patience.
	raiseWait = 2 * time.Second
)

// A boxRaise is one sandbox's. It is guarded by the worker's mu.
type boxRaise struct {
	asked   bool          // by the latest SetCpuRequest
	turns   []*turn       // that wait for it, hold it or are at rest
	changed chan struct{} // made by a call that waits

	queuedAt time.Time     // zero unless it is in the queue
	queued   time.Duration // before that

	look             *time.Timer
	busy             time.Duration // at the last look
	lookedAt, busyAt time.Time     // the first is zero if the next look has no earlier one to go by

	weighing sync.Mutex // taken before mu; guards weight
	weight   int64      // as the runtime was last told
}

// isAtRest is true also if there are no commands.
func (r *boxRaise) isAtRest() bool {
	return !slices.ContainsFunc(r.turns, func(t *turn) bool { return !t.isResting })
}

func (b *box) raiseState() *boxRaise {
	if b.raise == nil {
		now, _ := b.ticket.CPURequest()
		b.raise = &boxRaise{weight: now}
	}
	return b.raise
}

// noteRaise is called with mu held, when anything has happened that a call which waits for a raise must hear of.
func (b *box) noteRaise() {
	r := b.raise
	if r == nil {
		return
	}
	if isQueued := b.ticket.AwaitsRaise(); isQueued && r.queuedAt.IsZero() {
		r.queuedAt = time.Now()
	} else if !isQueued && !r.queuedAt.IsZero() {
		r.queued, r.queuedAt = r.queued+time.Since(r.queuedAt), time.Time{}
	}
	if r.changed != nil {
		close(r.changed)
		r.changed = nil
	}
}

// settleRaise is called with mu held. The caller then calls weigh.
func (w *worker) settleRaise(b *box, isRunning bool) {
	if b.holds == 0 { // its ticket has been released
		return
	}
	if r := b.raise; r.asked || !r.isAtRest() {
		w.desk.Raise(b.ticket, isRunning)
	} else {
		w.desk.Lower(b.ticket)
	}
	w.resumeWaiting(w.current)
	b.noteRaise()
	w.tellLater()
}

// grantRaises is called with mu held, when CPU may have been freed.
func (w *worker) grantRaises(inc *incarnation) {
	for _, ticket := range w.desk.GrantRaises(w.conditions()) {
		if b := inc.boxes[ticket.ID.Seq]; b != nil && b.ticket == ticket {
			b.noteRaise()
			w.settlePause(inc, b)
			go w.weigh(b)
		}
	}
}

// weigh returns once the runtime has a sandbox's latest request.
func (w *worker) weigh(b *box) {
	process, competes := b.process.(runtime.Raisable)
	w.mu.Lock()
	r := b.raise
	w.mu.Unlock()
	if !competes || r == nil {
		return
	}
	r.weighing.Lock()
	defer r.weighing.Unlock()
	w.mu.Lock()
	millis, _ := b.ticket.CPURequest()
	w.mu.Unlock()
	if millis == r.weight {
		return
	}
	if err := process.SetCPURequest(millis); err != nil { // it may then be starved, which its outcome will say
		w.cfg.Logger.Warn("a sandbox's weight could not be changed", "id", b.id, "error", err)
		return
	}
	r.weight = millis
}

// awaitRaise is called with mu held, and lets go of it meanwhile. It returns once the sandbox is out of the queue.
func (w *worker) awaitRaise(ctx context.Context, id string, b *box) error {
	for r := b.raise; ; {
		switch _, err := w.find(id); {
		case err != nil:
			return err
		case b.isPaused():
			return sandbox.ErrPaused
		case !b.ticket.AwaitsRaise():
			return nil
		}
		if r.changed == nil {
			r.changed = make(chan struct{})
		}
		changed := r.changed
		w.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		w.mu.Lock()
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// queueOf returns where a sandbox's commands wait for their turns.
func (w *worker) queueOf(b *box) execs.Queue {
	return func(ctx context.Context, req *apiv1.ExecRequest) (execs.Starter, error) {
		start := b.process.Exec
		w.mu.Lock()
		now, full := b.ticket.CPURequest()
		takesTurn := !req.Background && (now < full || b.raise != nil)
		w.mu.Unlock()
		if !takesTurn {
			return b.history.Recording(start), nil
		}
		turn, err := w.awaitTurn(ctx, b, req)
		if err != nil {
			return nil, err
		}
		return b.history.Recording(turn.start), nil
	}
}

// A turn is one command's hold on its sandbox's raise.
type turn struct {
	runtime.Command // nil until it has started
	worker          *worker
	box             *box
	patience        time.Duration // until it rests
	isResting       bool
	queued          time.Duration
}

func (w *worker) awaitTurn(ctx context.Context, b *box, req *apiv1.ExecRequest) (*turn, error) {
	t, began := &turn{worker: w, box: b, patience: restAfter}, time.Now()
	if req.TimeoutS > 0 {
		t.patience = timedRestAfter
	}
	w.mu.Lock()
	r := b.raiseState()
	r.turns, r.busyAt = append(r.turns, t), began
	w.settleRaise(b, false)
	waits := b.ticket.AwaitsRaise()
	err := w.awaitRaise(ctx, req.Id, b)
	if err == nil {
		w.watchForRest(b)
	}
	w.mu.Unlock()
	if err != nil {
		t.end()
		return nil, err
	}
	if w.weigh(b); waits {
		t.queued = time.Since(began)
	}
	return t, nil
}

func (t *turn) start(ctx context.Context, req *apiv1.ExecRequest) (_ runtime.Command, err error) {
	if t.Command, err = t.box.process.Exec(ctx, req); err != nil {
		t.end()
		return nil, err
	}
	return t, nil
}

// Follow gives the raise back before the exit is passed on, so a caller's next command goes to the end of the queue.
func (t *turn) Follow(emit func(*apiv1.ExecEvent) error) error {
	end := sync.OnceFunc(t.end)
	defer end()
	return t.Command.Follow(func(event *apiv1.ExecEvent) error {
		if event.Exit != nil {
			end()
		}
		if usage := event.Exit.GetUsage(); usage != nil {
			usage.QueuedS = t.queued.Seconds()
		}
		return emit(event)
	})
}

func (t *turn) end() {
	w, r := t.worker, t.box.raise
	w.mu.Lock()
	r.turns = slices.DeleteFunc(r.turns, func(other *turn) bool { return other == t })
	if len(r.turns) == 0 && r.look != nil {
		r.look.Stop()
	}
	r.lookedAt = time.Time{} // its work must not wake the others
	w.settleRaise(t.box, false)
	w.mu.Unlock()
	w.weigh(t.box)
}

// watchForRest is called with mu held, when a command is about to start.
func (w *worker) watchForRest(b *box) {
	process, competes := b.process.(runtime.Raisable)
	r := b.raise
	switch r.busyAt = time.Now(); {
	case !competes:
	case r.look == nil:
		r.look = time.AfterFunc(busyLookGap, func() { w.lookForRest(b, process.BusyTime()) })
	default:
		r.look.Reset(busyLookGap)
	}
}

func (w *worker) lookForRest(b *box, busy time.Duration) {
	defer w.weigh(b)
	w.mu.Lock()
	defer w.mu.Unlock()
	r, now := b.raise, time.Now()
	wasAtRest := r.isAtRest()
	isBusy := busy-r.busy > now.Sub(r.lookedAt)/restFraction
	if isBusy || !wasAtRest && (r.lookedAt.IsZero() || b.ticket.AwaitsRaise() || b.isPaused()) {
		r.busyAt = now
	}
	r.busy, r.lookedAt = busy, now
	for _, t := range r.turns {
		t.isResting = !(wasAtRest && isBusy) && (t.isResting || now.Sub(r.busyAt) >= t.patience)
	}
	if r.isAtRest() != wasAtRest {
		w.settleRaise(b, true)
	}
	switch {
	case len(r.turns) == 0:
	case r.isAtRest():
		r.look.Reset(restingLookGap)
	default:
		r.look.Reset(busyLookGap)
	}
}

// SetCpuRequest waits a little for a raise. Its caller sends it again for as long as the answer says that it is awaited.
func (w *worker) SetCpuRequest(ctx context.Context, req *apiv1.SetCpuRequestRequest) (*apiv1.Details, error) {
	b, err := w.changeOnce(ctx, req.Id, req, func(runtime.Process) error { return w.setCPURequest(req) })
	if err != nil {
		return nil, err
	}
	waiting, cancel := context.WithTimeout(ctx, raiseWait)
	defer cancel()
	w.mu.Lock()
	if b.raise.asked {
		err = w.awaitRaise(waiting, req.Id, b)
	}
	w.mu.Unlock()
	if err != nil && err != waiting.Err() {
		return nil, err
	}
	details := w.details(b)
	w.weigh(b)
	return details, nil
}

func (w *worker) setCPURequest(req *apiv1.SetCpuRequestRequest) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	b, err := w.find(req.Id)
	if err != nil {
		return err
	}
	_, full := b.ticket.CPURequest()
	r, millis := b.raiseState(), int64(req.CpuRequestMillis)
	switch {
	case b.isGroup:
		return sandbox.BadRequest("a group's CPU requests cannot change")
	case millis < sandbox.MinCPUMillis || millis > full:
		return sandbox.BadRequest("cpu_request_millis must be from %d to the sandbox's full_cpu_request_millis, which is %d", sandbox.MinCPUMillis, full)
	case b.isPaused():
		return sandbox.ErrPaused
	case millis < full && !w.desk.SetFloor(w.conditions(), b.ticket, millis):
		return sandbox.Refused("the sandbox's worker has no room for that request now; only its full request waits in turn")
	}
	r.asked = millis == full
	w.settleRaise(b, false)
	return nil
}

func (w *worker) describeRaise(b *box, details *apiv1.Details) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, full := b.ticket.CPURequest()
	details.CpuRequestMillis, details.FullCpuRequestMillis = uint32(now), uint32(full)
	if b.ticket.AwaitsRaise() {
		details.AwaitedCpuRequestMillis = uint32(full)
	}
}

// noteQueue completes a result. A program may have been waiting for a command of its sandbox, while its timers ran on.
func (w *worker) noteQueue(b *box, result *apiv1.Result) {
	const negligible = 500 * time.Millisecond
	queued := w.timeQueued(b)
	if queued == 0 || result.Usage == nil {
		return
	}
	result.Usage.QueuedS = queued.Seconds()
	if queued > negligible && !b.isIdle && (result.Reason == apiv1.Reason_timeout || sandbox.FailedByItself(result)) {
		result.Unscorable = cmp.Or(sandbox.WhyUnscorable(result), sandbox.Starved)
	}
}

// timeQueued is how long a sandbox has waited for raises in all.
func (w *worker) timeQueued(b *box) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch r := b.raise; {
	case r == nil:
		return 0
	case r.queuedAt.IsZero():
		return r.queued
	default:
		return r.queued + time.Since(r.queuedAt)
	}
}
