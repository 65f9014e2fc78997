package linux

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/rootfs"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/tracing"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func (e *enclosure) Start(ctx context.Context, id sandbox.ID, spec *sandbox.Spec, done func(*apiv1.Result), gone func()) (runtime.Process, error) {
	if err := e.Use(); err != nil {
		return nil, err
	}
	e.noteAwake(1)
	watch := watchStart(ctx, func() {
		e.logger.Warn("a sandbox is lost", "id", id, "because", runtime.ErrStalled)
		done(nil)
	})
	p, err := e.startProcess(ctx, id, spec, watch)
	if watch.initLeft = err == errInitLeft; watch.initLeft {
		p, err = e.startProcess(ctx, id, spec, watch)
	}
	if errors.Is(err, errDiskRefused) {
		e.Containers.Scratch.DiscardFree() // what spoiled one has probably spoiled them all
		p, err = e.startProcess(ctx, id, spec, watch)
	}
	if errors.Is(err, pool.ErrCgroupRemoved) {
		e.slots.SpoilThoseWithoutCgroups()
		p, err = e.startProcess(ctx, id, spec, watch)
	}
	if !watch.stop() {
		if err == nil {
			p.teardown.finish(func(*apiv1.Result) {})
		}
		watch.report()
		err = runtime.ErrStalled
	}
	if err != nil {
		e.noteGone()
		return nil, err
	}
	e.addToGuard(p)
	p.suspension.keepsFiles = spec.SnapshotAtExit
	p.memoryRequestBytes, p.cpuBudget = int64(sandbox.MemoryRequestMiB(spec))<<20, newCPUBudget(spec.CpuTimeS)
	p.startup.limitCPUTime()
	e.lend(p, spec)
	// This goroutine sleeps until the end. Its stack is about 1% of what the kernel spends.
	go func() {
		defer e.noteGone()
		p.teardown.finish(done)
		p.life.moveTo(stageGone, nil)
		gone()
	}()
	return p, nil
}

// noteGone undoes what Start begins with.
func (e *enclosure) noteGone() {
	e.noteAwake(-1)
	e.Users.Done()
}

// A startup is what a sandbox does from its request until its init has answered.
type startup struct{ process *process }

func (e *enclosure) startProcess(ctx context.Context, id sandbox.ID, spec *sandbox.Spec, watch *startWatch) (*process, error) {
	p := &process{enclosure: e, id: id, env: withThreadPools(spec), outputFiles: spec.OutputFiles, cpuMillis: spec.CpuMillis, memoryBytes: int64(spec.MemoryMib) << 20, idle: spec.Idle}
	p.bindParts()
	p.live = p.life.begin()
	p.visitors.kept.offers = make(chan wire.Channel)
	p.probe.answer = make(chan struct{}, 1)
	p.hostFaults.refusedForks = e.forks.Refused()
	if !e.lean || p.idle {
		p.watchForPauses(time.Now())
	}
	err := p.startup.start(ctx, spec, watch)
	if err == nil {
		p.life.moveTo(stageRunning, nil)
		return p, nil
	}
	p.life.moveTo(stageSettled, err) // which closes its gateway
	p.storage().Close(err == ctx.Err() && p.init.File == nil || errors.Is(err, runtime.ErrProgramsFault))
	return nil, err
}

func (s *startup) start(ctx context.Context, spec *sandbox.Spec, watch *startWatch) (err error) {
	p := s.process
	e := p.enclosure
	p.tenant = new(sandbox.TenantOf(spec.Run))
	root, ok := e.roots[spec.Root]
	if !ok {
		return fmt.Errorf("this worker has no root named %q", spec.Root)
	}
	if e.lean && len(spec.AllowNetwork) > 0 {
		return errLeanHasNoNetwork
	}
	if p.backend, err = e.backendFor(spec); err != nil {
		return err
	}
	defer p.backend.close()
	if p.backend.isOnHostKernel() && memberOf(ctx) == nil {
		p.initKey = e.initKeyOf(spec, root)
	}
	p.pass = e.passGate(spec, p.initKey)
	defer e.gate.Leave(p.pass)
	p.container, err = e.Containers.NewContainer(spec, runtime.StackOf(ctx), memberOf(ctx))
	if err == nil {
		p.upper, err = e.Containers.NewUpper(spec, e.rootDirs[spec.Root])
	}
	if err != nil {
		return err
	}
	p.hostFaults.delays = p.hostFaults.currentDelays()
	p.hostFaults.delays.outputIsVerdict = spec.OutputIsVerdict
	p.maxProcesses = e.maxProcesses(spec)
	wanted := p.initKey
	if p.container != nil && wanted.Root == nil {
		wanted = pool.InitKey{Run: spec.Run}
	}
	p.slot, err = e.slots.Take(pool.LimitsOf(spec, p.maxProcesses), wanted, *p.tenant)
	if err == nil {
		err = ctx.Err()
	}
	if err == nil {
		err = s.launch(ctx, spec, root, watch)
	}
	e.gate.Leave(p.pass)
	e.forks.Excuse(err)
	failed, _ := errors.AsType[*wire.Failure](err)
	hasNotRun := p.init.File == nil || failed != nil
	isBroken := err != nil && p.slot != nil && hasNotRun && p.slot.LacksCgroup()
	switch {
	case err == nil || p.slot == nil:
		return err
	case p.init.File == nil:
		p.hostFaults.traces.end()
		if isBroken {
			p.slot.Spoil()
		}
		e.slots.Give(p.slot)
	default:
		loss := p.hostFaults.loss
		if memberOf(ctx) != nil { // whose init ends if it rejects a mount, and that is no loss
			_, before := p.vouch()
			loss = func() error { return before }
		}
		p.init.HangUp()
		_ = p.teardown.collect(func(*apiv1.Result) {}) // the error that matters is the first
		if errors.Is(err, runtime.ErrProgramsFault) {  // unless the host has failed too
			err = cmp.Or(loss(), err)
		}
		p.slot.Spoil()
		e.slots.Give(p.slot)
	}
	switch {
	case isBroken:
		return fmt.Errorf("%w: %w", pool.ErrCgroupRemoved, err)
	case failed == nil && ctx.Err() != nil: // the init has gone because we hung up
		return ctx.Err()
	case failed != nil && p.container != nil && p.container.Overlay == nil && failed.Errno != unix.EAGAIN:
		return fmt.Errorf("%w: %w", errDiskRefused, err)
	case failed != nil || errors.Is(err, unix.EMFILE) || err == errInitLeft:
		return err
	case e.FenceExplains():
		return runtime.ErrFenced
	}
	return fmt.Errorf("reach the sandbox's init: %w", err)
}

