package e2b

import (
	"cmp"
	"net/http"
	"strconv"
	"sync"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const maxForks = 100

func (s server) takeSnapshot(r *http.Request, asTemplate bool) (*apiv1.Snapshot, error) {
	snapshot, err := s.client.CreateSnapshot(r.Context(), &apiv1.CreateSnapshotRequest{Id: r.PathValue("id"), AsTemplate: asTemplate})
	return snapshot, s.blame(r.Context(), r.PathValue("id"), err)
}

// snapshot answers once it is stored, since E2B's have no other state.
func (s server) snapshot(w http.ResponseWriter, r *http.Request) error {
	var request struct {
		Name   string
		Memory bool
	}
	if err := readJSON(r, &request); err != nil {
		return err
	}
	if request.Name != "" || request.Memory {
		return sandbox.BadRequest("names of snapshots, and snapshots of memory, are not served by Swarmbox: see its docs/e2b.md")
	}
	snapshot, err := s.takeSnapshot(r, true)
	if err == nil {
		snapshot, err = s.client.WaitSnapshot(r.Context(), snapshot.Image)
	}
	if err != nil {
		return err
	}
	if snapshot.Error != nil {
		return snapshot.Error
	}
	writeJSON(w, http.StatusCreated, snapshotInfo(snapshot))
	return nil
}

func (s server) listSnapshots(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	snapshots, err := s.client.ListSnapshots(r.Context(), query.Get("sandboxID"))
	if err != nil {
		return err
	}
	limit, _ := strconv.Atoi(query.Get("limit")) // by default all
	page := []map[string]any{}
	for _, snapshot := range snapshots {
		if snapshot.Image < query.Get("nextToken") || query.Has("name") { // which none has
			continue
		}
		if limit > 0 && len(page) == limit {
			w.Header().Set("X-Next-Token", snapshot.Image)
			break
		}
		page = append(page, snapshotInfo(snapshot))
	}
	writeJSON(w, http.StatusOK, page)
	return nil
}

func snapshotInfo(snapshot *apiv1.Snapshot) map[string]any {
	return map[string]any{"snapshotID": snapshot.Image, "names": []string{}}
}

type forkResult struct {
	Sandbox *info    `json:"sandbox,omitempty"`
	Error   *failure `json:"error,omitempty"`
}

func (s server) fork(w http.ResponseWriter, r *http.Request) error {
	var request struct {
		Timeout float64
		Count   int
	}
	if err := readJSON(r, &request); err != nil {
		return err
	}
	if request.Count < 0 || request.Count > maxForks {
		return sandbox.BadRequest("count must be from 1 to %d", maxForks)
	}
	if err := sandbox.CheckTimeout(request.Timeout); err != nil {
		return err
	}
	snapshot, err := s.takeSnapshot(r, false)
	if err != nil {
		return err
	}
	spec := snapshot.Fork
	if spec == nil {
		return goneError{snapshot.Sandbox}
	}
	spec.TimeoutS = cmp.Or(request.Timeout, defaultTimeoutS)
	results := make([]forkResult, cmp.Or(request.Count, 1))
	var starts sync.WaitGroup
	for i := range results {
		starts.Go(func() {
			var err error
			if results[i].Sandbox, err = s.launch(r.Context(), spec); err != nil {
				results[i].Error = &failure{platformStatus, err.Error()}
			}
		})
	}
	starts.Wait()
	writeJSON(w, http.StatusCreated, results)
	return nil
}
