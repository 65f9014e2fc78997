package simulated

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// ReadLogs has none to give, since a simulated sandbox prints only as it ends.
func (p *process) ReadLogs(ctx context.Context, req *apiv1.ReadLogsRequest) (*apiv1.Logs, error) {
	var gone <-chan struct{}
	watch := func() error {
		gone = p.whenOver()
		return nil
	}
	if err := p.whileAlive(watch); err != nil {
		return nil, err
	}
	select {
	case <-gone:
	case <-ctx.Done():
	case <-time.After(sandbox.Seconds(req.WaitS)):
	}
	return &apiv1.Logs{}, p.whileAlive(ctx.Err)
}

func (p *process) Stats(context.Context, string) (*apiv1.Stats, error) {
	used := usage()
	return &apiv1.Stats{
		ReadUs: time.Now().UnixMicro(), CpuS: used.CpuS, CpuMillis: p.spec.CpuMillis,
		MemoryUsedMib: used.PeakMemoryMib, PeakMemoryMib: used.PeakMemoryMib, MemoryMib: p.spec.MemoryMib,
	}, p.whileAlive(func() error { return nil })
}
