package linux

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/meter"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/verdict"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A teardown is what a sandbox does from its init's ending until its slot is free.
type teardown struct{ process *process }

// finish calls done when the result is known, and returns once the sandbox is gone and its slot is free.
// There is no result if the init did not live to report: the fence has killed it, or the host has, for
// want of memory. No sandbox can. Nor is there one if the host has failed the sandbox: see hostfaults.go.
func (t *teardown) finish(done func(*apiv1.Result)) {
	p := t.process
	began, reported := time.Now(), false
	err := t.collect(func(result *apiv1.Result) {
		reported = true
		p.enclosure.exits.InTurn(func() { done(result) })
		if !p.suspension.keepsFiles {
			p.container.ReleaseOverlay()
		}
		p.slot.SettleDebt(time.Since(began))
	})
	switch {
	case err == nil:
		p.slot.SettleDebt(time.Since(began))
	case p.enclosure.FenceExplains():
		t.awaitFence()
		p.slot.Unchecked = true
	default:
		p.slot.AwaitVacant()
		t.removeAbandonedScratch()
		p.slot.Spoil()
		p.enclosure.logger.Warn("a sandbox's init has failed", "id", p.id, "error", err)
	}
	if !reported {
		done(nil)
	}
	p.enclosure.recentRuns.noteEnd(p.initKey)
	t.leaveSlot()
	p.enclosure.slots.Give(p.slot)
}

// collect passes on the init's result, or nil if that cannot be believed, and then waits for it to say that every process is gone.
func (t *teardown) collect(report func(*apiv1.Result)) error {
	p := t.process
	defer p.init.Close()
	defer p.brokers.end()
	// Hearing of a fence's deaths one by one would take half as much CPU again as the killing does.
	defer context.AfterFunc(p.enclosure.Broken, p.init.StopListening)()
	result, last, err := t.readResult()
	if err != nil {
		p.stalls.End()
		p.lose(errors.New("its init was killed, or has failed"))
		return err
	}
	t.completeUsage(result.Usage)
	p.imports.discount(result.Usage)
	result.RefusedDestinations = p.wayOut.refused()
	report(p.hostFaults.settle(result, last))
	gone, err := p.init.Receive()
	p.wayOut.giveNetwork(gone.File)
	if gone.Kind == wire.FrameStays && p.initKey.Root != nil {
		t.keepInit()
	}
	return err
}

// awaitFence returns when the whole enclosure is gone.
func (t *teardown) awaitFence() {
	for {
		select {
		case <-t.process.enclosure.Empty:
			return
		case <-time.After(cgroup.SlowDeath):
			t.process.slot.Unthrottle()
		}
	}
}

