package worker

import (
	"context"
	"slices"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A cancelled run is killed a few sandboxes at a time. A machine takes seconds to reap all of its
// sandboxes, and until then the dead would read running. The few become more while kills are quick.
const (
	maxKillsAtOnce = 32
	quickKill      = 200 * time.Millisecond
	// A sandbox that was killed this long ago may be dead, with the kernel yet to say so.
	stuckKill = 2 * time.Second
)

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
	w.killMore(inc)
	w.tell() // the caller is waiting to hear
}

// killMore is called with mu held.
func (w *worker) killMore(inc *incarnation) {
	for len(inc.toKill) > 0 && len(inc.dying) <= inc.extraKills {
		b := inc.toKill[0]
		inc.toKill[0], inc.toKill = nil, inc.toKill[1:]
		if _, dying := inc.dying[b]; dying || b.ended {
			continue
		}
		inc.dying[b] = time.Now()
		go b.process.Kill()
	}
}

// noteEnd lets a cancellation go on, if it was waiting for this sandbox.
func (w *worker) noteEnd(inc *incarnation, b *box) {
	w.mu.Lock()
	defer w.mu.Unlock()
	b.ended = true
	killedAt, dying := inc.dying[b]
	if !dying {
		return
	}
	delete(inc.dying, b)
	if time.Since(killedAt) < quickKill {
		inc.extraKills = min(inc.extraKills+1, maxKillsAtOnce-1)
	} else {
		inc.extraKills /= 2
	}
	if w.killMore(inc); len(inc.dying) == 0 {
		inc.extraKills = 0
		w.tell()
	}
}

// killIsStuck is called with mu held.
func (inc *incarnation) killIsStuck() bool {
	for _, killedAt := range inc.dying {
		if time.Since(killedAt) > stuckKill {
			return true
		}
	}
	return false
}
