package linux

import (
	"context"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

// A start can wait in the kernel for any length of time, and nothing interrupts it. At its deadline the sandbox is made
// unable to run, and can then be called lost while the start still waits.

// A startWatch gives one start up at its deadline.
type startWatch struct {
	deadline time.Time
	timer    *time.Timer // nil if there is no deadline
	report   func()      // says that the sandbox is lost, once however often it is called
	initLeft bool        // in an earlier try, so the next has a new one

	mu       sync.Mutex
	late     bool
	launched *process // nil until it has an init
}

func watchStart(ctx context.Context, report func()) *startWatch {
	w := &startWatch{report: sync.OnceFunc(report)}
	if deadline, ok := ctx.Deadline(); ok {
		w.deadline = deadline
		w.timer = time.AfterFunc(time.Until(deadline), func() {
			if w.giveUp() {
				w.report()
			}
		})
	}
	return w
}

// noteInit is called before an init is sent its request.
func (w *startWatch) noteInit(p *process) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.launched = p
	if w.late {
		p.lose(runtime.ErrStalled)
	}
}

// giveUp reports whether it is sure that none of the sandbox's code can run from now on.
func (w *startWatch) giveUp() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.late = true
	return w.launched == nil || w.launched.hostFaults.abort()
}

// stop is called when the start is over, and reports whether that was in time.
func (w *startWatch) stop() bool {
	if w.timer == nil || w.timer.Stop() && time.Now().Before(w.deadline) {
		return true
	}
	w.giveUp()
	return false
}

// abort loses a sandbox without its init's help, which needs a cgroup. A program looks for a hang-up between entering
// its cgroup and exec. So one that has yet to enter never runs, and any other is found there.
func (s *hostFaults) abort() (sure bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isSettled() { // and its slot may be another's
		return false
	}
	s.loseLocked(runtime.ErrStalled)
	return s.process.slot.Cgroups != nil && s.process.slot.Cgroups.KillAll() == nil
}
