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

// removals are the tenants that one version of the map has removed. They are guarded by the worker's mu.
type removals struct {
	mapVersion uint64
	tenants    map[string]bool
}

// hearRemovals kills the sandboxes of removed tenants, which no token could reach any more. The worker takes no more of theirs,
// since a scheduler that is cut off may still offer some.
func (w *worker) hearRemovals(inc *incarnation, m *nodev1.ClusterMap) {
	var runs []string
	w.mu.Lock()
	if m.GetVersion() > w.removals.mapVersion {
		removed := map[string]bool{}
		for _, tenant := range m.Tenancy.GetRemoved() {
			removed[tenant] = true
		}
		for _, tenant := range m.Tenancy.GetTenants() { // a scheduler of an earlier release gives a name out again
			delete(removed, tenant.Name)
		}
		for tenant := range removed {
			runs = append(runs, sandbox.AllRunsOf(tenant))
		}
		w.removals = removals{m.Version, removed}
	}
	w.mu.Unlock()
	w.cancelRuns(inc, runs)
}
