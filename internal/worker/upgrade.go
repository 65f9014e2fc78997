package worker

import (
	"context"
	"math"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/succession"
)

const dropImagesEvery = 5 * time.Second

// heedSupervisor is called with mu held, before each publish.
func (w *worker) heedSupervisor() {
	own := w.cfg.Generation
	if own.IsRetired() && !w.draining {
		w.cfg.Logger.Info("draining, since another generation has taken its place")
		w.draining = true
	}
	if ends, given := own.Notice(); given && !ends.Equal(w.supervisorsNotice) {
		w.supervisorsNotice = ends
		w.takeNotice(time.Now().Add(time.Until(ends))) // on the monotonic clock
	}
	if w.desk.ClosedBecause(w.conditions()) == "" {
		own.Reach(succession.Ready)
	}
}

// dropImagesWhenRetired leaves the layers that no sandbox here uses to its successor, which can then free them.
func (w *worker) dropImagesWhenRetired(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-w.cfg.Generation.Serving.Done():
	}
	for ctxtime.Sleep(ctx, dropImagesEvery) {
		w.images.Disk.MakeRoom(diskspace.IdleLayers, math.MaxInt64)
	}
}
