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
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func (e *enclosure) Start(ctx context.Context, id sandbox.ID, spec *sandbox.Spec, done func(*apiv1.Result), gone func()) (runtime.Process, error) {
	if err := e.use(); err != nil {
		return nil, err
	}
	e.occupancy.add(1)
	watch := watchStart(ctx, func() {
		e.logger.Warn("a sandbox is lost", "id", id, "because", runtime.ErrStalled)
		done(nil)
	})
	p, err := e.startProcess(ctx, id, spec, watch)
	if watch.initLeft = err == errInitLeft; watch.initLeft {
		p, err = e.startProcess(ctx, id, spec, watch)
	}
	if errors.Is(err, errDiskRefused) {
		e.containers.scratch.discardFree() // what spoiled one has probably spoiled them all
		p, err = e.startProcess(ctx, id, spec, watch)
	}
	if errors.Is(err, errCgroupRemoved) {
		e.slots.spoilThoseWithoutCgroups()
		p, err = e.startProcess(ctx, id, spec, watch)
	}
	if !watch.stop() {
		if err == nil {
			p.finish(func(*apiv1.Result) {})
		}
		watch.report()
		err = runtime.ErrStalled
	}
	if err != nil {
		e.occupancy.add(-1)
		e.users.Done()
		return nil, err
	}
	e.guard.add(p)
	p.suspension.keepsFiles = spec.SnapshotAtExit
	p.memoryRequestBytes, p.cpuBudget = int64(sandbox.MemoryRequestMiB(spec))<<20, newCPUBudget(spec.CpuTimeS)
	p.limitCPUTime()
	e.lend(p, spec)
	// This goroutine sleeps until the end. Its stack is about 1% of what the kernel spends.
	go func() {
		defer e.users.Done()
		defer e.occupancy.add(-1)
		p.finish(done)
		p.isGone.Store(true)
		gone()
	}()
	return p, nil
}

func (e *enclosure) startProcess(ctx context.Context, id sandbox.ID, spec *sandbox.Spec, watch *startWatch) (*process, error) {
	p := &process{enclosure: e, id: id, env: withThreadPools(spec), outputFiles: spec.OutputFiles, memoryBytes: int64(spec.MemoryMib) << 20, idle: spec.Idle}
	p.live, p.end = context.WithCancelCause(context.Background())
	p.visitor.offers = make(chan channel)
	p.probe.answer = make(chan struct{}, 1)
	p.hostFaults.refusedForks = e.forks.refused()
	err := p.start(ctx, spec, watch)
	if err == nil {
		return p, nil
	}
	p.end(err) // which closes its gateway
	p.storage().close(err == ctx.Err() && p.init.File == nil || errors.Is(err, runtime.ErrProgramsFault))
	return nil, err
}

func (p *process) start(ctx context.Context, spec *sandbox.Spec, watch *startWatch) (err error) {
	e := p.enclosure
	p.tenant = new(sandbox.TenantOf(spec.Run))
	root, ok := e.roots[spec.Root]
	if !ok {
		return fmt.Errorf("this worker has no root named %q", spec.Root)
	}
	if e.lean && len(spec.AllowNetwork) > 0 {
		return errLeanHasNoNetwork
	}
	if hasImage := len(spec.PinnedImage) > 0; e.mayKeepInit(spec, root, hasImage) {
		p.initKey = initKey{root, spec.Run, hasImage}
	}
	p.pass = e.passGate(spec, p.initKey)
	defer e.gate.leave(p.pass)
	p.container, err = e.containers.newContainer(spec)
	if err == nil {
		p.upper, err = e.containers.newUpper(spec, e.rootDirs[spec.Root])
	}
	if err != nil {
		return err
	}
	p.hostFaults.delays = p.delays()
	p.maxProcesses = e.maxProcesses(spec)
	wanted := p.initKey
	if p.container != nil && wanted.root == nil {
		wanted = initKey{run: spec.Run}
	}
	p.slot, err = e.slots.take(limitsOf(spec, p.maxProcesses), wanted, *p.tenant)
	if err == nil {
		err = ctx.Err()
	}
	if err == nil {
		err = p.launch(ctx, spec, root, watch)
	}
	e.gate.leave(p.pass)
	e.forks.excuse(err)
	failed, _ := errors.AsType[*failure](err)
	hasNotRun := p.init.File == nil || failed != nil
	isBroken := err != nil && p.slot != nil && hasNotRun && p.slot.lacksCgroup()
	switch {
	case err == nil || p.slot == nil:
		return err
	case p.init.File == nil:
		p.hostFaults.traces.end()
		if isBroken {
			p.slot.spoil()
		}
		e.slots.give(p.slot)
	default:
		p.init.hangUp()
		_ = p.collect(func(*apiv1.Result) {})         // the error that matters is the first
		if errors.Is(err, runtime.ErrProgramsFault) { // unless the host has failed too
			err = cmp.Or(p.hostFaults.loss(), err)
		}
		p.slot.spoil()
		e.slots.give(p.slot)
	}
	switch {
	case isBroken:
		return fmt.Errorf("%w: %w", errCgroupRemoved, err)
	case failed == nil && ctx.Err() != nil: // the init has gone because we hung up
		return ctx.Err()
	case failed != nil && p.container != nil && p.container.overlay == nil && failed.errno != unix.EAGAIN:
		return fmt.Errorf("%w: %w", errDiskRefused, err)
	case failed != nil || errors.Is(err, unix.EMFILE) || err == errInitLeft:
		return err
	case e.fenceExplains():
		return runtime.ErrFenced
	}
	return fmt.Errorf("reach the sandbox's init: %w", err)
}

