package scheduler

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/memory/budget"
	"github.com/swarmbox/swarmbox/internal/process/metrics"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const defaultListLimit, maxListLimit = 1000, 10_000

// ListRuns goes in order of name, so its cursor is just the last name.
func (s *Scheduler) ListRuns(ctx context.Context, req *apiv1.ListRunsRequest) (*apiv1.ListRunsResponse, error) {
	return withAllCells(ctx, s.checkCells, s.listRuns, req)
}

func (s *Scheduler) ReportUnscored(_ context.Context, req *apiv1.ReportUnscoredRequest) (*apiv1.Empty, error) {
	if err := sandbox.CheckRun(req.Run); err != nil {
		return nil, err
	}
	metrics.ObserveUnscored(req)
	return &apiv1.Empty{}, nil
}

func (s *Scheduler) listRuns(ctx context.Context, req *apiv1.ListRunsRequest) (*apiv1.ListRunsResponse, error) {
	limit := cmp.Or(req.Limit, defaultListLimit)
	if limit > maxListLimit {
		return nil, sandbox.BadRequest("limit must be at most %d", maxListLimit)
	}
	if req.WithKeysKept && req.Run == "" {
		return nil, sandbox.BadRequest("with_keys_kept needs run")
	}
	if _, cursor := sandbox.Unscoped(req.Cursor); cursor != "" && sandbox.CheckRun(req.Cursor) != nil {
		return nil, sandbox.BadRequest("%.64q is not a cursor of this list", cursor)
	}
	// The first names of all cells together are among the first of each. One more says whether there is another page.
	first := &apiv1.ListRunsRequest{Run: req.Run, Cursor: req.Cursor, Limit: limit + 1, WithKeysKept: req.WithKeysKept}
	cells := make([]*apiv1.ListRunsResponse, len(s.ledgers()))
	missing, err := s.inCells(len(cells), req.Partial, func(cell uint32) (err error) {
		cells[cell], err = askCell(ctx, s, cell, req.Partial, readPatience, nodev1.LedgerClient.ListRuns, first)
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, cell := range missing.GetCells() {
		cells[cell] = &apiv1.ListRunsResponse{}
		if req.WithKeysKept {
			cells[cell].KeysKeptS = new(s.keysKeptIn(cell, req.Run).Seconds())
		}
	}
	totals := sumRuns(cells)
	resp := &apiv1.ListRunsResponse{Missing: missing}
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
			totals[run.Name] = &apiv1.Run{Name: run.Name, Paused: cmp.Or(run.Paused, cmp.Or(totals[run.Name], run).Paused), Counts: &apiv1.Counts{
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
	return withAllCells(ctx, s.checkCells, s.list, req)
}

func (s *Scheduler) list(ctx context.Context, req *apiv1.ListRequest) (*apiv1.ListResponse, error) {
	if err := sandbox.CheckRun(req.Run); err != nil {
		return nil, err
	}
	limit := cmp.Or(req.Limit, defaultListLimit)
	if limit > maxListLimit {
		return nil, sandbox.BadRequest("limit must be at most %d", maxListLimit)
	}
	after, err := s.parseID(req.Cursor)
	if apiv1.ErrorOf(err).GetRetryable() {
		return nil, err
	}
	if err != nil && req.Cursor != "" {
		return nil, sandbox.BadRequest("%.64q is not a cursor of this list", req.Cursor)
	}
	if _, err := budget.Take(ctx, min(len(s.ledgers()), 2)*int(limit)*statusBytes); err != nil {
		return nil, err
	}

	timeout := callTimeout
	if req.Partial { // a cell that fails can take all of the first
		timeout *= 2
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	list := func(after sandbox.ID, limit int) (*nodev1.ListResponse, error) {
		page := &nodev1.ListRequest{Run: req.Run, State: req.State, Label: req.Label, After: after.Proto(), Limit: uint32(limit)}
		return askCell(ctx, s, after.Cell, req.Partial, ledgerclient.Patience, nodev1.LedgerClient.List, page)
	}
	// All cells are asked at once for their shares of the page. Those that have more are then asked for it in turn.
	firsts := make([]func() (*nodev1.ListResponse, error), len(s.ledgers())-int(after.Cell))
	share := max(1, int(limit)/len(firsts))
	for i, from := 0, after; i < len(firsts); i, from = i+1, (sandbox.ID{Cell: from.Cell + 1}) {
		firsts[i] = sync.OnceValues(func() (*nodev1.ListResponse, error) { return list(from, share) })
		go firsts[i]()
	}
	resp := &apiv1.ListResponse{}
	var encoded []*nodev1.Status
	for i, first := range firsts {
		room := int(limit) - len(resp.Sandboxes)
		found, err := first()
		if err == nil && len(found.Sandboxes) == share && share < room {
			var more *nodev1.ListResponse
			last, _ := s.parseID(found.Sandboxes[share-1].Id) // the ledger made it
			more, err = list(last, room-share)
			found.Sandboxes, found.Stale, found.LagS = append(found.Sandboxes, more.GetSandboxes()...), found.Stale || more.GetStale(), max(found.LagS, more.GetLagS())
			found.Labels = append(found.Labels, more.GetLabels()...)
		}
		if err != nil {
			resp.Missing, err = s.leaveOut(resp.Missing, after.Cell+uint32(i), req.Partial, err)
			if err != nil {
				return nil, err
			}
			continue
		}
		found.Sandboxes = found.Sandboxes[:min(len(found.Sandboxes), room)]
		resp.Sandboxes = append(resp.Sandboxes, found.Sandboxes...)
		for j := range min(len(found.Sandboxes), len(found.Labels)) {
			encoded = append(encoded, &nodev1.Status{Sandbox: found.Sandboxes[j], Labels: found.Labels[j]})
		}
		resp.Stale = resp.Stale || found.Stale
		if req.WithLag {
			resp.LagS = new(max(resp.GetLagS(), found.LagS))
		}
		if len(resp.Sandboxes) >= int(limit) {
			resp.Cursor = resp.Sandboxes[len(resp.Sandboxes)-1].Id
			break
		}
	}
	if err := decodeLabels(ctx, encoded...); err != nil {
		return nil, err
	}
	return resp, nil
}

func (s *Scheduler) ReadFeed(ctx context.Context, req *apiv1.ReadFeedRequest) (*apiv1.ReadFeedResponse, error) {
	return withAllCells(ctx, s.checkCellsOfFeed(req.CatchUp), s.feed.Read, req)
}

// ReadFeedStream implements the API.
func (s *Scheduler) ReadFeedStream(req *apiv1.ReadFeedRequest, stream apiv1.Swarmbox_ReadFeedStreamServer) error {
	return againForNewCells(func() error {
		hadAll := s.checkCellsOfFeed(req.CatchUp)(stream.Context()) // it gives one answer, so it fails before any page is sent
		return s.feed.Stream(stream.Context(), req, func(page *apiv1.ReadFeedResponse) error {
			if err := hadAll(); err != nil {
				return err
			}
			return stream.Send(page)
		})
	})
}
