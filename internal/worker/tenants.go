package worker

import (
	"context"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func (w *worker) Runs(_ context.Context, req *nodev1.StatusRequest) (*nodev1.StatusResponse, error) {
	resp := &nodev1.StatusResponse{}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, id := range req.Ids {
		status := &nodev1.Status{}
		if run := w.runOf(sandbox.IDOf(id)); run != "" {
			status.Sandbox = &apiv1.Sandbox{Run: run}
		}
		resp.Statuses = append(resp.Statuses, status)
	}
	return resp, nil
}

// runOf is called with mu held.
func (w *worker) runOf(id sandbox.ID) string {
	inc := w.current
	if inc == nil || inc.number != id.Incarnation || id.Cell != uint32(w.cfg.Cell) {
		return ""
	}
	if b := inc.boxes[id.Seq]; b != nil {
		return b.run
	}
	return inc.lease.UnpublishedRun(id.Seq)
}

func (w *worker) hasTenants() bool { return w.clusterMap.Map().GetTenancy() != nil }
