package scheduler

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const defaultListLimit, maxListLimit = 1000, 10_000

// askAll makes a call on every cell. One that fails does not stop the others.
func askAll[Req, Resp any](ctx context.Context, s *Scheduler, patience time.Duration, method ledgerclient.Method[Req, Resp], req Req) ([]Resp, error) {
	resps, errs := make([]Resp, len(s.ledgers)), make([]error, len(s.ledgers))
	var calls sync.WaitGroup
	for i, cell := range s.ledgers {
		calls.Go(func() { resps[i], errs[i] = ledgerclient.Hedge(ctx, cell, patience, method, req) })
	}
	calls.Wait()
	return resps, cmp.Or(errs...)
}

// ListRuns goes in order of name, so its cursor is just the last name.
func (s *Scheduler) ListRuns(ctx context.Context, req *apiv1.ListRunsRequest) (*apiv1.ListRunsResponse, error) {
	limit := cmp.Or(req.Limit, defaultListLimit)
	if limit > maxListLimit {
		return nil, sandbox.BadRequest("limit must be at most %d", maxListLimit)
	}
	if req.WithKeysKept && req.Run == "" {
		return nil, sandbox.BadRequest("with_keys_kept needs run")
	}
	if req.Cursor != "" && sandbox.CheckRun(req.Cursor) != nil {
		return nil, sandbox.BadRequest("%.64q is not a cursor of this list", req.Cursor)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// The first names of all cells together are among the first of each. One more says whether there is another page.
	cells, err := askAll(ctx, s, readPatience, nodev1.LedgerClient.ListRuns, &apiv1.ListRunsRequest{Run: req.Run, Cursor: req.Cursor, Limit: limit + 1, WithKeysKept: req.WithKeysKept})
	if err != nil {
		return nil, err
	}
	totals := sumRuns(cells)
	resp := &apiv1.ListRunsResponse{}
	for _, cell := range cells {
		if resp.KeysKeptS == nil || cell.GetKeysKeptS() < resp.GetKeysKeptS() {
			resp.KeysKeptS = cell.KeysKeptS
		}
	}
	if slices.ContainsFunc(cells, (*apiv1.ListRunsResponse).GetStale) {
		resp.Stale = new(true)
	}
	if slices.ContainsFunc(cells, (*apiv1.ListRunsResponse).GetIncomplete) {
		resp.Incomplete = new(true)
	}
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		if len(resp.Runs) == int(limit) {
			resp.Cursor = &resp.Runs[limit-1].Name
			break
		}
		resp.Runs = append(resp.Runs, totals[name])
	}
	return resp, nil
}

// sumRuns gives no counts for a run of which some cell may have dropped its own.
func sumRuns(cells []*apiv1.ListRunsResponse) map[string]*apiv1.Run {
	totals, incomplete := map[string]*apiv1.Run{}, 0
	countedIn, uncounted := map[string]int{}, map[string]bool{} // the first counts only cells that are incomplete
	for _, cell := range cells {
		if cell.GetIncomplete() {
			incomplete++
		}
		for _, run := range cell.Runs {
			sum := totals[run.Name].GetCounts()
			totals[run.Name] = &apiv1.Run{Name: run.Name, Counts: &apiv1.Counts{
				Running: sum.GetRunning() + run.Counts.GetRunning() + run.GetRunning(), Exited: sum.GetExited() + run.Counts.GetExited(),
				Lost: sum.GetLost() + run.Counts.GetLost(), Stored: sum.GetStored() + run.Counts.GetStored(),
			}}
			uncounted[run.Name] = uncounted[run.Name] || run.Counts == nil
			if cell.GetIncomplete() {
				countedIn[run.Name]++
			}
		}
	}
	for name, run := range totals {
		if uncounted[name] || countedIn[name] < incomplete {
			run.Running, run.Counts = &run.Counts.Running, nil
		}
	}
	return totals
}

// List goes in order of ID, so its cursor is just the last ID.
func (s *Scheduler) List(ctx context.Context, req *apiv1.ListRequest) (*apiv1.ListResponse, error) {
	if err := sandbox.CheckRun(req.Run); err != nil {
		return nil, err
	}
	limit := cmp.Or(req.Limit, defaultListLimit)
	if limit > maxListLimit {
		return nil, sandbox.BadRequest("limit must be at most %d", maxListLimit)
	}
	after, err := s.parseID(req.Cursor)
	if err != nil && req.Cursor != "" {
		return nil, sandbox.BadRequest("%.64q is not a cursor of this list", req.Cursor)
	}
	if _, err := budget.Take(ctx, int(limit)*statusBytes); err != nil {
		return nil, err
	}

	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	resp := &apiv1.ListResponse{}
	for _, cell := range s.ledgers[after.Cell:] {
		page := &nodev1.ListRequest{Run: req.Run, State: req.State, Label: req.Label, After: after.Proto(), Limit: limit - uint32(len(resp.Sandboxes))}
		found, err := ledgerclient.Call(ctx, cell, nodev1.LedgerClient.List, page)
		if err != nil {
			return nil, err
		}
		resp.Sandboxes = append(resp.Sandboxes, found.Sandboxes...)
		resp.Stale = resp.Stale || found.Stale
		if req.WithLag {
			resp.LagS = new(max(resp.GetLagS(), found.LagS))
		}
		if len(resp.Sandboxes) >= int(limit) {
			resp.Cursor = resp.Sandboxes[len(resp.Sandboxes)-1].Id
			break
		}
		after = sandbox.ID{}
	}
	return resp, nil
}

func (s *Scheduler) ReadFeed(ctx context.Context, req *apiv1.ReadFeedRequest) (*apiv1.ReadFeedResponse, error) {
	return s.feed.Read(ctx, req)
}

// ReadFeedStream implements the API.
func (s *Scheduler) ReadFeedStream(req *apiv1.ReadFeedRequest, stream apiv1.Swarmbox_ReadFeedStreamServer) error {
	return s.feed.Stream(stream.Context(), req, stream.Send)
}
