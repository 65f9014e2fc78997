package linux

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// fileTime is how long a sandbox can hold up a file call, by its locks or by using up the CPU that a
// write shares with it. A scheduler waits longer, or the delay would read as the platform's.
const fileTime = time.Minute

var errHeldUp = sandbox.Conflict("the sandbox's own programs held up the call for %v", fileTime)

var errWriteCutShort = errors.New("a write was cut short at its end, so an output file may be torn")

// ReadFile writes what serve_read reads, in helper/src/visitor.c.
func (p *process) ReadFile(ctx context.Context, req *apiv1.ReadFileRequest, emit func(*nodev1.FilePiece) error) error {
	if err := p.container.checkUser(req.User); err != nil {
		return err
	}
	q := newRequest()
	q.number(visitReadFile)
	q.text(p.container.userFor(req.User))
	q.text(p.container.locate(req.Path))
	q.number(sandbox.MaxFileBytes)
	return p.visitFile(ctx, q, func(f frame) error {
		if f.kind == frameFile {
			return emit(&nodev1.FilePiece{Size: uint64(f.value >> 1), Executable: f.value&1 == 1})
		}
		return emit(&nodev1.FilePiece{Content: f.body})
	})
}

// WriteFile writes what serve_write reads, in helper/src/visitor.c.
func (p *process) WriteFile(ctx context.Context, req *apiv1.WriteFileRequest) error {
	return p.writeFileFrom(ctx, req, bytes.NewReader(req.File.GetContent()))
}

func (p *process) writeFileFrom(ctx context.Context, req *apiv1.WriteFileRequest, source io.Reader) error {
	if err := p.container.checkUser(req.User); err != nil {
		return err
	}
	if err := p.suspension.admit(); err != nil {
		return err
	}
	defer p.suspension.leave()
	q := newRequest()
	defer q.close()
	q.number(visitWriteFile)
	content, err := q.channel()
	if err != nil {
		return p.explain(err)
	}
	defer content.Close()
	if err := q.cgroups(p.slot.cgroups); err != nil {
		return p.explain(err)
	}
	q.text(p.container.userFor(req.User))
	q.text(p.container.locate(req.File.GetPath()))
	q.flag(req.File.GetExecutable())
	q.number(int64(len(req.File.GetContent())))
	if q.flag(req.Permissions != nil); req.Permissions != nil {
		q.number(int64(req.Permissions.Mode))
		q.number(int64(req.Permissions.Uid))
		q.number(int64(req.Permissions.Gid))
	}
	go func() {
		_, _ = io.Copy(content, source) // the visitor says why, if this fails
		content.hangUp()
	}()
	p.writes.Add(1)
	overwriting := false // the writer sends a frame before it changes the file in place
	err = p.visitFile(ctx, q, func(frame) error {
		overwriting = true
		return nil
	})
	if err != nil && overwriting {
		why := apiv1.ErrorOf(err)
		return apiv1.Errorf(why.Code, "%s; the file may be partly overwritten", why.Message)
	}
	p.writes.Add(-1)
	return err
}

// visitFile passes on the frames that come before the last.
func (p *process) visitFile(ctx context.Context, q *request, handle func(frame) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, fileTime, errHeldUp)
	defer cancel()
	delaysBefore, imageWaitedBefore := p.delays(), p.container.imageWaited()
	ownTimeBefore, passingOn := p.ownTime(), time.Duration(0)
	killsBefore, err := p.vouch()
	if err != nil {
		return err
	}
	v, err := p.visit(ctx)
	if err != nil {
		return err
	}
	defer v.end()
	v.ask(q)
	for {
		f, err := v.next()
		if err != nil || f.kind == frameOK {
			err = p.explainHoldUp(err, delaysBefore, p.container.imageWaited()-imageWaitedBefore)
			if errors.Is(err, errHeldUp) && (p.ownTime()-ownTimeBefore-passingOn < fileTime*3/4 || !p.mayHoldUpFiles()) {
				err = sandbox.Unavailable("the worker's host, or the link to the caller, held up the call for %v", fileTime)
			}
			return p.fileError(err, killsBefore)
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
func (p *process) mayHoldUpFiles() bool {
	if !p.hasPrograms() {
		return false
	}
	return p.slot.cgroups == nil || slices.ContainsFunc(p.slot.cgroups.threads(), func(tid int) bool {
		call, _ := systemCallOf(tid)
		return isInState(tid, "R") || call == unix.SYS_SPLICE || call == unix.SYS_SENDFILE
	})
}

// ownTime is a clock that stands still while the sandbox is stopped or stalled, or its worker is.
func (p *process) ownTime() time.Duration {
	stopped := p.delaysBeforeCommand().stopped
	p.stalls.mu.Lock()
	stalled := p.stalls.total(time.Now())
	p.stalls.mu.Unlock()
	return p.runningTime() - stopped - stalled
}

// explainHoldUp takes the blame for a call that has run out of time off the sandbox, if its disk or its image may be why.
func (p *process) explainHoldUp(err error, before delays, imageWaited time.Duration) error {
	if errors.Is(err, errHeldUp) && imageWaited > longImageWait {
		return sandbox.Unavailable("the call has waited for the sandbox's image to be fetched, and was given up after %v", fileTime)
	}
	if errors.Is(err, errHeldUp) && p.delays().diskHeldUpSince(before) {
		return sandbox.Unavailable("the worker's disk held up the call for %v", fileTime)
	}
	return err
}

// fileError returns what a call answers with. Neither a success nor a failure stands if the sandbox is lost.
func (p *process) fileError(err error, killsBefore int64) error {
	kills, lost := p.vouch()
	failed, _ := errors.AsType[*failure](err)
	if lost != nil || failed == nil {
		return cmp.Or(lost, err)
	}
	writerRanOutOfMemory := failed.errno == unix.ENOMEM && kills > killsBefore
	if !failed.own && !writerRanOutOfMemory {
		return sandbox.Unavailable("the worker's host failed: %v", failed)
	}
	switch failed.errno {
	case unix.ENOENT:
		return sandbox.NotFound("%v", failed)
	case unix.EACCES, unix.EPERM, unix.EROFS:
		return apiv1.Errorf(apiv1.Error_forbidden, "%v", failed)
	default:
		return sandbox.BadRequest("%s: %s", failed.what, describeFileError(failed.errno))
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
