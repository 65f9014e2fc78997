package linux

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// scratchFraction of a sandbox's memory may be files. They count as memory too, and this way a
// program that fills its disk is told so, instead of being killed.
const scratchFraction = 2

// slowDeath is how long a fenced sandbox may take to go before its CPU limit is suspected.
const slowDeath = time.Second

// writableRoot stands in for the number of a template.
const writableRoot = -1

var defaultEnv = map[string]string{
	"PATH": "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin",
	"HOME": runtime.WorkDir,
	"LANG": "C.UTF-8",
}

// A process is the worker's end of one sandbox.
type process struct {
	enclosure      *enclosure
	id             sandbox.ID
	env            map[string]string
	outputFiles    []string
	idle           bool
	wayOut         wayOut
	memoryBytes    int64
	maxProcesses   int64
	usageBefore    usageBefore
	stalls         stallMeter
	timeout        *timeout // its own, once it has started
	earlierBuffers int64    // bytes that the connections of its berth's earlier sandboxes held at its start
	berth          *berth
	container      *container // nil unless it has an image
	upper          *container // nil unless its writable root has a disk
	init           channel
	initKey        initKey
	initUsesLeft   int
	probe          probe
	visitor        keptVisitor
	brokerThreads  brokerThreads
	startedUs      int64
	visits         atomic.Int32
	dialled        atomic.Int32
	needsWorker    atomic.Bool // it has been dialled, or has called for a broker, so a pause of the worker can hold it up
	standing       standing
	root           rootWatch
	suspension     suspension

	memoryRequestBytes int64
	cpuBudget          *cpuBudget
	eviction           atomic.Pointer[apiv1.Eviction]
	isGone             atomic.Bool // and so is the memory of its processes

	timing     sync.Mutex // guards deadlineUs, and is held while the init is asked to move it
	deadlineUs int64

	// live ends when no more code can run, or it is known that there will be no result. Its cause is what calls then get.
	live context.Context
	end  context.CancelCauseFunc
}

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
		e.berths.spoilThoseWithoutCgroups()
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
	p.standing.refusedForks = e.forks.refused()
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
	root, ok := e.roots[spec.Root]
	if !ok {
		return fmt.Errorf("this worker has no root named %q", spec.Root)
	}
	if e.lean && len(spec.AllowNetwork) > 0 {
		return errLeanHasNoNetwork
	}
	p.container, err = e.containers.newContainer(spec)
	if err == nil {
		p.upper, err = e.containers.newUpper(spec, e.rootDirs[spec.Root])
	}
	if err != nil {
		return err
	}
	p.standing.delays = p.delays()
	p.maxProcesses = e.maxProcesses(spec)
	if e.mayKeepInit(spec, root, p.container) {
		p.initKey = initKey{root, spec.Run}
	}
	var pass pass
	if !e.berths.hasInitFor(p.initKey) { // or else it will take few of the host's locks
		pass = e.gate.enterFor(p.container)
	}
	wanted := p.initKey
	if p.container != nil {
		wanted = initKey{run: spec.Run}
	}
	p.berth, err = e.berths.take(limitsOf(spec, p.maxProcesses), wanted)
	if err == nil {
		err = ctx.Err()
	}
	if err == nil {
		err = p.launch(ctx, spec, root, watch)
	}
	e.gate.leave(pass)
	e.forks.excuse(err)
	failed, _ := errors.AsType[*failure](err)
	hasNotRun := p.init.File == nil || failed != nil
	isBroken := err != nil && p.berth != nil && hasNotRun && p.berth.lacksCgroup()
	switch {
	case err == nil || p.berth == nil:
		return err
	case p.init.File == nil:
		p.standing.traces.end()
		if isBroken {
			p.berth.spoil()
		}
		e.berths.give(p.berth)
	default:
		p.init.hangUp()
		_ = p.collect(func(*apiv1.Result) {})         // the error that matters is the first
		if errors.Is(err, runtime.ErrProgramsFault) { // unless the host has failed too
			err = cmp.Or(p.standing.loss(), err)
		}
		p.berth.spoil()
		e.berths.give(p.berth)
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

// A program that may try so many directories for its command is forked, so that its init can answer meanwhile.
// Otherwise a request could make its own start late, and so get itself lost.
const maxQuickLookUps = 32

// launch writes what run_init reads, in helper/src/init.c.
func (p *process) launch(ctx context.Context, spec *sandbox.Spec, root *root, watch *startWatch) (err error) {
	e, q := p.enclosure, newRequest()
	defer q.close()
	uid, err := p.uidOf(p.berth)
	if err != nil {
		return err
	}
	if err := p.standing.traces.begin(e, uid, p.memoryBytes, p.storage(), spec.Root); err != nil {
		return err
	}
	p.usageBefore = p.berth.beginUsage()
	p.stalls.begin(p.berth, spec.CpuMillis, p.usageBefore.cpu, p.storage().newDiskWait(), p.container.newImageWait())
	p.earlierBuffers = p.berth.cgroups.bufferBytes()
	p.root = newRootWatch(root)
	kept := p.takeKeptInit(watch)
	if kept != nil {
		p.describeNext(q, spec)
	} else {
		q.number(forSandbox)
		err = p.describeNamespaces(q, spec, uid)
	}
	e.noteDrawn()
	if err == nil {
		err = p.berth.setPidsMax(p.maxProcesses + kept.threadsIn(p.berth.cgroups))
	}
	if err == nil {
		err = p.describeSandbox(q, spec)
	}
	if err == nil && e.fenced() { // the wait at the gate may have been long
		err = runtime.ErrFenced
	}
	if err == nil && kept == nil {
		p.probe.asking.Lock() // its gateway is already serving, and will read this
		p.init, err = e.spawner.branch(orderBranch, 0)
		p.probe.asking.Unlock()
		p.initUsesLeft = newInitUses()
	} else if err == nil {
		p.init, p.initUsesLeft, p.root.mounts = kept.channel, kept.usesLeft, kept.mounts
	}
	if err != nil {
		p.berth.kept = kept
		return err
	}
	watch.noteInit(p)
	defer context.AfterFunc(ctx, p.Kill)() // the request may yet wait long for its init
	started, err := p.awaitStart(q)
	p.startedUs, p.deadlineUs = started.value, started.value+sandbox.Seconds(spec.TimeoutS).Microseconds()
	if err == nil {
		p.timeout = p.stalls.watch(p.init, sandbox.Seconds(spec.TimeoutS))
	}
	return err
}

// describeNamespaces writes what a new init reads first.
func (p *process) describeNamespaces(q *request, spec *sandbox.Spec, uid int64) error {
	root := p.root.root
	network, err := p.takeNetwork(spec.AllowNetwork)
	if err != nil {
		return err
	}
	q.file(network)
	q.number(uid)
	p.describeLimits(q, spec)
	if spec.WritableRoot && p.container == nil {
		q.number(writableRoot)
		q.text(p.berth.cgroups.berthName())
		q.keptView(p, false)
		if err := q.upper(p.upper); err != nil {
			return err
		}
		q.recipe(root.writable)
		q.texts(slices.Sorted(maps.Keys(root.writable.overlays())))
	} else {
		q.number(int64(root.number))
		q.text(p.berth.cgroups.berthName())
		q.keptView(p, p.container == nil && root.view != nil)
		q.base(p, spec)
	}
	if err := q.container(p.container); err != nil {
		return err
	}
	q.flag(p.enclosure.recentRuns.isWorthStaying(p.initKey))
	return nil
}

func (p *process) describeLimits(q *request, spec *sandbox.Spec) {
	q.number(p.berth.processRlimit(p.maxProcesses))
	q.number(int64(spec.MemoryMib) << 20 / scratchFraction)
	q.number(int64(spec.CpuMillis))
	q.number(int64(spec.MaxResultBytes))
}

// describeSandbox writes what run_sandbox reads.
func (p *process) describeSandbox(q *request, spec *sandbox.Spec) error {
	q.text(p.container.userFor(""))
	q.number(int64(len(spec.OutputFiles)))
	for _, path := range spec.OutputFiles {
		q.text(p.container.locate(path))
	}
	q.flag(len(spec.Files) > 0 || strings.Count(spec.Env["PATH"], ":") >= maxQuickLookUps)
	q.flag(spec.Idle)
	if err := q.stdin(spec.Stdin); err != nil {
		return err
	}
	command := &apiv1.ExecRequest{Command: spec.Command, TimeoutS: spec.TimeoutS}
	return p.describe(q, command, spec.Files)
}

// awaitStart sends the init its request, and takes the files that come before the answer.
func (p *process) awaitStart(q *request) (started frame, err error) {
	if q.followsOrderNext {
		started, err = p.awaitNext(q)
		return started, err
	}
	f, err := p.init.call(q)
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
			p.enclosure.gate.leave(p.container.pass)
		default:
			f.file.Close()
			return frame{}, errBadFrame
		}
	}
	return f, err
}

