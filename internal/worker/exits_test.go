package worker

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// lateToExit is a runtime whose exits are a minute behind, while the test says so.
type lateToExit struct {
	runtime.Runtime
	late *atomic.Bool
}

func (r lateToExit) ExitWait() time.Duration {
	if r.late.Load() {
		return time.Minute
	}
	return 0
}

// A stallLedger notes whether the last publish said that its statuses and all lists are stale.
type stallLedger struct {
	yesLedger
	stalled *atomic.Bool
}

func (l stallLedger) Publish(ctx context.Context, req *nodev1.PublishRequest) (*nodev1.PublishResponse, error) {
	l.stalled.Store(req.Stalled && req.StartsLate)
	return l.yesLedger.Publish(ctx, req)
}

func TestAWorkerThatIsBehindWithItsExitsAcceptsNothingAndSaysThatItIsStale(t *testing.T) {
	var late, stalled atomic.Bool
	worker := startWorker(t, stallLedger{stalled: &stalled}, sandbox.Resources{Slots: 1, CPUMillis: 1000, MemoryMiB: 512}, func(cfg *Config) {
		open := cfg.OpenRuntime
		cfg.OpenRuntime = func(dir string) (runtime.Runtime, error) {
			r, err := open(dir)
			return lateToExit{r, &late}, err
		}
	})
	spec := &sandbox.Spec{Command: []string{"true"}}
	require.NoError(t, sandbox.Normalize(spec))

	late.Store(true)
	resp, err := offer(t, worker, &nodev1.PlaceRequest{Specs: []*sandbox.Spec{spec}, LastResort: true})
	require.NoError(t, err)
	require.Equal(t, "its exits are late", resp.Placements[0].Refusal)
	require.Equal(t, nodev1.PlaceResponse_STARTS, resp.Behind)
	require.Eventually(t, stalled.Load, time.Minute, time.Millisecond)

	late.Store(false)
	require.True(t, place(t, worker, spec).Placements[0].Fresh)
}
