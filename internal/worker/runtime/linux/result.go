package linux

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// slowDeath is how long a fenced sandbox may take to go before its CPU limit is suspected.
const slowDeath = time.Second

// finish calls done when the result is known, and returns once the sandbox is gone and its slot is free.
// There is no result if the init did not live to report: the fence has killed it, or the host has, for
// want of memory. No sandbox can. Nor is there one if the host has failed the sandbox: see hostfaults.go.
func (p *process) finish(done func(*apiv1.Result)) {
	began, reported := time.Now(), false
	err := p.collect(func(result *apiv1.Result) {
		reported = true
		p.enclosure.exits.InTurn(func() { done(result) })
		if !p.suspension.keepsFiles {
			p.container.releaseOverlay()
		}
		p.slot.settleDebt(time.Since(began))
	})
	switch {
	case err == nil:
		p.slot.settleDebt(time.Since(began))
	case p.enclosure.fenceExplains():
		p.awaitFence()
		p.slot.unchecked = true
	default:
		p.slot.awaitVacant()
		p.slot.spoil()
		p.enclosure.logger.Warn("a sandbox's init has failed", "id", p.id, "error", err)
	}
	if !reported {
		done(nil)
	}
	p.enclosure.recentRuns.noteEnd(p.initKey)
	p.leaveSlot()
	p.enclosure.slots.give(p.slot)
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
			p.slot.unthrottle()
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
			p.probe.noteAnswer(f.number())
		case f.kind == frameExecuted:
			p.stalls.noteSlowStart(p.timeout, time.UnixMicro(f.value))
		case f.kind == frameAsksOfImage:
			p.container.tellImageWaited(f.file)
		case f.kind == frameSlowToDie:
			p.noteSlowDeath(&death, f.file)
		case f.kind == frameEnded:
			result, last, err := p.parseEnding(f, p.timeout)
			if err != nil {
				return nil, err
			}
			if last.undrained && len(files) > 0 && p.writes.Load() > 0 {
				p.logLoss(errWriteCutShort)
				p.lose(errWriteCutShort)
			}
			p.forgetDiskDelaysOfStart(time.UnixMicro(result.EndedUs), last)
			result.Files, result.UnreadFiles, result.StartedUs = files, unread, p.startedUs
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

// A lastReading is what a helper has measured of a program, beside its result.
type lastReading struct {
	threads         lastThreads
	waitedForWorker time.Duration // its output and input did
	lived           time.Duration // since its exec
	overdue         time.Duration // it ran on past its deadline, which was not yet final
	undrained       bool          // calls in its sandbox were cut short
}

// parseEnding reads what send_ending writes, in helper/src/program.c, for the program that has this timeout.
func (p *process) parseEnding(f frame, t *timeout) (*apiv1.Result, lastReading, error) {
	body := f.body
	counter := func(i int) int64 { return int64(binary.NativeEndian.Uint64(body[20+8*i:])) }
	field := func(i int) int32 { return int32(binary.NativeEndian.Uint32(body[4*i:])) }
	const headerBytes = 92
	if len(body) < headerBytes || field(3) < 0 || int(field(3)) > len(body)-headerBytes {
		return nil, lastReading{}, errBadFrame
	}
	const truncated, failedWithNetwork, undrained = 1, 2, 4
	if field(2)&failedWithNetwork != 0 {
		p.hostFaults.sentPackets.Store(true)
	}
	output, stdoutBytes := body[headerBytes:], field(3)
	cpuUs, peakKiB := counter(0), counter(1)
	ending := &apiv1.Result{
		ExitCode: field(0), Reason: apiv1.Reason(field(1)), Truncated: field(2)&truncated != 0,
		Stdout: output[:stdoutBytes:stdoutBytes], Stderr: output[stdoutBytes:], EndedUs: f.value,
		Usage: &apiv1.Usage{CpuS: float64(cpuUs) / 1e6, PeakMemoryMib: mib(peakKiB << 10), FrozenS: float64(field(4)) / 1000},
	}
	micros := func(i int) time.Duration { return time.Duration(counter(i)) * time.Microsecond }
	last := lastReading{
		threads:         lastThreads{time.Duration(counter(2)), time.Duration(counter(3)), counter(4), counter(5)},
		waitedForWorker: micros(6), lived: micros(7), overdue: micros(8), undrained: field(2)&undrained != 0,
	}
	p.stalls.noteEnding(t, ending, last, t != p.timeout)
	if last.overdue > 0 && ending.Reason == apiv1.Reason_completed && !p.stalls.wasOwed(t, time.UnixMicro(ending.EndedUs)) {
		ending.Reason, ending.ExitCode = apiv1.Reason_timeout, runtime.KilledExitCode
	}
	return ending, last, nil
}
