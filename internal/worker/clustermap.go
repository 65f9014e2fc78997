package worker

import (
	"context"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/topology"
)

// The answer to a publish has only the map's version, so that no renewal waits behind a large map.
func (w *worker) hearMapVersion(version uint64) {
	if version > w.clusterMap.Map().GetVersion() {
		env.Wake(w.mapIsOld)
	} else if topology.IsDrained(w.clusterMap.Map(), uint32(w.cfg.Cell)) {
		w.cellDrained.Do(w.beginDrain)
	}
}

// followMap fetches each new version until ctx ends, or one comes that this worker cannot follow.
func (w *worker) followMap(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-w.mapIsOld:
		}
		news, _ := w.bulkLedger.ReadMap(ctx, w.clusterMap.Map().GetVersion()) // the next answer asks again
		if err := w.clusterMap.Hear(news.GetMap()); err != nil {
			return err
		}
	}
}