// stdin passes the input of a sandbox's own program as a file, so that no helper need feed it.
func (q *request) stdin(content []byte) (err error) {
	var file *os.File
	if len(content) > 0 {
		file, err = sealedFile("stdin", content)
	}
	q.file(file)
	return err
}

// describe writes what start_program reads, in helper/src/program.c.
func (p *process) describe(q *request, command *apiv1.ExecRequest, files []*apiv1.File) error {
	timeout := sandbox.Seconds(command.TimeoutS)
	if timeout == 0 {
		timeout = sandbox.MaxTimeout
	}
	q.number(timeout.Microseconds())
	if err := q.cgroups(p.berth.cgroups); err != nil {
		return err
	}
	q.flag(command.Terminal != nil)
	q.text(p.container.userFor(command.User))
	q.number(int64(len(files)))
	for _, file := range files {
		p.fileToWrite(q, file)
	}
	q.text(p.container.directory(command.Cwd))
	q.texts(command.Command)

	env := maps.Clone(p.container.defaultEnv())
	maps.Copy(env, p.env)
	maps.Copy(env, command.Env)
	env["SWARMBOX_ID"] = p.id.String()
	q.number(int64(len(env)))
	for name, value := range env {
		q.text(name + "=" + value)
	}
	return nil
}

// cgroups writes what spawn reads, in helper/src/confine.c. They are passed for each new process, so
// that no helper keeps a way into the host's files.
func (q *request) cgroups(c *cgroups) error {
	if c == nil {
		c = &cgroups{}
	}
	q.flag(c.v2)
	q.number(int64(len(c.dirs)))
	for _, dir := range c.dirs {
		entrance, err := c.openEntrance(dir)
		if err != nil {
			return err
		}
		q.file(entrance)
	}
	return nil
}

