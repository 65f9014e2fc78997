package linux

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/meter"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const defaultRows, defaultColumns = 24, 80

// A command is the worker's end of one Exec.
type command struct {
	*visit
	pid, visitorPid uint32 // in the sandbox
	startErr        error  // for Follow to report
	killsBefore     int64
	killsAtExit     atomic.Pointer[int64] // nil unless its ending has waited for a filter
	delaysBefore    delays
	hostFrozen      time.Duration // the longest freeze of its host, if its sandbox has ended under it
	stopTimer       func()
	startedAwake    time.Duration
	timeout         *meter.Timeout
	cpuBudget       *cpuBudget
	boundUsage      func(*apiv1.Usage)
	cpuIfAlone      func() time.Duration                        // nil without a cpuBudget
	cpuOfEnded      func() (used, sinceLastEnded time.Duration) // likewise
	stopBudget      func()
	stdin           wire.Channel  // to the visitor, if the command has any input
	fed             chan struct{} // closed once the request's own stdin has been written
	// visitorTaken is set by a kill, which hangs up on the visitor, or by the keeping of it for the next command. Only the first happens.
	visitorTaken atomic.Bool
}

// Exec writes what serve_exec reads, in helper/src/visitor.c.
func (p *process) Exec(ctx context.Context, req *apiv1.ExecRequest) (_ runtime.Command, err error) {
	if err := p.container.CheckUser(req.User); err != nil {
		return nil, err
	}
	if req.CpuTimeS > 0 && !p.backend.isOnHostKernel() {
		return nil, sandbox.BadRequest("a command cannot have cpu_time_s in a sandbox that has its own kernel: give it to the create")
	}
	if err := p.suspension.admit(); err != nil {
		return nil, err
	}
	defer p.suspension.leave()
	kills, err := p.vouch()
	if err != nil {
		return nil, err
	}
	c, q := &command{killsBefore: kills, delaysBefore: p.hostFaults.delaysBeforeCommand(), stopTimer: func() {}, fed: make(chan struct{})}, wire.NewRequest()
	defer q.Close()
	c.delaysBefore.outputIsVerdict = req.OutputIsVerdict
	q.Number(visitExec)
	stdin := runtime.ContentOf(ctx, req.Stdin)
	stdinStaysOpen := req.OpenStdin || req.Terminal != nil
	if stdinStaysOpen || stdin.Size() > 0 {
		c.stdin, err = q.Channel()
	} else {
		q.File(nil)
	}
	q.Number(terminalSize(req.Terminal))
	q.Number(int64(req.KillScope))
	err = p.explain(cmp.Or(err, p.describe(q, req, nil, p.backend.cgroupsToJoin(p.slot))))
	if err == nil {
		kept := p.visitors.kept.take()
		q.FollowsOrderNext = kept.File != nil
		c.visit, err = p.visitors.visitBy(ctx, kept)
	}
	if err != nil {
		c.stdin.Close()
		return nil, err
	}

	c.boundUsage = p.backend.beginCommand(p)
	if req.CpuTimeS > 0 {
		c.cpuIfAlone, c.cpuOfEnded = p.meterCommand(), c.meterEnded(p)
	}
	c.timeout = p.stalls.NewTimeout(cmp.Or(sandbox.Seconds(req.TimeoutS), sandbox.MaxTimeout))
	p.hostFaults.beginCommand(c.delaysBefore)
	c.ask(q)
	started, err := c.next()
	if failed, ok := errors.AsType[*wire.Failure](err); ok && !failed.Own {
		p.hostFaults.endCommand()
		c.end()
		c.stdin.Close()
		return nil, refuseCommand(failed)
	}
	c.pid, c.visitorPid, c.startErr = uint32(started.Number()), uint32(started.NumberAt(1)), err
	c.startedAwake = p.suspension.runningTime()
	p.stalls.Watch(c.timeout, c.Channel, started)
	c.cpuBudget = newCPUBudget(req.CpuTimeS)
	c.stopBudget = c.limitCPUTime()
	p.raiseOOMScore()
	if req.TimeoutS > 0 {
		c.keepTime(sandbox.Seconds(req.TimeoutS))
	}
	if c.stdin.File != nil {
		go c.feed(stdin.Open(), stdinStaysOpen)
	}
	return c, nil
}

