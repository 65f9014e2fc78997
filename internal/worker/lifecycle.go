package worker

import (
	"errors"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// exitFailedToStart is the code that a shell would give for a program that never ran.
const exitFailedToStart = 127

// A box is one sandbox, from its reservation until its result is recorded. It holds its room for
// all of that time, so sandboxes that are starting or dying count against capacity.
type box struct {
	id          sandbox.ID
	key         sandbox.Key
	specHash    uint64
	run, rawKey string
	labels      map[string]string
	tag         []byte
	shape       sandbox.Resources
	resultBytes int64
	acceptedAt  time.Time
	spec        *sandbox.Spec // dropped at the start, since it can be large

	// Guarded by the worker's mu.
	releaseStart func() // gives back its place among the host's starts; nil once it has
	process      runtime.Process
	started      chan struct{} // made by a call that waits for the start
	undecided    bool          // its key may yet go to another candidate
	killed       bool
	cancelled    bool // it is among its incarnation's kills
	ended        bool
	released     bool
}

func newBox(spec *sandbox.Spec) *box {
	return &box{
		key: sandbox.KeyOf(spec), specHash: sandbox.SpecHash(spec), run: spec.Run, rawKey: spec.Key, labels: spec.Labels, tag: spec.Tag,
		shape: sandbox.Shape(spec), resultBytes: int64(spec.MaxResultBytes), spec: spec,
	}
}

func (b *box) change(state apiv1.State) *nodev1.Change {
	return &nodev1.Change{Seq: b.id.Seq, Key: b.key[:], SpecHash: b.specHash, Run: b.run, State: state, Labels: b.labels}
}

// startIsOver is called when the sandbox has started, or never will.
func (b *box) startIsOver() {
	if b.releaseStart != nil {
		b.releaseStart()
		b.releaseStart = nil
	}
	if b.started != nil {
		close(b.started)
		b.started = nil
	}
}

// reserve is called with mu held.
func (w *worker) reserve(inc *incarnation, b *box, now time.Time) {
	b.id = sandbox.ID{Cell: uint32(w.cfg.Cell), Incarnation: inc.number, Seq: inc.lease.Mint()}
	b.acceptedAt = now
	inc.boxes[b.id.Seq] = b
	w.used = w.used.Plus(b.shape)
	w.undecided.add(b)
	w.reservedBytes += b.resultBytes
}

// release undoes reserve, and publishes the sandbox's last step if it has one.
func (w *worker) release(inc *incarnation, b *box, last *nodev1.Change) {
	w.mu.Lock()
	defer w.mu.Unlock()
	b.released = true
	b.startIsOver()
	delete(inc.boxes, b.id.Seq)
	w.used = w.used.Minus(b.shape)
	w.undecided.remove(b)
	w.reservedBytes -= b.resultBytes
	if last != nil {
		inc.lease.Note(last)
	}
	w.tellLater()
}

// decide acts on the winner of a candidate's key. This is the only way to a start.
func (w *worker) decide(inc *incarnation, b *box, winner *nodev1.Binding) *nodev1.Placement {
	won := sandbox.IDOf(winner.Id) == b.id
	w.mu.Lock()
	fenced := w.current != inc || !time.Now().Before(inc.lease.Deadline())
	if !won {
		inc.lease.Void(b.id.Seq)
	} else if !fenced {
		b.acceptedAt = time.Now()
		w.starting[b] = struct{}{}
		w.undecided.remove(b)
	}
	w.mu.Unlock()

	if won && !fenced {
		go w.start(inc, b)
	} else {
		w.release(inc, b, nil)
	}
	if won && fenced {
		return &nodev1.Placement{}
	}
	return &nodev1.Placement{Fresh: won, Winner: &nodev1.Binding{Id: winner.Id, SpecHash: winner.SpecHash, Worker: winner.Worker}}
}

func (w *worker) start(inc *incarnation, b *box) {
	w.mu.Lock()
	spec, killed := b.spec, b.killed
	b.spec = nil
	w.mu.Unlock()

	var process runtime.Process
	var err error
	if !killed {
		process, err = inc.enclosure.Start(b.id, spec, func(result *apiv1.Result) { w.finish(inc, b, result) })
	}

	w.mu.Lock()
	delete(w.starting, b)
	startSecondsMetric.Observe(time.Since(b.acceptedAt).Seconds())
	if process != nil && !b.released {
		b.process, killed = process, b.killed
		b.startIsOver()
		inc.lease.Note(b.change(apiv1.State_running))
		w.tellLater()
	}
	w.mu.Unlock()

	switch {
	case errors.Is(err, runtime.ErrFenced):
		w.noteEnd(inc, b)
		w.release(inc, b, nil)
	case err != nil:
		w.finish(inc, b, neverRan(apiv1.Reason_failed_to_start, exitFailedToStart, err.Error()+"\n"))
	case process == nil:
		w.finish(inc, b, neverRan(apiv1.Reason_killed, runtime.KilledExitCode, ""))
	case killed:
		process.Kill()
	}
}

func neverRan(reason apiv1.Reason, code int32, stderr string) *apiv1.Result {
	return &apiv1.Result{Reason: reason, ExitCode: code, Stderr: []byte(stderr), EndedUs: time.Now().UnixMicro()}
}

// finish records a result, and only then publishes the exit and frees the room. A sandbox that the
// fence or its host killed has no result, and reads as lost.
func (w *worker) finish(inc *incarnation, b *box, result *apiv1.Result) {
	w.noteEnd(inc, b)
	if result == nil {
		w.release(inc, b, b.change(apiv1.State_lost))
		return
	}
	result.Id, result.Run, result.Key, result.Labels, result.Tag = b.id.String(), b.run, b.rawKey, b.labels, b.tag
	result.AcceptedUs = b.acceptedAt.UnixMicro()
	encoded, _ := result.MarshalVT() // it cannot fail

	exitsMetric.WithLabelValues(result.Reason.String()).Inc()
	exit := b.change(apiv1.State_exited)
	exit.ExitCode, exit.Reason = result.ExitCode, result.Reason
	w.spool.Record(&nodev1.Shipment{Incarnation: inc.number, Exit: exit, Result: encoded}, func() { w.release(inc, b, exit) })
}

// unreadable tells the feed of a result that the disk has lost. An incarnation that has ended needs
// no telling: its ledger has already reported every result that it had not shipped.
func (w *worker) unreadable(incarnation uint32, exit *nodev1.Change) {
	w.cfg.Logger.Error("a recorded result cannot be read back", "incarnation", incarnation, "seq", exit.Seq)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.current != nil && w.current.number == incarnation {
		exit = exit.CloneVT()
		exit.ResultLost = true
		w.current.lease.Note(exit)
		w.tell()
	}
}