func (p *process) fileToWrite(q *request, file *apiv1.File) {
	q.text(p.container.locate(file.GetPath()))
	q.flag(file.GetExecutable())
	q.content(file.GetContent())
}

func (p *process) Kill() { p.init.hangUp() }

// finish calls done when the result is known, and returns once the sandbox is gone and its berth is free.
// There is no result if the init did not live to report: the fence has killed it, or the host has, for
// want of memory. No sandbox can. Nor is there one if the host has failed the sandbox: see standing.go.
func (p *process) finish(done func(*apiv1.Result)) {
	began, reported := time.Now(), false
	err := p.collect(func(result *apiv1.Result) {
		reported = true
		p.enclosure.exits.InTurn(func() { done(result) })
		if !p.suspension.keepsFiles {
			p.container.releaseOverlay()
		}
		p.berth.settleDebt(time.Since(began))
	})
	switch {
	case err == nil:
		p.berth.settleDebt(time.Since(began))
	case p.enclosure.fenceExplains():
		p.awaitFence()
		p.berth.unchecked = true
	default:
		p.berth.awaitVacant()
		p.berth.spoil()
		p.enclosure.logger.Warn("a sandbox's init has failed", "id", p.id, "error", err)
	}
	if !reported {
		done(nil)
	}
	p.leaveBerth()
	p.enclosure.berths.give(p.berth)
}

// collect passes on the init's result, or nil if that cannot be believed, and then waits for it to say that every process is gone.
func (p *process) collect(report func(*apiv1.Result)) error {
	defer p.init.Close()
	defer p.endBrokerThreads()
	// Hearing of a fence's deaths one by one would take half as much CPU again as the killing does.
	defer context.AfterFunc(p.enclosure.broken, p.init.stopListening)()
	result, err := p.readResult()
	if err != nil {
		p.stalls.end()
		p.lose(errors.New("its init was killed, or has failed"))
		return err
	}
	p.loseIfCutShort(p.timeout, result)
	p.completeUsage(result.Usage)
	p.cpuBudget.judge(result)
	result.RefusedDestinations = p.wayOut.refused()
	report(p.settle(result))
	gone, err := p.init.receive()
	p.giveNetwork(gone.file)
	if gone.kind == frameStays && p.initKey.run != "" {
		p.keepInit()
	}
	return err
}

