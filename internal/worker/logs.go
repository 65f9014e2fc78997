package worker

import (
	"context"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func (w *worker) ReadLogs(ctx context.Context, req *apiv1.ReadLogsRequest) (*apiv1.Logs, error) {
	b, err := w.startedWith(ctx, req.Id, req.Service)
	if err != nil {
		return nil, err
	}
	return b.process.ReadLogs(ctx, req)
}

func (w *worker) GetStats(ctx context.Context, req *apiv1.GetStatsRequest) (*apiv1.Stats, error) {
	b, err := w.startedWith(ctx, req.Id, req.Service)
	if err != nil {
		return nil, err
	}
	before := &apiv1.Stats{}
	before.ReadUs, _ = b.process.Lifetime()
	if req.WindowS > 0 {
		if before, err = b.process.Stats(ctx, req.Service); err != nil {
			return nil, err
		} else if !ctxtime.Sleep(ctx, sandbox.Seconds(req.WindowS)) {
			return nil, ctx.Err()
		}
	}
	stats, err := b.process.Stats(ctx, req.Service)
	if err == nil && stats.ReadUs > before.ReadUs {
		stats.CpuUsedMillis = 1000 * (stats.CpuS - before.CpuS) / (float64(stats.ReadUs-before.ReadUs) / 1e6)
	}
	return stats, err
}