func (t *teardown) readResult() (_ *apiv1.Result, none lastReading, _ error) {
	p := t.process
	var files []*apiv1.File
	var unread []*apiv1.UnreadFile
	var death slowDeathWatch
	var lateFailure *wire.Failure // of a start that was slow, or else of the init, which then sends no ending
	isIndex := func(n int64) bool { return n >= 0 && n < int64(len(p.outputFiles)) }
	for {
		f, err := p.init.Receive()
		switch failed, _ := errors.AsType[*wire.Failure](err); {
		case failed != nil && lateFailure == nil:
			lateFailure = failed
		case err != nil && lateFailure != nil:
			return nil, none, lateFailure
		case err != nil:
			return nil, none, err
		case f.Kind == wire.FrameEnded && lateFailure != nil:
			if p.hostFaults.hostFailedStart(lateFailure) {
				p.logLoss(lateFailure)
				p.lose(lateFailure)
			}
			return runtime.FailedToStart(lateFailure), none, nil
		case f.Kind == wire.FrameFile && isIndex(f.Value>>1):
			files = append(files, &apiv1.File{Path: p.outputFiles[f.Value>>1], Executable: f.Value&1 == 1, Content: f.Body})
		case f.Kind == wire.FrameUnreadFile && isIndex(f.Value):
			unread = append(unread, &apiv1.UnreadFile{Path: p.outputFiles[f.Value], Error: describeFileError(unix.Errno(f.Number()))})
		case f.Kind == wire.FrameWantsBroker && len(f.Body) == wire.NumberBytes:
			askedNs := int64(binary.NativeEndian.Uint64(f.Body)) * 1000
			p.watchForPauses(time.Now().Add(time.Duration(askedNs - kernel.ClockNs(unix.CLOCK_MONOTONIC))))
			p.needsWorker.Store(true) // before the next frame, which may be the ending
			p.enclosure.Users.Go(func() { p.brokers.provide(f.Value) })
		case f.Kind == wire.FrameOK && f.Value == 0: // that of a start has its time
			p.probe.noteAnswer(f.Number())
		case f.Kind == wire.FrameExecuted:
			p.stalls.NoteSlowStart(p.timeout, time.UnixMicro(f.Value))
		case f.Kind == wire.FrameImported && p.imports != nil:
			p.endImports(f)
		case f.Kind == wire.FramePrinted:
			p.inspector.notePrinted()
		case f.Kind == wire.FrameAsksOfImage:
			p.container.TellImageWaited(f.File)
		case f.Kind == wire.FrameSlowToDie:
			t.noteSlowDeath(&death, f.File)
		case f.Kind == wire.FrameEnded:
			result, last, err := p.parseEnding(f, p.timeout)
			if err != nil {
				return nil, none, err
			}
			if last.undrained && len(files) > 0 && p.files.writes.Load() > 0 {
				p.logLoss(errWriteCutShort)
				p.lose(errWriteCutShort)
			}
			p.hostFaults.forgetDiskDelaysOfStart(time.UnixMicro(result.EndedUs), last)
			result.Files, result.UnreadFiles, result.StartedUs = files, unread, p.startedUs
			return result, last, nil
		case f.Kind != wire.FrameOK: // which follows the failure of a start
			f.File.Close()
			return nil, none, wire.ErrBadFrame
		}
	}
}

// A lastReading is what a helper has measured of a program, beside its result.
type lastReading struct {
	threads         meter.LastThreads
	waitedForWorker time.Duration   // its output and input did
	lived           time.Duration   // since its exec
	overdue         time.Duration   // it ran on past its deadline, which was not yet final
	undrained       bool            // calls in its sandbox were cut short
	unreported      bool            // its guest has not said how it ended
	timeout         verdict.Timeout // what the meter makes of these
}

// parseEnding reads what send_ending writes, in helper/src/program.c, for the program that has this timeout.
func (p *process) parseEnding(f wire.Frame, t *meter.Timeout) (*apiv1.Result, lastReading, error) {
	body := f.Body
	counter := func(i int) int64 { return int64(binary.NativeEndian.Uint64(body[20+8*i:])) }
	field := func(i int) int32 { return int32(binary.NativeEndian.Uint32(body[4*i:])) }
	const headerBytes = 92
	if len(body) < headerBytes || field(3) < 0 || int(field(3)) > len(body)-headerBytes {
		return nil, lastReading{}, wire.ErrBadFrame
	}
	const truncated, failedWithNetwork, undrained, unreported = 1, 2, 4, 8
	if field(2)&failedWithNetwork != 0 {
		p.hostFaults.sentPackets.Store(true)
	}
	output, stdoutBytes := body[headerBytes:], field(3)
	cpuUs, peakKiB := counter(0), counter(1)
	ending := &apiv1.Result{
		ExitCode: field(0), Reason: apiv1.Reason(field(1)), Truncated: field(2)&truncated != 0,
		Stdout: output[:stdoutBytes:stdoutBytes], Stderr: output[stdoutBytes:], EndedUs: f.Value,
		Usage: &apiv1.Usage{CpuS: float64(cpuUs) / 1e6, PeakMemoryMib: mib(peakKiB << 10), FrozenS: float64(field(4)) / 1000},
	}
	micros := func(i int) time.Duration { return time.Duration(counter(i)) * time.Microsecond }
	last := lastReading{
		threads:         meter.LastThreads{Ran: time.Duration(counter(2)), Waited: time.Duration(counter(3)), Runnable: counter(4), WaitingForIO: counter(5)},
		waitedForWorker: micros(6), lived: micros(7), overdue: micros(8), undrained: field(2)&undrained != 0,
		unreported: field(2)&unreported != 0,
	}
	p.stalls.NoteEnding(t, ending, last.threads, last.overdue, t != p.timeout)
	last.timeout = timeoutEvidence(&p.stalls, t, ending, last.overdue)
	return ending, last, nil
}