// keepTime ends a command that has spent its time waiting for its caller to read or write. Its visitor does not count
// such waits, since it cannot tell them from a pause of the worker.
func (c *command) keepTime(timeout time.Duration) {
	ctx, stop := context.WithCancel(c.process.live)
	c.stopTimer = stop
	go func() {
		if c.process.enclosure.awake.Sleep(ctx, timeout) {
			_ = c.Order(wire.OrderTimeout, 0)
		}
	}()
}

func refuseCommand(failed *wire.Failure) error {
	return sandbox.Refused("the worker's host could not start the command: %v", failed)
}

// terminalSize is 0 for no terminal.
func terminalSize(t *apiv1.Terminal) int64 {
	if t == nil {
		return 0
	}
	return int64(cmp.Or(t.Rows, defaultRows))<<16 | int64(cmp.Or(t.Columns, defaultColumns))
}

func (c *command) feed(stdin io.ReadCloser, staysOpen bool) {
	defer close(c.fed)
	c.process.files.sendContent(c.stdin, stdin)
	if !staysOpen {
		c.stdin.HangUp()
	}
}

func (c *command) Pid() uint32 { return c.pid }

func (c *command) Elapsed() time.Duration {
	if !c.process.hostFaults.wouldScoreTimeout(c.delaysBefore) {
		return 0
	}
	return c.process.suspension.runningTime() - c.startedAwake - c.process.stalls.Since(c.timeout)
}

func (c *command) Follow(emit func(*apiv1.ExecEvent) error) error {
	defer c.stdin.Close()
	defer c.end()
	defer c.stopTimer()
	defer c.stopBudget()
	defer c.process.stalls.Forget(c.timeout)
	exit, err := c.forwardOutput(emit)
	c.process.hostFaults.endCommand()
	if errors.Is(err, runtime.ErrEnded) && c.startErr == nil {
		exit, err = &apiv1.ExecEvent_Exit{ExitCode: runtime.KilledExitCode, Reason: apiv1.Reason_killed}, nil
	}
	if failed, ok := errors.AsType[*wire.Failure](err); ok {
		exit, err = c.reportFailure(failed, emit)
	}
	if err != nil {
		return err
	}
	if exit.Usage == nil {
		exit.Usage = c.process.hostFaults.freezesSince(c.delaysBefore, c.hostFrozen)
	}
	exit.Usage.StalledS, exit.Usage.Starved = c.process.stalls.Since(c.timeout).Seconds(), c.process.stalls.Starved(c.timeout)
	exit.Reason = c.process.hostFaults.memory(0).Blame(exit.Reason, exit.ExitCode)
	return emit(&apiv1.ExecEvent{Exit: exit})
}

func (c *command) reportFailure(failed *wire.Failure, emit func(*apiv1.ExecEvent) error) (*apiv1.ExecEvent_Exit, error) {
	if _, err := c.process.vouch(); err != nil {
		return nil, err
	}
	if !failed.Own {
		// If the visitor lives to send an ending, it was the command that failed, before its exec.
		if f, err := c.next(); err == nil && f.Kind == wire.FrameEnded {
			return nil, refuseCommand(failed)
		}
		return nil, sandbox.Unavailable("the worker's host failed while the command ran: %v", failed)
	}
	exit := &apiv1.ExecEvent_Exit{ExitCode: 127, Reason: apiv1.Reason_failed_to_start}
	if failed.Errno == unix.EACCES { // the shell's two codes
		exit.ExitCode = 126
	}
	return exit, emit(&apiv1.ExecEvent{Stderr: fmt.Appendln(nil, failed)})
}

