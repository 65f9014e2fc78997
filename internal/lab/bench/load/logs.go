package load

import (
	"bytes"
	"context"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// followLogsOf is how few of the agents' sandboxes have their logs followed, since each then has its result stored by itself.
const followLogsOf = 8

// followLogs records nothing if the load is over first.
func (g *Generator) followLogs(ctx context.Context, id string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-g.offered:
			cancel()
		case <-ctx.Done():
		}
	}()
	var stdout, stderr bytes.Buffer
	var result *apiv1.Result
	record := &history.Logs{ID: id, Sent: g.Clock.Now()}
	err := g.insistent.Logs(id).Follow(ctx, &stdout, &stderr)
	if err == nil {
		result, err = g.insistent.Result(ctx, id)
		record.Differs = err == nil && !(bytes.Equal(stdout.Bytes(), result.Stdout) && bytes.Equal(stderr.Bytes(), result.Stderr))
	}
	if record.Returned, record.Code = g.Clock.Now(), codeOf(err); ctx.Err() == nil {
		g.History.Add(record)
	}
}
