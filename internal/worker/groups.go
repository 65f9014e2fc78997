package worker

import (
	"context"

	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/group"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

var errNoServices = sandbox.BadRequest("the sandbox has no services, since it is not a group")

// startProcess is the enclosure's Start, for a group too.
func (w *worker) startProcess(ctx context.Context, inc *incarnation, id sandbox.ID, spec *sandbox.Spec, plan *group.Plan,
	done func(*apiv1.Result), gone func()) (runtime.Process, error) {
	if plan == nil {
		return inc.enclosure.Start(ctx, id, spec, done, gone)
	}
	return plan.Start(ctx, w.runtime.(runtime.Grouper), inc.enclosure, w.cfg.Logger, id, done, gone) // as its features have said
}

// startedWith is started, for a call that may name a service.
func (w *worker) startedWith(ctx context.Context, id, service string) (*box, error) {
	b, err := w.started(ctx, id)
	if err == nil && service != "" && !b.isGroup {
		return nil, errNoServices
	}
	return b, err
}

func (b *box) dial(ctx context.Context, service string, port uint16) (tunnel.End, error) {
	if g, ok := b.process.(*group.Group); ok {
		return g.DialService(ctx, service, port)
	}
	return b.process.Dial(ctx, port)
}

func (w *worker) StopService(ctx context.Context, req *apiv1.StopServiceRequest) (*apiv1.ServiceStatus, error) {
	b, err := w.started(ctx, req.Id)
	if err != nil {
		return nil, err
	}
	if g, ok := b.process.(*group.Group); ok {
		return g.StopService(ctx, req.Service)
	}
	return nil, errNoServices
}
