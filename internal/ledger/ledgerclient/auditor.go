package ledgerclient

import (
	"context"
	"sync"
	"time"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// An Auditor asks about sandboxes of any cells, for one pass over many bindings. It skips a cell
// that has failed it once, so that a cell which is down does not hold up the pass.
type Auditor struct {
	cells   Cells
	timeout time.Duration
	failed  []bool
}

// Auditor begins a pass.
func (cells Cells) Auditor(timeout time.Duration) *Auditor {
	return &Auditor{cells: cells, timeout: timeout, failed: make([]bool, len(cells))}
}

// Fates returns what became of each binding's sandbox, how long each is kept for (see AuditResponse), and the cells' longest retention.
// A sandbox whose cell did not answer is pending.
func (a *Auditor) Fates(ctx context.Context, bindings []*nodev1.Binding) (fates []nodev1.AuditResponse_Fate, keptFor []time.Duration, retention time.Duration) {
	fates, keptFor = make([]nodev1.AuditResponse_Fate, len(bindings)), make([]time.Duration, len(bindings))
	var mu sync.Mutex
	var retentionMs int64
	a.byCell(ctx, bindings, func(ctx context.Context, cell *Cell, indexes []int) error {
		req := &nodev1.AuditRequest{}
		for _, i := range indexes {
			req.Ids, req.Runs = append(req.Ids, bindings[i].Id), append(req.Runs, bindings[i].Run)
		}
		resp, err := Call(ctx, cell, nodev1.LedgerClient.Audit, req)
		if len(resp.GetFates()) == len(indexes) && len(resp.KeptForMs) == len(indexes) {
			for j, i := range indexes {
				fates[i], keptFor[i] = resp.Fates[j], time.Duration(resp.KeptForMs[j])*time.Millisecond
			}
			mu.Lock()
			defer mu.Unlock()
			retentionMs = max(retentionMs, resp.RetentionMs)
		}
		return err
	})
	return fates, keptFor, time.Duration(retentionMs) * time.Millisecond
}

// Lives returns each cell's life, or zero if it did not answer.
func (a *Auditor) Lives(ctx context.Context) []uint64 {
	lives, oneOfEach := make([]uint64, len(a.cells)), make([]*nodev1.Binding, len(a.cells))
	for cell := range a.cells {
		oneOfEach[cell] = &nodev1.Binding{Id: &nodev1.ID{Cell: uint32(cell)}}
	}
	a.byCell(ctx, oneOfEach, func(ctx context.Context, cell *Cell, indexes []int) error {
		resp, err := Call(ctx, cell, nodev1.LedgerClient.Audit, &nodev1.AuditRequest{})
		lives[indexes[0]] = resp.GetLife()
		return err
	})
	return lives
}

// Adopt asks their cells to record orphaned winners as lost. A later audit shows whether they did.
func (a *Auditor) Adopt(ctx context.Context, winners []*nodev1.Binding) {
	a.byCell(ctx, winners, func(ctx context.Context, cell *Cell, indexes []int) error {
		req := &nodev1.AdoptRequest{}
		for _, i := range indexes {
			req.Winners = append(req.Winners, winners[i])
		}
		_, err := Call(ctx, cell, nodev1.LedgerClient.Adopt, req)
		return err
	})
}

func (a *Auditor) byCell(ctx context.Context, bindings []*nodev1.Binding, call func(context.Context, *Cell, []int) error) {
	indexes := make([][]int, len(a.cells))
	for i, b := range bindings {
		if cell := int(b.Id.GetCell()); cell < len(a.cells) && !a.failed[cell] {
			indexes[cell] = append(indexes[cell], i)
		}
	}
	var waits []func()
	for number, cell := range a.cells {
		if len(indexes[number]) == 0 {
			continue
		}
		waits = append(waits, cell.env.Start(func() {
			ctx, cancel := cell.env.WithTimeout(ctx, a.timeout)
			defer cancel()
			a.failed[number] = call(ctx, cell, indexes[number]) != nil
		}))
	}
	for _, wait := range waits {
		wait()
	}
}
