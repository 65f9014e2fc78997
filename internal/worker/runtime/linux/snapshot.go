package linux

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

// A sandbox that would not freeze runs for firstFreezeRest before the next of freezeTries, and then twice as long each time.
const freezeTries, firstFreezeRest = 8, 4 * time.Millisecond

func (c *container) openUpper() (*os.File, error) { return os.Open(c.disk.path() + "/upper") }

func (p *process) ReadFiles(ctx context.Context, read runtime.FilesReader) error {
	return p.whileStill(ctx, func(ctx context.Context) error { return p.readUpper(ctx, read) })
}

// whileStill repeats whileFrozen until nothing has run meanwhile. It fails if the sandbox has ended or is lost.
func (p *process) whileStill(ctx context.Context, do func(context.Context) error) error {
	return p.tryFreezing(ctx, freezeTries, func(ctx context.Context, _ int) error {
		return p.whileFrozen(ctx, func() error { return do(ctx) })
	})
}

// tryFreezing repeats an attempt for as long as some process would not stop. It may have been waiting for one that had.
func (p *process) tryFreezing(ctx context.Context, tries int, attempt func(ctx context.Context, try int) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(p.live, func() { cancel(context.Cause(p.live)) })()
	var err error
	for try := range tries {
		err = attempt(ctx, try)
		if !errors.Is(err, errNotStill) || !ctxtime.Sleep(ctx, firstFreezeRest<<try) {
			break
		}
	}
	_, lost := p.vouch()
	if errors.Is(err, errNoFreezer) {
		err = sandbox.CannotFreeze()
	}
	return cmp.Or(lost, context.Cause(p.live), err)
}

func (p *process) ReadLastFiles(ctx context.Context, read runtime.FilesReader) error {
	err := p.hostFaults.loss()
	if err == nil {
		err = cmp.Or(p.readUpper(ctx, read), p.container.checkWrites())
	}
	p.container.close(err == nil && !p.container.disk.isTrimmed)
	return err
}

func (p *process) TrimLastFiles() {
	d := p.container.disk
	_ = d.withRoot(unix.Syncfs) // while what it has yet to write still has its room. checkWrites reports a failure.
	d.trim(0)
	if !d.isTrimmed {
		d.isTrimmed = true
		d.pool.reservedMiB.Add(-int64(d.reservedMiB))
	}
}

func (p *process) readUpper(ctx context.Context, read runtime.FilesReader) error {
	upper, err := p.container.openUpper()
	if err != nil {
		return err
	}
	defer upper.Close()
	return read(ctx, upper)
}
