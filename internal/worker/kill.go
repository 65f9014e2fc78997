package worker

import (
	"context"
	"slices"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// killsAtOnce bounds the sandboxes of a cancelled run that are dead or dying and not yet seen to be.
// A machine takes seconds to reap all of its sandboxes, and until then they would read running.
const killsAtOnce = 8

// Kill does not wait. A sandbox that has yet to start is killed as it does.
func (w *worker) Kill(_ context.Context, req *apiv1.SandboxRequest) (*apiv1.Empty, error) {
	w.mu.Lock()
	b, err := w.find(req.Id)
	if err != nil {
		w.mu.Unlock()
		return nil, err
	}
	b.killed = true
	process := b.process
	w.mu.Unlock()
	if process != nil {
		process.Kill()
	}
	return &apiv1.Empty{}, nil
}

// cancelRuns kills the runs' present sandboxes. Publishes say that it is at work until they are dead.
func (w *worker) cancelRuns(inc *incarnation, runs []string) {
	if len(runs) == 0 {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	var started []*box
	for _, b := range inc.boxes {
		if slices.Contains(runs, b.run) {
			if b.killed = true; b.process != nil {
				started = append(started, b)
			}
		}
	}
	inc.toKill = append(inc.toKill, started...)
	for inc.killing < killsAtOnce && w.killNext(inc) {
	}
	w.tell() // the caller is waiting to hear
}

// killNext reports whether there was a sandbox left to kill. It is called with mu held.
func (w *worker) killNext(inc *incarnation) bool {
	for len(inc.toKill) > 0 {
		b := inc.toKill[0]
		inc.toKill[0], inc.toKill = nil, inc.toKill[1:]
		if b.ended || b.onEnd != nil {
			continue
		}
		inc.killing++
		b.onEnd = func() {
			if inc.killing--; !w.killNext(inc) && inc.killing == 0 {
				w.tell()
			}
		}
		go b.process.Kill()
		return true
	}
	return false
}
