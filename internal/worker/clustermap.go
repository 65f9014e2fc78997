package worker

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/topology"
)

// resumeHeardWithin keeps a worker that is started as its cell is resumed from draining by the map before.
const resumeHeardWithin = 10 * time.Second

// hearMapVersion acts on the map, once the worker's is as new as its ledger's.
func (w *worker) hearMapVersion(version uint64) {
	if !w.clusterMap.HearVersion(version) {
		return
	}
	switch m := w.clusterMap.Map(); {
	case topology.IsDrained(m, uint32(w.cfg.Cell)) && time.Since(w.startedAt) > resumeHeardWithin:
		w.cellDrained.Do(w.beginDrain)
	case w.keeper.Needed() && !topology.IsSettled(m, w.clusterMap.FirstCells()):
		w.tell() // moving keys wait for witnesses to hear of each new epoch
	}
}
