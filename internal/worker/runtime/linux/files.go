package linux

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/container"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/threads"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// fileTime is how long a sandbox can hold up a file call, by its locks or by using up the CPU that a
// write shares with it. A scheduler waits longer, or the delay would read as the platform's.
const fileTime = time.Minute

var errHeldUp = sandbox.Conflict("the sandbox's own programs held up the call for %v", fileTime)

var errWriteCutShort = errors.New("a write was cut short at its end, so an output file may be torn")

// fileCalls are the reads and writes of one sandbox's files.
type fileCalls struct {
	process *process
	writes  atomic.Int32 // that are in progress, or were cut short in place
}

// ReadFile writes what serve_read reads, in helper/src/visitor.c.
func (p *process) ReadFile(ctx context.Context, req *apiv1.ReadFileRequest, emit func(*nodev1.FilePiece) error) error {
	if err := p.container.CheckUser(req.User); err != nil {
		return err
	}
	q := wire.NewRequest()
	q.Number(visitReadFile)
	q.Text(p.container.UserFor(req.User))
	q.Text(p.container.Locate(req.Path))
	q.Number(cmp.Or(int64(req.MaxBytes), sandbox.MaxFileBytes))
	if q.Flag(req.MaxBytes > 0); req.MaxBytes > 0 {
		q.Number(int64(req.Offset))
	}
	return p.files.visitFile(ctx, q, fileTime, func(f wire.Frame) error {
		if f.Kind != wire.FrameFile {
			return emit(&nodev1.FilePiece{Content: f.Body})
		}
		first := &nodev1.FilePiece{Size: uint64(f.Value >> 1), Executable: f.Value&1 == 1}
		_, _ = binary.Decode(f.Body, binary.NativeEndian, &first.Identity) // only a part has one
		return emit(first)
	})
}

// WriteFile writes what serve_write reads, in helper/src/visitor.c.
func (p *process) WriteFile(ctx context.Context, req *apiv1.WriteFileRequest) error {
	source := runtime.ContentOf(ctx, req.File.GetContent())
	if err := p.container.CheckUser(req.User); err != nil {
		return err
	}
	if err := p.suspension.admit(); err != nil {
		return err
	}
	defer p.suspension.leave()
	q := wire.NewRequest()
	defer q.Close()
	q.Number(visitWriteFile)
	content, err := q.Channel()
	if err != nil {
		return p.explain(err)
	}
	defer content.Close()
	if err := writeCgroups(q, p.backend.cgroupsToJoin(p.slot)); err != nil {
		return p.explain(err)
	}
	q.Text(p.container.UserFor(req.User))
	q.Text(p.container.Locate(req.File.GetPath()))
	q.Flag(req.File.GetExecutable())
	q.Number(source.Size())
	if q.Flag(req.Permissions != nil); req.Permissions != nil {
		q.Number(int64(req.Permissions.Mode))
		q.Number(int64(req.Permissions.Uid))
		q.Number(int64(req.Permissions.Gid))
	}
	go func(reader io.ReadCloser) {
		p.files.sendContent(content, reader)
		content.HangUp()
	}(source.Open())
	p.files.writes.Add(1)
	overwriting := false // the writer sends a frame before it changes the file in place
	err = p.files.visitFile(ctx, q, fileTime*time.Duration(sandbox.WriteTimes(uint64(source.Size()))), func(wire.Frame) error {
		overwriting = true
		return nil
	})
	if err != nil && overwriting {
		why := apiv1.ErrorOf(err)
		return apiv1.Errorf(why.Code, "%s; the file may be partly overwritten", why.Message)
	}
	p.files.writes.Add(-1)
	return err
}

// sendContent closes the reader. A failed write is no error: a command need not read its stdin, and a file's writer says why it stopped.
func (c *fileCalls) sendContent(to wire.Channel, content io.ReadCloser) {
	defer content.Close()
	if _, err := io.Copy(to.File, content); errors.Is(err, runtime.ErrUnreadable) {
		c.process.logLoss(err)
		c.process.lose(err)
	}
}

