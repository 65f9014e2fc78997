package worker

import (
	"context"
	"errors"
	goscheduler "runtime"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/images/cache"
	"github.com/swarmbox/swarmbox/internal/memory/buffers"
	"github.com/swarmbox/swarmbox/internal/process/goruntime"
	"github.com/swarmbox/swarmbox/internal/results/segment"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/execs"
	"github.com/swarmbox/swarmbox/internal/worker/group"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/snapshots"
	"github.com/swarmbox/swarmbox/internal/worker/warm"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// restAfterFailedStart is how long a worker refuses creates once its host has failed a start. It would
// otherwise stay empty, and so draw and lose more than its share.
const restAfterFailedStart = time.Second

// A box is one sandbox, from its reservation until its result is recorded and its processes are gone.
type box struct {
	id           sandbox.ID
	key          sandbox.Key
	specHash     uint64
	run, rawKey  string
	labels       map[string]string
	tag          []byte
	isolation    string
	cpuMillis    uint32
	memoryMiB    uint32
	isIdle       bool
	image        *nodev1.Image     // nil if it has none
	snapshots    *snapshots.Source // likewise
	imageUsers   []*cache.User
	releaseImage func()
	releaseDisk  func()
	ticket       *admission.Ticket
	warm         *warm.Job     // from its start, if it has preload
	spec         *sandbox.Spec // dropped at the start, since it can be large
	plan         *group.Plan   // likewise; nil unless it is a group
	isGroup      bool

	// Guarded by the worker's mu.
	stage     stage
	holds     int // on its room: one until it is released, and one while it has processes, if only dying ones
	process   runtime.Process
	started   chan struct{} // made by a call that waits for the start
	awaited   chan struct{} // made by a call that waits for the result, and closed at the release
	stopStart func()        // set while the runtime is starting it
	killedUs  int64         // when it was killed, if that was before it had a process
	execs     *execs.Table  // made by the first call that needs it
	history   execs.History // which has its own lock
	staged    stagedFiles   // likewise
	pause     *boxPause     // made when it is first to be paused or resumed
	raise     *boxRaise     // made when its CPU request is first to change

	saving apiv1.Notice_Outcome // once its worker has begun to save it: what its loss would say now
	notice *apiv1.Notice        // set when it is given up for that
}

func newBox(spec *sandbox.Spec) *box {
	b := &box{
		holds: 1, key: sandbox.KeyOf(spec), specHash: sandbox.SpecHash(spec), run: spec.Run, rawKey: spec.Key, labels: spec.Labels, tag: spec.Tag,
		isolation: sandbox.IsolationOf(spec), cpuMillis: spec.CpuMillis, memoryMiB: spec.MemoryMib, isIdle: spec.Idle, spec: spec, image: sandbox.PinnedImage(spec),
	}
	b.staged.largestMiB = largestFileMiB(spec)
	if spec.Group != nil {
		b.plan, b.isGroup = group.NewPlan(spec), true
		b.cpuMillis, b.memoryMiB = b.plan.Specs[0].CpuMillis, b.plan.Specs[0].MemoryMib
	} else if b.image != nil {
		b.snapshots = snapshots.NewSource(spec, b.image)
		sandbox.ApplyImage(spec, b.image.Config)
	}
	return b
}

func (b *box) change(state apiv1.State) *nodev1.Change {
	return &nodev1.Change{Seq: b.id.Seq, Key: b.key[:], SpecHash: b.specHash, Run: b.run, State: state, Labels: b.labels, Paused: state == apiv1.State_running && b.isPaused()}
}

// killEarly is for a sandbox that has no process yet.
func (b *box) killEarly() {
	if b.killedUs == 0 {
		b.killedUs = time.Now().UnixMicro()
	}
	if b.stopStart != nil {
		b.stopStart()
	}
}

// release publishes a sandbox's last step, if it has one. Its room is free once its processes are gone too.
func (w *worker) release(inc *incarnation, b *box, last *nodev1.Change) {
	w.mu.Lock()
	defer w.mu.Unlock()
	b.advance(released)
	b.endImages()
	b.staged.close()
	delete(inc.boxes, b.id.Seq)
	if b.execs != nil {
		w.execs.Retire(b.id, b.execs)
	}
	w.dropHold(b)
	if last.GetState() == apiv1.State_lost {
		inc.lost[b.id.Seq] = true
	}
	if last != nil {
		inc.lease.Note(last)
	}
	w.tellLater()
}

// vacate is called when a sandbox has no processes left.
func (w *worker) vacate(b *box) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.dropHold(b)
}

// dropHold frees a box's room once nothing holds it. It is called with mu held.
func (w *worker) dropHold(b *box) {
	if b.holds--; b.holds != 0 {
		return
	}
	w.tellLater()
	w.desk.Release(b.ticket)
	w.resumeWaiting(w.current)
	if b.releaseDisk != nil {
		b.releaseDisk()
	}
	if b.releaseImage != nil {
		b.releaseImage()
	}
}

// decide acts on the winner of a candidate's key.
func (w *worker) decide(inc *incarnation, b *box, winner *nodev1.Binding) *nodev1.Placement {
	w.mu.Lock()
	placed := w.desk.Decide(w.conditions(), b.ticket, winner)
	if !placed.Fresh && (placed.Winner == nil || placed.Winner.Expired || placed.Winner.Doubtful) { // it is abandoned, and a client may have its ID
		inc.lost[b.id.Seq] = true
	}
	w.mu.Unlock()
	switch {
	case placed.Fresh && b.ticket.Void:
		w.finish(inc, b, killedBeforeStart())
	case placed.Fresh:
		goruntime.Go(func() { w.start(inc, b) })
	default:
		w.noteEnd(inc, b)
		w.release(inc, b, nil)
	}
	return placed
}

