package ledgerclient

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// describeTimeout allows for a linearizable read on slow links and disks.
const describeTimeout = 5 * time.Second

// Describe says how far the cell is with being founded.
func (c *Cell) Describe(ctx context.Context) (*nodev1.CellDescription, error) {
	ctx, cancel := c.env.WithTimeout(ctx, describeTimeout)
	defer cancel()
	return Call(ctx, c, nodev1.LedgerClient.Describe, &apiv1.Empty{})
}

// Init founds a new cluster, or goes on with one whose founding was cut short, and returns the map once every cell has it.
// It founds nothing unless all the cells answer, and none has been in use or shows that it had. If one does, the error is a conflict.
// founded says whether this call changed anything. waiting is told of each reason to go on trying.
func (cells Cells) Init(ctx context.Context, waiting func(error)) (m *nodev1.ClusterMap, founded bool, err error) {
	refusedLast := false
	for {
		var all []*nodev1.CellDescription
		all, why := cells.describe(ctx)
		if why == nil {
			why = whyNotToFound(all)
		}
		refused := why != nil && apiv1.ErrorOf(why).Code == apiv1.Error_conflict
		lacking := slices.IndexFunc(all, func(d *nodev1.CellDescription) bool { return d.Map == nil })
		switch {
		case why != nil && !apiv1.ErrorOf(why).Retryable && (refusedLast || !refused):
			return nil, founded, why
		case why != nil: // a refusal is checked again, since the cells were not described at one moment
		case lacking < 0:
			return all[0].Map, founded, nil
		default:
			why = fmt.Errorf("cell %d has yet to get the map", lacking)
			for i, d := range all {
				if d.CellId == "" {
					founded = true
					cells[i].found(ctx, d.Founding)
				}
			}
		}
		if refusedLast = refused; ctx.Err() == nil || err == nil { // the deadline would hide the reason
			err = why
			waiting(why)
		}
		if !cells[0].env.Sleep(ctx, retryAfter) {
			return nil, founded, err
		}
	}
}

// found returns no error, since the next description shows what came of it.
func (c *Cell) found(ctx context.Context, founding uint64) {
	ctx, cancel := c.env.WithTimeout(ctx, describeTimeout)
	defer cancel()
	_, _ = Call(ctx, c, nodev1.LedgerClient.Found, &nodev1.FoundRequest{Founding: founding})
}

func (cells Cells) describe(ctx context.Context) (all []*nodev1.CellDescription, _ error) {
	for _, cell := range cells {
		d, err := cell.Describe(ctx)
		if err != nil {
			return nil, err
		}
		all = append(all, d)
	}
	return all, nil
}

// whyNotToFound returns an error if some cell is not founded, and has been before.
func whyNotToFound(all []*nodev1.CellDescription) error {
	inUse := slices.IndexFunc(all, (*nodev1.CellDescription).GetInUse)
	for cell, d := range all {
		switch {
		case d.CellId != "":
		case d.WhyNotNew != "":
			return sandbox.Conflict("cell %d has an empty ledger, but is not new: %s", cell, d.WhyNotNew)
		case inUse >= 0:
			was := ""
			if known := all[inUse].Map.GetCells(); cell < len(known) {
				was = ". Its cell ID was " + known[cell].Id
			}
			return sandbox.Conflict("cell %d has an empty ledger and an empty store, but is not new, since cell %d has been in use%s", cell, inUse, was)
		}
	}
	return nil
}
