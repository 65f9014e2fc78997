package linux

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

// A sandbox that would not freeze runs for firstFreezeRest before the next of freezeTries, and then twice as long each time.
const freezeTries, firstFreezeRest = 8, 4 * time.Millisecond

// suspension is what a sandbox has for being frozen.
type suspension struct {
	// gate is held while it is frozen. Whatever adds a process or a timeout holds it for reading.
	gate    sync.RWMutex
	freezer freezer
	// keepsFiles says that its scratch disk outlives it, until ReadLastFiles.
	keepsFiles bool
}

// admit waits until the sandbox is not frozen, and keeps it so until leave is called.
func (s *suspension) admit() (leave func()) {
	s.gate.RLock()
	return s.gate.RUnlock
}

func (c *container) openUpper() (*os.File, error) { return os.Open(c.disk.path() + "/upper") }

func (p *process) ReadFiles(ctx context.Context, read runtime.FilesReader) error {
	return p.whileStill(ctx, func(ctx context.Context) error { return p.readUpper(ctx, read) })
}

// whileStill repeats whileFrozen until nothing has run meanwhile. It fails if the sandbox has ended or is lost.
func (p *process) whileStill(ctx context.Context, do func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(p.live, func() { cancel(context.Cause(p.live)) })()
	var err error
	for try := range freezeTries {
		err = p.whileFrozen(ctx, func() error { return do(ctx) })
		if !errors.Is(err, errNotStill) || !ctxtime.Sleep(ctx, firstFreezeRest<<try) {
			break
		}
	}
	_, lost := p.vouch()
	if errors.Is(err, errNoFreezer) {
		err = sandbox.BadRequest("the sandbox has processes, and %v", err)
	}
	return cmp.Or(lost, context.Cause(p.live), err)
}

func (p *process) ReadLastFiles(ctx context.Context, read runtime.FilesReader) error {
	err := p.standing.loss()
	if err == nil {
		err = cmp.Or(p.readUpper(ctx, read), p.container.checkDisk())
	}
	p.container.close(err == nil)
	return err
}

func (p *process) readUpper(ctx context.Context, read runtime.FilesReader) error {
	upper, err := p.container.openUpper()
	if err != nil {
		return err
	}
	defer upper.Close()
	return read(ctx, upper)
}

// leaveBerth is called once the sandbox has no processes. It waits for a thaw, since the berth's next sandbox must not be frozen.
func (p *process) leaveBerth() {
	p.suspension.gate.Lock()
	p.suspension.freezer.close()
	p.suspension.gate.Unlock()
	if !p.suspension.keepsFiles {
		p.storage().close(p.standing.loss() == nil)
	}
}

// whileFrozen calls do while none of the sandbox's processes can run. That counts in frozen_s, and against no timeout.
// ctx must end with the sandbox.
func (p *process) whileFrozen(ctx context.Context, do func() error) error {
	p.suspension.gate.Lock()
	defer p.suspension.gate.Unlock()
	if p.live.Err() != nil { // and its berth may be another's
		return context.Cause(p.live)
	}
	f := &p.suspension.freezer
	f.cgroups = p.berth.cgroups
	defer p.stalls.suspendTimeouts()()
	p.beginOwnFreeze()
	still, err := f.freeze(ctx)
	stoppedAny := err != nil || len(still.pids) > 0
	if err == nil {
		err = do()
		err = cmp.Or(f.check(still), err)
	}
	if err := f.thaw(); err != nil {
		p.lose(fmt.Errorf("it could not be thawed: %w", err))
	}
	p.endOwnFreeze(stoppedAny)
	return err
}

// suspendTimeouts puts every timeout out of reach, however long the worker may be paused. resume leaves each later by the time between.
func (m *stallMeter) suspendTimeouts() (resume func()) {
	m.mu.Lock()
	timeouts, began := slices.Clone(m.timeouts), time.Now()
	m.mu.Unlock()
	extend := func(by time.Duration) {
		for _, t := range timeouts {
			_ = t.helper.order(orderExtend, by.Microseconds()) // its program may have ended
		}
	}
	extend(sandbox.MaxTimeout)
	return func() {
		length := time.Since(began)
		m.mu.Lock()
		for _, t := range timeouts {
			t.began = t.began.Add(length)
		}
		m.mu.Unlock()
		extend(length - sandbox.MaxTimeout)
	}
}