func killedBeforeStart() *apiv1.Result {
	return &apiv1.Result{Reason: apiv1.Reason_killed, ExitCode: runtime.KilledExitCode, EndedUs: time.Now().UnixMicro(), Usage: &apiv1.Usage{}}
}

func (w *worker) start(inc *incarnation, b *box) {
	// The offer's reply goes first. A worker often has one thread, and a start can keep it in the kernel.
	goscheduler.Gosched()

	ctx, stop := context.WithTimeout(context.Background(), timing.StartWithin)
	defer stop()
	w.mu.Lock()
	spec, plan, killed := b.spec, b.plan, b.killedUs != 0
	b.spec, b.plan, b.stopStart = nil, nil, stop
	b.holds++
	b.advance(starting)
	w.mu.Unlock()

	defer time.AfterFunc(timing.PublishEvery, func() { w.noteAccepted(inc, b) }).Stop()
	b.warm = w.templates.Begin(inc.ctx, inc.enclosure, spec)
	vacate := sync.OnceFunc(func() { b.warm.End(func() { w.vacate(b) }) })
	var process runtime.Process
	var err error
	if !killed {
		process, err = b.warm.Start(ctx, func(ctx context.Context) (runtime.Process, error) {
			return w.startProcess(b.snapshots.Share().ForStart(ctx), inc, b.id, spec, plan, func(result *apiv1.Result) { w.finish(inc, b, result) }, func() {
				inc.snapshots.TakeAtExit(b.snapshots, vacate)
				vacate()
			})
		})
	}
	if process == nil {
		vacate()
	}
	b.snapshots.Started(process)

	w.mu.Lock()
	w.desk.Started(time.Now(), b.ticket, process != nil)
	startSecondsMetric.Observe(time.Since(b.ticket.WonAt).Seconds())
	if process != nil && inc.pauses.wants(b) { // before any call can reach it
		w.pauseAtStart(ctx, inc, b, process)
	}
	b.stopStart, killed = nil, b.killedUs != 0
	if errors.Is(err, runtime.ErrFenced) {
		inc.lost[b.id.Seq] = true
	}
	if process != nil && b.stage < released {
		b.process = process
		b.advance(running)
		inc.lease.Note(b.change(apiv1.State_running))
		w.tellLater()
		w.settlePause(inc, b)
	}
	w.mu.Unlock()

	switch {
	case errors.Is(err, runtime.ErrStalled): // the runtime has reported the loss
	case errors.Is(err, runtime.ErrFenced):
		w.noteEnd(inc, b)
		w.noteLoss(inc, b)
		w.release(inc, b, nil)
	case process == nil && killed:
		w.finish(inc, b, killedBeforeStart())
	case errors.Is(err, runtime.ErrProgramsFault):
		w.finish(inc, b, runtime.FailedToStart(err))
	case err != nil:
		w.cfg.Logger.Warn("a sandbox is lost, since this worker could not start it", "id", b.id, "error", err)
		w.mu.Lock()
		w.startFailedAt = time.Now()
		w.mu.Unlock()
		w.finish(inc, b, nil)
	case killed:
		process.Kill()
	}
}

// noteAccepted publishes a sandbox that has not run, and may wait long for its start or for the disk to record its end. Until
// then no list has it, and only its witnesses' disks have its key.
func (w *worker) noteAccepted(inc *incarnation, b *box) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if b.process == nil && b.stage < released {
		inc.lease.Note(b.change(apiv1.State_accepted))
		w.tellLater()
	}
}

// finish records a result, and only then publishes the exit and frees the room. A sandbox that the
// fence killed or its host failed has no result, and reads as lost.
func (w *worker) finish(inc *incarnation, b *box, result *apiv1.Result) {
	w.noteEnd(inc, b)
	if result == nil {
		w.noteLoss(inc, b)
		w.release(inc, b, w.lossOf(b))
		return
	}
	if w.killedBefore(b, result.EndedUs) {
		result.Reason, result.ExitCode = apiv1.Reason_killed, runtime.KilledExitCode
	}
	result.Id, result.Run, result.Key, result.Labels, result.Tag = b.id.String(), b.run, b.rawKey, b.labels, b.tag
	result.AcceptedUs, result.ImageDigest = b.ticket.WonAt.UnixMicro(), b.image.GetDigest()
	result.Snapshot = inc.snapshots.Promise(b.id, b.snapshots, result)
	result.Worker, result.Commands = w.cfg.Name, b.history.Records()
	b.warm.Explain(result)
	w.noteQueue(b, result)
	result.Unscorable = sandbox.WhyUnscorable(result)
	encoded := segment.Encode(result)
	defer buffers.Pool.Put(&encoded)

	exitsMetric.WithLabelValues(result.Reason.String()).Inc()
	exit := b.change(apiv1.State_exited)
	exit.ExitCode, exit.Reason = result.ExitCode, result.Reason
	w.mu.Lock()
	b.advance(recording)
	w.mu.Unlock()
	w.noteAccepted(inc, b)
	w.spool.Record(&nodev1.Shipment{Incarnation: inc.number, Exit: exit, Result: encoded}, func() { w.release(inc, b, exit) })
	w.syncIfWanted(b)
}

// killedBefore is for a kill that came during the start. A short program can end before that reaches it.
func (w *worker) killedBefore(b *box, endedUs int64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return b.killedUs != 0 && b.killedUs < endedUs
}

// unreadable publishes that the disk has lost a result. If the incarnation has ended there is no need, since its ledger
// has already reported every result that it had not shipped.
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
