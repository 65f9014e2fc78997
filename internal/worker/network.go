package worker

import (
	"context"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func (w *worker) SetNetwork(ctx context.Context, req *apiv1.SetNetworkRequest) (*apiv1.Network, error) {
	b, err := w.changeOnce(ctx, req.Id, req, func(p runtime.Process) error { return p.SetNetwork(ctx, req) })
	if err != nil {
		return nil, err
	}
	return b.process.Network(), nil
}