// launch writes what run_init reads, in helper/src/init.c.
func (s *startup) launch(ctx context.Context, spec *sandbox.Spec, root *rootfs.Root, watch *startWatch) (err error) {
	p := s.process
	e, q := p.enclosure, wire.NewRequest()
	defer q.Close()
	uid, err := s.uidOf(p.slot)
	if err != nil {
		return err
	}
	p.traceKey = tracing.Key{Number: uint32(uid), Namespace: e.namespace}
	if err := p.hostFaults.traces.begin(e, p.traceKey, p.memoryBytes, p.storage(), spec.Root); err != nil {
		return err
	}
	kept := s.takeKeptInit(watch)
	p.usageBefore = p.slot.BeginUsage()
	s.beginMeter(spec)
	if !e.lean { // whose slots never have a socket
		p.earlierBuffers = p.slot.Cgroups.Memory().BufferBytes()
	}
	p.root = rootfs.NewWatch(root)
	if kept != nil {
		err = s.describeNext(q, spec)
	} else {
		err = p.backend.describeInit(p, q, spec, uid)
	}
	e.stocker.NoteDrawn()
	if err == nil {
		err = p.slot.SetPidsMax(p.maxProcesses + p.slot.Cgroups.InitThreads())
	}
	if err == nil {
		err = s.describeSandbox(q, spec, runtime.LibraryOf(ctx))
	}
	if err == nil {
		err = ctx.Err() // the wait for a spare init may have been long, and the kill below would race the request
	}
	if err == nil && e.Fenced() { // the wait at the gate may have been long
		err = runtime.ErrFenced
	}
	if err == nil && kept == nil {
		p.probe.asking.Lock() // its gateway is already serving, and will read this
		p.init, err = e.Spawner.Branch(wire.OrderBranch, 0)
		p.probe.asking.Unlock()
	} else if err == nil {
		p.init, p.initUsesLeft, p.root.Mounts = kept.Channel, kept.UsesLeft, kept.Mounts
	}
	if err != nil {
		p.slot.Kept = kept
		return err
	}
	watch.noteInit(p)
	defer context.AfterFunc(ctx, p.Kill)() // the request may yet wait long for its init
	timeout := p.stalls.NewTimeout(sandbox.Seconds(spec.TimeoutS))
	started, err := s.awaitStart(q)
	p.startedUs, p.deadlineUs = started.Value, started.Value+sandbox.Seconds(spec.TimeoutS).Microseconds()
	if err == nil {
		p.timeout = timeout
		p.stalls.Watch(timeout, p.init, started)
	}
	return err
}

// awaitStart sends the init its request, and takes the files that come before the answer.
func (s *startup) awaitStart(q *wire.Request) (started wire.Frame, err error) {
	if q.FollowsOrderNext {
		started, err = s.awaitNext(q)
		return started, err
	}
	return s.process.backend.start(s.process, q)
}

func (s *startup) takeFiles(f wire.Frame, err error) (wire.Frame, error) {
	p := s.process
	for ; err == nil && f.Kind != wire.FrameOK; f, err = p.init.Receive() {
		switch {
		case f.Kind == wire.FrameView:
			p.enclosure.slots.KeepView(p.slot, p.root.Root, pool.View{Namespace: f.File, MadeNs: f.Value, UsedAt: time.Now()})
		case f.Kind == wire.FrameWatchedMounts:
			p.root.TakeMounts(f.Body)
		case f.File == nil:
			return wire.Frame{}, wire.ErrNoDescriptor
		case f.Kind == wire.FrameBase && p.container != nil && f.Value >= 0 && f.Value < pool.FilesPerBase:
			p.container.Base.Replace(f, p.root.BeganNs)
		case f.Kind == wire.FrameOverlay && p.container != nil:
			p.container.Overlay = f.File
			p.enclosure.gate.Leave(p.pass)
		default:
			f.File.Close()
			return wire.Frame{}, wire.ErrBadFrame
		}
	}
	return f, err
}
