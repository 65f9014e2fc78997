package linux

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"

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
	return w.launched == nil || w.launched.abort()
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
func (p *process) abort() (sure bool) {
	p.hostFaults.mu.Lock()
	defer p.hostFaults.mu.Unlock()
	if p.hostFaults.settled { // and its slot may be another's
		return false
	}
	p.loseLocked(runtime.ErrStalled)
	return p.slot.cgroups != nil && p.slot.cgroups.killAll() == nil
}

// killAll returns once every process of a slot has been sent SIGKILL, after which it can neither run nor fork.
func (c *cgroups) killAll() error {
	killed := map[int]bool{}
	for {
		pids, err := c.members()
		before := len(killed)
		for _, pid := range pids {
			killed[pid] = true
			_ = unix.Kill(pid, unix.SIGKILL) // it may have ended
		}
		if len(killed) == before {
			return err
		}
	}
}