// launch writes what run_init reads, in helper/src/init.c.
func (p *process) launch(ctx context.Context, spec *sandbox.Spec, root *root, watch *startWatch) (err error) {
	e, q := p.enclosure, newRequest()
	defer q.close()
	uid, err := p.uidOf(p.slot)
	if err != nil {
		return err
	}
	if err := p.hostFaults.traces.begin(e, uid, p.memoryBytes, p.storage(), spec.Root); err != nil {
		return err
	}
	kept := p.takeKeptInit(watch)
	p.usageBefore = p.slot.beginUsage()
	p.stalls.begin(p.slot, &e.cpus, spec.CpuMillis, p.usageBefore.cpu, p.storage().newDiskWait(), p.container.newImageWait())
	p.stalls.root = newRootWait(e.rootDevices[p.hostFaults.traces.rootDir])
	p.earlierBuffers = p.slot.cgroups.bufferBytes()
	p.root = newRootWatch(root)
	if kept != nil {
		err = p.describeNext(q, spec)
	} else {
		q.number(forSandbox)
		err = p.describeNamespaces(q, spec, uid)
	}
	e.noteDrawn()
	if err == nil {
		err = p.slot.setPidsMax(p.maxProcesses + p.slot.cgroups.initThreads())
	}
	if err == nil {
		err = p.describeSandbox(q, spec, runtime.TemplateOf(ctx))
	}
	if err == nil && e.fenced() { // the wait at the gate may have been long
		err = runtime.ErrFenced
	}
	if err == nil && kept == nil {
		p.probe.asking.Lock() // its gateway is already serving, and will read this
		p.init, err = e.spawner.branch(orderBranch, 0)
		p.probe.asking.Unlock()
	} else if err == nil {
		p.init, p.initUsesLeft, p.root.mounts = kept.channel, kept.usesLeft, kept.mounts
	}
	if err != nil {
		p.slot.kept = kept
		return err
	}
	watch.noteInit(p)
	defer context.AfterFunc(ctx, p.Kill)() // the request may yet wait long for its init
	timeout := p.stalls.newTimeout(sandbox.Seconds(spec.TimeoutS))
	started, err := p.awaitStart(q)
	p.startedUs, p.deadlineUs = started.value, started.value+sandbox.Seconds(spec.TimeoutS).Microseconds()
	if err == nil {
		p.timeout = timeout
		p.stalls.watch(timeout, p.init, started)
	}
	return err
}

// awaitStart sends the init its request, and takes the files that come before the answer.
func (p *process) awaitStart(q *request) (started frame, err error) {
	if q.followsOrderNext {
		started, err = p.awaitNext(q)
		return started, err
	}
	return p.takeFiles(p.init.call(q))
}

func (p *process) takeFiles(f frame, err error) (frame, error) {
	for ; err == nil && f.kind != frameOK; f, err = p.init.receive() {
		switch {
		case f.kind == frameView:
			p.enclosure.views.keep(p.viewKey(), keptView{f.file, f.value, time.Now()})
		case f.kind == frameWatchedMounts:
			p.root.takeMounts(f.body)
		case f.file == nil:
			return frame{}, errNoDescriptor
		case f.kind == frameBase && p.container != nil && f.value >= 0 && f.value < filesPerBase:
			p.container.base.replace(f, p.root.beganNs)
		case f.kind == frameOverlay && p.container != nil:
			p.container.overlay = f.file
			p.enclosure.gate.leave(p.pass)
		default:
			f.file.Close()
			return frame{}, errBadFrame
		}
	}
	return f, err
}
