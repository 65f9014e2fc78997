package ledger

import (
	"context"
	"fmt"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A cell that has no map copies another's, or makes the first once every cell has an ID. So a new cluster, one of 0.4.0 and a
// rebuilt cell all get theirs in one way. Only a new cell waits for it.
//
// Only topology.MapCell makes later versions, so its log puts them in order. Each leader compares its map with that cell's, or
// with another's while that one is out of reach, and whichever is behind logs the newer.

const (
	// seekMapEvery applies to a cell that serves meanwhile.
	seekMapEvery = time.Second
	// compareTimeout allows for a linearizable read on a slow link.
	compareTimeout = timing.SlowRoundTrip + timing.CommitTime
)

func (l *ledger) keepMap(ctx context.Context) {
	defer l.cells.Close()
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
		err := l.updateMap(ctx)
		switch now := l.env.Now(); {
		case err == nil || remindAt.IsZero():
			remindAt = now.Add(remindEvery)
		case now.After(remindAt):
			remindAt = now.Add(remindEvery)
			l.cfg.Logger.Warn("the ledger has yet to get the cluster's map", "why", err)
		}
	}
}

// updateMap returns an error if the cell still has no map.
func (l *ledger) updateMap(ctx context.Context) error {
	m, cells := peek(l, (*state.State).Map), l.cells
	if m == nil {
		first, err := l.firstMap(ctx, cells)
		if err != nil {
			return err
		}
		return l.append(ctx, []*ledgerv1.Command{{Map: first}})
	}
	// Whatever fails from here on is left to the next turn.
	makesMaps := l.cfg.Cell == topology.MapCell
	if makesMaps && !l.cfg.Ledgers.AreIn(m) {
		_, _ = l.ChangeMap(ctx, l.cfg.Ledgers.Readdress(topology.Next(m, l.env.Uint64())))
	}
	if len(cells) > 1 && (makesMaps || l.compareMaps(ctx, cells[topology.MapCell]) != nil) {
		other := (l.cfg.Cell + 1 + int(l.env.Uint64()%uint64(len(cells)-1))) % len(cells)
		_ = l.compareMaps(ctx, cells[other])
	}
	return nil
}

// compareMaps leaves this cell and another with the newer of their maps.
func (l *ledger) compareMaps(ctx context.Context, other *ledgerclient.Cell) error {
	ctx, cancel := l.env.WithTimeout(ctx, compareTimeout)
	defer cancel()
	own := peek(l, (*state.State).Map)
	theirs, err := ledgerclient.Call(ctx, other, nodev1.LedgerClient.ReadMap, &nodev1.MapNews{Version: own.Version})
	switch {
	case err != nil:
	case theirs.Map != nil:
		_, err = l.CopyMap(ctx, theirs.Map)
	case theirs.Version < own.Version:
		_, err = ledgerclient.Call(ctx, other, nodev1.LedgerClient.CopyMap, own)
	}
	return err
}

func (l *ledger) ReadMap(ctx context.Context, known *nodev1.MapNews) (*nodev1.MapNews, error) {
	m, err := read(ctx, l, (*state.State).Map)
	news := &nodev1.MapNews{Version: m.GetVersion()}
	if news.Version > known.Version {
		news.Map = m
	}
	return news, err
}

func (l *ledger) CopyMap(ctx context.Context, m *nodev1.ClusterMap) (*apiv1.Empty, error) {
	if err := l.cfg.Ledgers.CheckMap(m); err != nil {
		return nil, sandbox.BadRequest("%v", err)
	}
	return &apiv1.Empty{}, l.submit(ctx, &ledgerv1.Command{Map: m})
}

func (l *ledger) ChangeMap(ctx context.Context, next *nodev1.ClusterMap) (*apiv1.Empty, error) {
	if l.cfg.Cell != topology.MapCell {
		return nil, sandbox.BadRequest("only cell %d changes the map", topology.MapCell)
	}
	m, err := read(ctx, l, (*state.State).Map)
	if err != nil {
		return nil, err
	}
	if m == nil {
		return nil, ledgerclient.ErrNoMap
	}
	if topology.Follows(next, m) {
		if err := l.cfg.Ledgers.CheckChange(m, next); err != nil {
			return nil, sandbox.BadRequest("%v", err)
		}
		if err := l.recoverMaps(ctx); err != nil {
			return nil, err
		}
		if m, err = write(ctx, l, &ledgerv1.Command{ChangeMap: next}, (*state.State).Map); err != nil {
			return nil, err
		}
	}
	if err := topology.CheckMade(next, m); err != nil {
		return nil, sandbox.Conflict("%v", err)
	}
	return &apiv1.Empty{}, nil
}

// recoverMaps gets back any version that a repair has taken from this cell, so that it never makes two maps of one version.
func (l *ledger) recoverMaps(ctx context.Context) error {
	if !peek(l, (*state.State).MayHaveLostMaps) {
		return nil
	}
	for number, cell := range l.cells {
		if number == l.cfg.Cell {
			continue
		}
		if err := l.compareMaps(ctx, cell); err != nil {
			return sandbox.Unavailable("cell %d has been repaired, and cell %d may have a newer map: %s", l.cfg.Cell, number, apiv1.ErrorOf(err).Message)
		}
	}
	return nil
}

func (l *ledger) firstMap(ctx context.Context, cells ledgerclient.Cells) (_ *nodev1.ClusterMap, missing error) {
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