// awaitFence returns when the whole enclosure is gone.
func (p *process) awaitFence() {
	for {
		select {
		case <-p.enclosure.empty:
			return
		case <-time.After(slowDeath):
			p.berth.unthrottle()
		}
	}
}

// blameMemory is for a program under which the kernel has killed something for want of memory.
// If it went on to succeed all the same, it has completed.
func blameMemory(reason apiv1.Reason, exitCode int32) apiv1.Reason {
	if reason == apiv1.Reason_completed && exitCode != 0 {
		return apiv1.Reason_out_of_memory
	}
	return reason
}

func (p *process) readResult() (*apiv1.Result, error) {
	var files []*apiv1.File
	var unread []*apiv1.UnreadFile
	var death slowDeathWatch
	var lateFailure *failure // of a start that was slow, or else of the init, which then sends no ending
	isIndex := func(n int64) bool { return n >= 0 && n < int64(len(p.outputFiles)) }
	for {
		f, err := p.init.receive()
		switch failed, _ := errors.AsType[*failure](err); {
		case failed != nil && lateFailure == nil:
			lateFailure = failed
		case err != nil && lateFailure != nil:
			return nil, lateFailure
		case err != nil:
			return nil, err
		case f.kind == frameEnded && lateFailure != nil:
			if p.hostFailedStart(lateFailure) {
				p.logLoss(lateFailure)
				p.lose(lateFailure)
			}
			return runtime.FailedToStart(lateFailure), nil
		case f.kind == frameFile && isIndex(f.value>>1):
			files = append(files, &apiv1.File{Path: p.outputFiles[f.value>>1], Executable: f.value&1 == 1, Content: f.body})
		case f.kind == frameUnreadFile && isIndex(f.value):
			unread = append(unread, &apiv1.UnreadFile{Path: p.outputFiles[f.value], Error: describeFileError(unix.Errno(f.number()))})
		case f.kind == frameWantsBroker:
			p.needsWorker.Store(true) // before the next frame, which may be the ending
			p.enclosure.users.Go(func() { p.provideBroker(f.value) })
		case f.kind == frameOK && f.value == 0: // that of a start has its time
			p.probe.noteAnswer()
		case f.kind == frameSlowToDie:
			p.noteSlowDeath(&death, f.file)
		case f.kind == frameEnded:
			result, err := p.parseEnding(f.body)
			if err != nil {
				return nil, err
			}
			result.Files, result.UnreadFiles, result.StartedUs, result.EndedUs = files, unread, p.startedUs, f.value
			return result, nil
		case f.kind != frameOK: // which follows the failure of a start
			f.file.Close()
			return nil, errBadFrame
		}
	}
}

// errBadFrame costs one sandbox its result. An init lives beside hostile code, so what it sends must
// not be able to crash the worker.
var errBadFrame = errors.New("a helper sent a frame that makes no sense")

// parseEnding reads what send_ending writes, in helper/src/program.c.
func (p *process) parseEnding(body []byte) (*apiv1.Result, error) {
	field := func(i int) int32 { return int32(binary.NativeEndian.Uint32(body[4*i:])) }
	const headerBytes = 36
	if len(body) < headerBytes || field(3) < 0 || int(field(3)) > len(body)-headerBytes {
		return nil, errBadFrame
	}
	const truncated, failedWithNetwork = 1, 2
	if field(2)&failedWithNetwork != 0 {
		p.standing.sentPackets.Store(true)
	}
	output, stdoutBytes := body[headerBytes:], field(3)
	cpuUs, peakKiB := int64(binary.NativeEndian.Uint64(body[20:])), int64(binary.NativeEndian.Uint64(body[28:]))
	return &apiv1.Result{
		ExitCode: field(0), Reason: apiv1.Reason(field(1)), Truncated: field(2)&truncated != 0,
		Stdout: output[:stdoutBytes:stdoutBytes], Stderr: output[stdoutBytes:],
		Usage: &apiv1.Usage{CpuS: float64(cpuUs) / 1e6, PeakMemoryMib: mib(peakKiB << 10), FrozenS: float64(field(4)) / 1000},
	}, nil
}
