package linux

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// This is the worker's side of helper/src/visitor.c. command.go, files.go and network.go have the visits.

const (
	visitExec = iota
	visitReadFile
	visitWriteFile
	visitConnect
	visitBroker
	visitNetwork
)

// maxVisits bounds the calls in progress in one sandbox, each of which is a process outside its limits.
const maxVisits = 128

// A visitor has two threads, and about half a MiB. A sandbox's needs include a few.
const processesPerVisit, includedVisits = 2, 3

var errTooManyCalls = sandbox.Refused("the worker has all the calls in progress that its ulimit -n allows")

// visitors makes those of one sandbox.
type visitors struct {
	process *process
	kept    keptVisitor
}

// A visit is the worker's end of one visitor.
type visit struct {
	wire.Channel
	process *process
	ctx     context.Context
	undo    [2]func() bool
	release func()
}

// visit makes a visitor, which ends with ctx or the sandbox. The caller must call end.
func (vs *visitors) visit(ctx context.Context) (*visit, error) {
	return vs.visitBy(ctx, wire.Channel{})
}

// visitBy takes a visitor that has stayed, or none.
func (vs *visitors) visitBy(ctx context.Context, visitor wire.Channel) (_ *visit, err error) {
	p := vs.process
	defer func() {
		if err != nil {
			visitor.Close()
		}
	}()
	if p.enclosure.Fenced() {
		return nil, p.explain(runtime.ErrFenced)
	}
	release, err := vs.reserveVisit()
	if err != nil {
		return nil, err
	}
	p.watchForPauses(time.Now())
	p.stalls.Parking.ExpectVisit()
	if visitor.File == nil {
		visitor, err = p.branch(wire.OrderBranch, 0)
	}
	if err != nil {
		release()
		return nil, err
	}
	p.visitsEver.Add(1)
	return &visit{Channel: visitor, process: p, ctx: ctx, release: release, undo: [2]func() bool{
		context.AfterFunc(ctx, func() { visitor.Close() }),
		context.AfterFunc(p.live, visitor.StopListening),
	}}, nil
}

// reserveVisit takes what one more visitor needs of the worker and its host.
func (vs *visitors) reserveVisit() (release func(), err error) {
	p := vs.process
	e, visits := p.enclosure, int64(p.visits.Add(1))
	var loan admission.Supplies
	leave := func() {
		if p.visits.Add(-1); loan.Processes > 0 {
			e.lender.Repay(loan)
		}
	}
	switch wanted := (admission.Supplies{Processes: processesPerVisit, MemoryMiB: visits % 2}); {
	case visits > maxVisits:
		err = sandbox.Refused("the sandbox has %d calls in progress", maxVisits)
	case visits <= includedVisits || e.lender == nil:
	case e.lender.Borrow(wanted):
		loan = wanted
	case p.slot.Cgroups.IsFull(p.maxProcesses/2 - visits*processesPerVisit): // or else it takes some that the sandbox is far from using
		err = sandbox.Refused("the worker's host has no room for more than the sandbox's %d calls in progress", visits-1)
	}
	if err == nil && !e.calls.TryAcquire(1) {
		err = errTooManyCalls
	}
	if err != nil {
		leave()
		return nil, err
	}
	return func() {
		e.calls.Release(1)
		leave()
	}, nil
}

// branch sends the init an order with a new channel.
func (p *process) branch(kind wire.OrderKind, value int64) (wire.Channel, error) {
	if p.live.Err() != nil {
		return wire.Channel{}, context.Cause(p.live)
	}
	c, err := p.init.Branch(kind, value)
	return c, p.explain(err)
}

// end closes the channel, which kills whatever the visitor is still running.
func (v *visit) end() {
	v.undo[0]()
	v.undo[1]()
	v.Close()
	v.release()
}

// ask sends the request, and closes it.
func (v *visit) ask(q *wire.Request) {
	defer q.Close()
	if v.Send(q) != nil {
		v.HangUp() // the reason why is waiting to be read
	}
}

// next returns the visitor's next frame, its *failure, or why there is neither.
func (v *visit) next() (wire.Frame, error) {
	f, err := v.Receive()
	v.process.blameOwnLimit(err)
	v.process.enclosure.forks.Excuse(err)
	if _, failed := errors.AsType[*wire.Failure](err); failed || err == nil {
		return f, err
	} else if v.ctx.Err() != nil {
		return f, context.Cause(v.ctx)
	}
	return f, v.process.explain(err)
}

// explain says why a helper cannot be reached. A visitor's death is heard of a little before the sandbox's end.
func (p *process) explain(err error) error {
	const hearingTime = 2 * time.Second
	if err == nil {
		return nil
	}
	if errors.Is(err, unix.EMFILE) && p.live.Err() == nil {
		return sandbox.Refused("the worker has no descriptor to spare")
	}
	patience := hearingTime
	if p.enclosure.Fenced() { // the end is certain, but a fence kills programs well before their helpers
		patience = kernel.DyingTime
	}
	select {
	case <-p.live.Done():
		return context.Cause(p.live)
	case <-time.After(patience):
		return sandbox.Unavailable("the call was cut short inside the sandbox: %v", err)
	}
}

func (p *process) Lifetime() (startedUs, deadlineUs int64) {
	p.timing.Lock()
	defer p.timing.Unlock()
	return p.startedUs, p.deadlineUs + p.suspension.pausedFor().Microseconds()
}

// SetTimeout waits for the init's answer, since the old deadline may pass first.
func (p *process) SetTimeout(timeout time.Duration) error {
	if err := p.suspension.admit(); err != nil {
		return err
	}
	defer p.suspension.leave()
	p.timing.Lock()
	defer p.timing.Unlock()
	p.stalls.Restart(p.timeout, timeout)
	reply, err := p.branch(wire.OrderTimeout, timeout.Microseconds())
	if err != nil {
		return err
	}
	defer reply.Close()
	defer context.AfterFunc(p.live, reply.StopListening)()
	answer, err := reply.Receive()
	if err == nil {
		p.deadlineUs = answer.Value
	}
	return p.explain(err)
}
