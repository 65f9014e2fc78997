package library

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/swarmbox/swarmbox/internal/async/backoff"
	"github.com/swarmbox/swarmbox/internal/images"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// maxReceivedParts bounds the memory of the layers that are taken at once: six large ones, or 48 small ones.
	maxReceivedParts = 6 * partsAtOnce
	maxDryRuns       = 16
	// So many layers may wait for room, each for so long. That is enough for those whose dry runs were under way when it ran out.
	maxWaitingLayers, layerWait = 4 * maxDryRuns, 2 * time.Second
)

var errBusy = sandbox.Refused("the collector is taking as many layers as it may")

// An intake admits workers' snapshots. Storing one is a dry run, its layers and its root, each of which reads the store. So a
// busy collector refuses the dry run, before it has read anything, and finishes the snapshots that it has begun.
type intake struct {
	dryRuns *backoff.Turns
	parts   *semaphore.Weighted
	waiting atomic.Int32
}

func newIntake() *intake {
	rests := backoff.Backoff{First: 50 * time.Millisecond, Longest: time.Second}
	return &intake{dryRuns: backoff.NewTurns(maxDryRuns, rests), parts: semaphore.NewWeighted(maxReceivedParts)}
}

func (in *intake) admitDryRun() (backoff.Turn, error) {
	if in.waiting.Load() < maxDryRuns {
		if turn, ok := in.dryRuns.TryTake(); ok {
			return turn, nil
		}
	}
	return backoff.Turn{}, errBusy
}

func (in *intake) admitLayer(ctx context.Context, layer *nodev1.ImageLayer) (release func(), _ error) {
	defer in.waiting.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, layerWait)
	defer cancel()
	parts := min((images.FileBytes(layer)-1)/partBytes+1, partsAtOnce)
	if in.waiting.Add(1) > maxWaitingLayers || in.parts.Acquire(ctx, parts) != nil {
		return nil, errBusy
	}
	return func() { in.parts.Release(parts) }, nil
}
