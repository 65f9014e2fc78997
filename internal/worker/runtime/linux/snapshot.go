package linux

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
)

// A sandbox that would not freeze runs for firstFreezeRest before the next of freezeTries, and then twice as long each time.
const freezeTries, firstFreezeRest = 8, 4 * time.Millisecond

func (p *process) ReadFiles(ctx context.Context, read runtime.FilesReader) error {
	return p.suspension.whileStill(ctx, func(ctx context.Context) error { return p.container.ReadUpper(ctx, read) })
}

// whileStill repeats whileFrozen until nothing has run meanwhile. It fails if the sandbox has ended or is lost.
func (s *suspension) whileStill(ctx context.Context, do func(context.Context) error) error {
	return s.tryFreezing(ctx, freezeTries, func(ctx context.Context, _ int) error {
		return s.whileFrozen(ctx, func() error { return do(ctx) }, func() {})
	})
}

// tryFreezing repeats an attempt for as long as some process would not stop. It may have been waiting for one that had.
func (s *suspension) tryFreezing(ctx context.Context, tries int, attempt func(ctx context.Context, try int) error) error {
	p := s.process
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(p.live, func() { cancel(context.Cause(p.live)) })()
	var err error
	for try := range tries {
		err = attempt(ctx, try)
		if !errors.Is(err, cgroup.ErrNotStill) || !ctxtime.Sleep(ctx, firstFreezeRest<<try) {
			break
		}
	}
	_, lost := p.vouch()
	if errors.Is(err, cgroup.ErrNoFreezer) {
		err = sandbox.CannotFreeze()
	}
	return cmp.Or(lost, context.Cause(p.live), err)
}

func (p *process) ReadLastFiles(ctx context.Context, read runtime.FilesReader) error {
	err := p.hostFaults.loss()
	if err == nil {
		err = cmp.Or(p.container.ReadUpper(ctx, read), p.container.CheckWrites())
	}
	p.container.Close(err == nil && !p.container.Disk.IsTrimmed)
	return err
}

func (p *process) TrimLastFiles() { p.container.Disk.Shrink() }