// visitFile passes on the frames that come before the last.
func (c *fileCalls) visitFile(ctx context.Context, q *wire.Request, limit time.Duration, handle func(wire.Frame) error) error {
	p := c.process
	ctx, cancel := context.WithTimeoutCause(ctx, limit, errHeldUp)
	defer cancel()
	delaysBefore, imageWaitedBefore := p.hostFaults.currentDelays(), p.container.ImageWaited()
	ownTimeBefore, passingOn := c.ownTime(), time.Duration(0)
	killsBefore, err := p.vouch()
	if err != nil {
		return err
	}
	v, err := p.visitors.visit(ctx)
	if err != nil {
		return err
	}
	defer v.end()
	v.ask(q)
	for {
		f, err := v.next()
		if err != nil || f.Kind == wire.FrameOK {
			err = c.explainHoldUp(err, delaysBefore, p.container.ImageWaited()-imageWaitedBefore)
			if errors.Is(err, errHeldUp) && (c.ownTime()-ownTimeBefore-passingOn < limit*3/4 || !c.mayHoldUpFiles() || c.helpersAreHeld()) {
				err = sandbox.Unavailable("the worker's host, or the link to the caller, held up the call for %v", limit)
			}
			return c.fileError(err, killsBefore)
		}
		began := time.Now()
		if err := handle(f); err != nil {
			return err
		}
		passingOn += time.Since(began)
	}
}

// mayHoldUpFiles reports whether one of the sandbox's threads wants a CPU, or is in a call that keeps a lock while it sleeps.
// Otherwise a call has been waiting for its host, as for a helper that is stopped or one of the kernel's own locks.
func (c *fileCalls) mayHoldUpFiles() bool {
	p := c.process
	if !p.hostFaults.hasPrograms() {
		return false
	}
	return p.slot.Cgroups == nil || slices.ContainsFunc(p.slot.Cgroups.Threads(), func(tid int) bool {
		call, _ := kernel.SystemCallOf(tid)
		return kernel.IsInState(tid, "R") || call == unix.SYS_SPLICE || call == unix.SYS_SENDFILE
	})
}

// helpersAreHeld reports whether a call would have waited for its host, whatever the sandbox's programs did.
func (c *fileCalls) helpersAreHeld() bool {
	const patience = 3 * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return threads.HasHeldHelper(c.process.slot.Cgroups) || c.process.probe.awaitInitUntil(ctx) != nil
}

// ownTime is a clock that stands still while the sandbox is stopped or stalled, or its worker is.
func (c *fileCalls) ownTime() time.Duration {
	p := c.process
	stopped := p.hostFaults.delaysBeforeCommand().stopped
	return p.suspension.runningTime() - stopped - p.stalls.Projection()
}

// explainHoldUp takes the blame for a call that has run out of time off the sandbox, if its disk or its image may be why.
func (c *fileCalls) explainHoldUp(err error, before delays, imageWaited time.Duration) error {
	if errors.Is(err, errHeldUp) && imageWaited > container.LongImageWait {
		return sandbox.Unavailable("the call has waited for the sandbox's image to be fetched, and was given up after %v", fileTime)
	}
	if errors.Is(err, errHeldUp) && c.process.hostFaults.currentDelays().diskHeldUpSince(before) {
		return sandbox.Unavailable("the worker's disk held up the call for %v", fileTime)
	}
	return err
}

// fileError returns what a call answers with. Neither a success nor a failure stands if the sandbox is lost.
func (c *fileCalls) fileError(err error, killsBefore int64) error {
	kills, lost := c.process.vouch()
	failed, _ := errors.AsType[*wire.Failure](err)
	if lost != nil || failed == nil {
		return cmp.Or(lost, err)
	}
	writerRanOutOfMemory := failed.Errno == unix.ENOMEM && kills > killsBefore
	if !failed.Own && !writerRanOutOfMemory {
		return sandbox.Unavailable("the worker's host failed: %v", failed)
	}
	switch failed.Errno {
	case unix.ENOENT:
		return sandbox.NotFound("%v", failed)
	case unix.EACCES, unix.EPERM, unix.EROFS:
		return apiv1.Errorf(apiv1.Error_forbidden, "%v", failed)
	default:
		return sandbox.BadRequest("%s: %s", failed.What, describeFileError(failed.Errno))
	}
}

// describeFileError knows what some errors mean when they come from open_regular_file or end_without_files.
func describeFileError(errno unix.Errno) string {
	switch errno {
	case unix.ENXIO:
		return "not a regular file"
	case unix.EREMOTEIO:
		return "the sandbox was ended while a read of its image waited for the store"
	case unix.EXDEV:
		return "it leads out of the working directory"
	}
	return errno.Error()
}