func (c *command) forwardOutput(emit func(*apiv1.ExecEvent) error) (*apiv1.ExecEvent_Exit, error) {
	var last []wire.Frame // whose files are complete once the visitor has ended
	defer func() {
		for _, f := range last {
			f.File.Close()
		}
	}()
	var f wire.Frame
	err, drained := c.startErr, false
	for err == nil && f.Kind != wire.FrameEnded {
		f, err = c.next()
		switch f.Kind {
		case wire.FrameStdout, wire.FrameStderr:
			err = emit(outputEvent(f.Body, f.Kind == wire.FrameStderr))
		case wire.FrameLastOutput:
			last = append(last, f)
		case wire.FrameAwaitsFilter:
			kills, _ := c.process.vouch() // a loss is found again at the ending
			c.killsAtExit.Store(&kills)
		case wire.FrameDrained:
			drained, c.hostFrozen = true, time.Duration(f.Value)*time.Microsecond
		}
	}
	if errors.Is(err, runtime.ErrEnded) && c.startErr == nil && !drained {
		return nil, sandbox.Unavailable("the sandbox has ended, and its host was too slow to pass on the command's last output and exit")
	}
	if err == nil || errors.Is(err, runtime.ErrEnded) {
		err = cmp.Or(forwardLastOutput(last, emit), err)
	}
	if err != nil {
		return nil, err
	}
	return c.parseExit(f)
}

func outputEvent(data []byte, isStderr bool) *apiv1.ExecEvent {
	if isStderr {
		return &apiv1.ExecEvent{Stderr: data}
	}
	return &apiv1.ExecEvent{Stdout: data}
}

// forwardLastOutput reads what send_output writes, in helper/src/drain.c.
func forwardLastOutput(last []wire.Frame, emit func(*apiv1.ExecEvent) error) error {
	const pieceBytes = 64 << 10
	for _, f := range last {
		if f.File == nil {
			return sandbox.Unavailable("the command's last output is missing: %v", wire.ErrNoDescriptor)
		}
		for offset := int64(0); ; offset += pieceBytes {
			piece := make([]byte, pieceBytes)
			size, _ := f.File.ReadAt(piece, offset) // a file in memory fails only at its end
			if size == 0 {
				break
			}
			if err := emit(outputEvent(piece[:size], f.Value == 1)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *command) parseExit(ending wire.Frame) (*apiv1.ExecEvent_Exit, error) {
	result, last, err := c.process.parseEnding(ending, c.timeout)
	if err != nil {
		return nil, err
	}
	switch {
	case last.overdue > 0 && last.timeout.Passed(result.Reason):
		_ = c.Order(wire.OrderTooLate, 0) // its visitor may have nothing left to kill
	case last.overdue == 0 && c.cpuBudget == nil && !c.visitorTaken.Swap(true): // a budget's kill could reach the next command
		c.keepVisitor()
	}
	return c.judge(result, last)
}

func (c *command) WriteStdin(ctx context.Context, data []byte, last bool) (written int, err error) {
	select {
	case <-c.fed:
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	if len(data) > 0 {
		written, err = writeUntil(ctx, c.stdin.File, data)
	}
	switch {
	case err != nil && ctx.Err() != nil:
		return written, ctx.Err()
	case err != nil:
		return written, c.explainClosedStdin(err)
	case last:
		c.stdin.HangUp()
	}
	return written, nil
}

// explainClosedStdin blames the command only if its sandbox is still sound.
func (c *command) explainClosedStdin(err error) error {
	p := c.process
	if p.enclosure.Fenced() || !p.probe.awaitInit() {
		return p.explain(err)
	}
	if _, lost := p.vouch(); lost != nil {
		return lost
	}
	return sandbox.Conflict("the command has ended, or has closed its stdin")
}

// writeUntil stops when ctx ends, and leaves the file fit for more.
func writeUntil(ctx context.Context, file *os.File, data []byte) (int, error) {
	interrupted := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		_ = file.SetWriteDeadline(time.Now())
		close(interrupted)
	})
	written, err := file.Write(data)
	if !stop() {
		<-interrupted
		_ = file.SetWriteDeadline(time.Time{})
	}
	return written, err
}

// An order that cannot be sent is for a command that has ended.

func (c *command) Signal(signal int) {
	if signal != sandbox.SIGKILL {
		_ = c.Order(wire.OrderSignal, int64(signal))
	} else if !c.visitorTaken.Swap(true) {
		c.killDescendants()
	}
}

func (c *command) Cancel() {
	if !c.visitorTaken.Swap(true) {
		c.HangUp()
	}
}

// killDescendants widens the command's kill scope, by which a hang-up kills.
func (c *command) killDescendants() {
	_ = c.Order(wire.OrderSignal, sandbox.SIGKILL)
	c.HangUp()
}

func (c *command) Resize(t *apiv1.Terminal) { _ = c.Order(wire.OrderResize, terminalSize(t)) }
