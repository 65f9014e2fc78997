package worker

import (
	"context"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// keptPauseCalls is how many of a sandbox's latest calls are known by their keys.
const keptPauseCalls = 1024

// SetPaused returns once the sandbox is as the call says, or a later call has replaced it.
func (w *worker) SetPaused(ctx context.Context, req *nodev1.SetPausedRequest) (*apiv1.Sandbox, error) {
	if _, err := w.started(ctx, req.Id); err != nil {
		return nil, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	b, err := w.find(req.Id)
	if err != nil {
		return nil, err
	}
	inc, p := w.current, b.pauseState()
	if err := p.take(req, inc.pauses.hasRunOf(b)); err != nil {
		return nil, err
	}
	if p.isLatest(req) {
		askedBefore := p.asked
		p.asked = req.Paused
		if w.settlePause(inc, b); p.awaitsCPU() { // a refusal changes nothing
			p.asked = askedBefore
			w.settlePause(inc, b)
			return nil, errNoCPUToResume
		}
	}
	for p.isLatest(req) && p.asked == req.Paused && inc.pauses.unsettled[b] {
		if err := w.awaitStep(ctx, p); err != nil {
			return nil, err
		}
	}
	switch _, err := w.find(req.Id); {
	case err != nil:
		return nil, err
	case b.stage == ended:
		return nil, sandbox.Unavailable("sandbox %s is ending", req.Id) // and may be lost
	case b.stage > ended:
		return nil, runtime.ErrEnded
	case p.isLatest(req) && p.asked != req.Paused:
		return nil, p.undoneBy
	}
	w.tell()
	return &apiv1.Sandbox{Id: req.Id, Worker: w.cfg.Name, State: apiv1.State_running, Run: b.run, Labels: b.labels, Paused: p.paused}, nil
}

// take makes a call the latest, unless an earlier attempt of it has been here.
func (p *boxPause) take(req *nodev1.SetPausedRequest, runIsPaused bool) error {
	isKnown := slices.Contains(p.nonces, req.Nonce)
	switch {
	case isKnown && !p.isLatest(req):
	case !req.Paused && runIsPaused:
		return sandbox.Conflict("the run of sandbox %s is paused; resume that", req.Id)
	case isKnown:
	case req.CallsBefore != p.calls && req.Paused != p.asked:
		return sandbox.Unavailable("another call to pause or resume the sandbox has overtaken this one, which has done nothing")
	default:
		now := time.Now()
		if err := sandbox.CheckNotOvertaken(req.BeganUs, p.calledUs, now); err != nil {
			return err
		}
		p.calls, p.calledUs = p.calls+1, now.UnixMicro()
		p.nonces = append(append(p.nonces, req.Abandoned...), req.Nonce)
		p.nonces = p.nonces[max(0, len(p.nonces)-keptPauseCalls):]
	}
	return nil
}

func (p *boxPause) isLatest(req *nodev1.SetPausedRequest) bool {
	return p.nonces[len(p.nonces)-1] == req.Nonce
}

// awaitStep is called with mu held, and lets go of it meanwhile.
func (w *worker) awaitStep(ctx context.Context, p *boxPause) error {
	if p.stepped == nil {
		p.stepped = make(chan struct{})
	}
	stepped := p.stepped
	w.mu.Unlock()
	defer w.mu.Lock()
	select {
	case <-stepped:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *worker) describePause(b *box, details *apiv1.Details) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if b.pause != nil {
		details.Paused, details.PauseCalls = b.pause.paused, b.pause.calls
	}
}
