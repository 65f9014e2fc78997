package ledger

import (
	"context"
	"fmt"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/ledger/state"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A cell that has no map copies another's, or makes the first once every cell has an ID. So a new cluster, one of 0.4.0 and a
// rebuilt cell all get theirs in one way. Only a new cell waits for it.

// seekMapEvery applies to a cell that serves meanwhile.
const seekMapEvery = time.Second

func (l *ledger) keepMap(ctx context.Context) {
	cells := ledgerclient.New(l.cfg.Network, l.cfg.Ledgers)
	defer cells.Close()
	var remindAt time.Time
	for pause := choresEvery; l.env.Sleep(ctx, pause); {
		if peek(l, (*state.State).Life) == 0 {
			continue
		}
		if !peek(l, (*state.State).AwaitsMap) {
			pause = seekMapEvery
		}
		if !l.leads() {
			continue
		}
		next, err := l.nextMap(ctx, cells)
		if next != nil {
			err = l.append(ctx, []*ledgerv1.Command{{Map: next}})
		}
		switch now := l.env.Now(); {
		case err == nil || remindAt.IsZero():
			remindAt = now.Add(remindEvery)
		case now.After(remindAt):
			remindAt = now.Add(remindEvery)
			l.cfg.Logger.Warn("the ledger has yet to get the cluster's map", "why", err)
		}
	}
}

// nextMap returns nil if the cell's map is up to date.
func (l *ledger) nextMap(ctx context.Context, cells ledgerclient.Cells) (_ *nodev1.ClusterMap, missing error) {
	if m := peek(l, (*state.State).Map); m != nil {
		return l.cfg.Ledgers.Readdressed(m), nil
	}
	ids := make([]string, len(cells))
	ids[l.cfg.Cell] = peek(l, (*state.State).CellID)
	for number, cell := range cells {
		if number == l.cfg.Cell {
			continue
		}
		switch other, err := cell.Describe(ctx); {
		case err != nil:
			missing = err
		case other.Map != nil && !peek(l, func(s *state.State) bool { return s.IsIn(other.Map) }):
			return nil, fmt.Errorf("the map of cell %d does not list this cell's ID, so one of the two is another cluster's", number)
		case other.Map != nil:
			if err := l.cfg.Ledgers.CheckMap(other.Map); err != nil {
				return nil, err
			}
			return other.Map, nil
		case other.CellId == "":
			missing = fmt.Errorf("cell %d has not been founded", number)
		default:
			ids[number] = other.CellId
		}
	}
	if missing != nil {
		return nil, missing
	}
	return l.cfg.Ledgers.FirstMap(ids), nil
}
