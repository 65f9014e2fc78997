package ledger

import (
	"cmp"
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
		if pause = choresEvery; !peek(l, (*state.State).AwaitsMap) && !l.isRecoveringMaps() {
			pause = seekMapEvery
		}
		if l.leads() || l.isRecoveringMaps() && peek(l, (*state.State).Map) != nil { // no replica can tell that another has compared
			l.remindOf(l.updateMap(ctx), &remindAt, "the ledger has yet to get the cluster's map")
		}
	}
}

// updateMap returns an error if the cell still has no map that it can go by.
func (l *ledger) updateMap(ctx context.Context) error {
	m, cells := peek(l, (*state.State).Map), l.cells.Cells()
	if m == nil {
		first, err := l.firstMap(ctx)
		if err != nil {
			return err
		}
		if l.cfg.Cell >= len(l.cfg.firstLedgers()) {
			if err := l.inheritPauses(ctx, l.cfg.Cell); err != nil {
				return err
			}
		}
		return l.append(ctx, []*ledgerv1.Command{{Map: first}})
	}
	if l.isRecoveringMaps() {
		return l.recoverMaps(ctx)
	}
	// Whatever fails from here on is left to the next turn.
	makesMaps := l.cfg.Cell == topology.MapCell
	if makesMaps && !l.cfg.Ledgers.AreIn(m) && l.reachesAddedCells(ctx, m) {
		_, _ = l.ChangeMap(ctx, l.cfg.Ledgers.Readdress(topology.Next(m, l.env.Uint64())))
	}
	if len(cells) > 1 && (makesMaps || l.compareMaps(ctx, topology.MapCell) != nil) {
		other := (l.cfg.Cell + 1 + int(l.env.Uint64()%uint64(len(cells)-1))) % len(cells)
		_ = l.compareMaps(ctx, uint32(other))
	}
	return nil
}

// compareMaps leaves this cell and another with the newer of their maps.
func (l *ledger) compareMaps(ctx context.Context, cell uint32) error {
	ctx, cancel := l.env.WithTimeout(ctx, compareTimeout)
	defer cancel()
	own, other := peek(l, (*state.State).Map), l.cells.Cell(cell)
	known := &nodev1.MapNews{Version: own.Version}
	if int(cell) < len(own.Cells) {
		known.CellId, known.From = own.Cells[cell].Id, uint32(l.cfg.Cell)
	}
	theirs, err := ledgerclient.Call(ctx, other, nodev1.LedgerClient.ReadMap, known)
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
	if known.OnlyIfCurrent {
		if err := l.whyMapMayBeOld(); err != nil {
			return nil, err
		}
	}
	m, err := read(ctx, l, (*state.State).Map)
	news := &nodev1.MapNews{Version: m.GetVersion()}
	if news.Version > known.Version {
		news.Map = m
	}
	return news, err
}

func (l *ledger) CopyMap(ctx context.Context, m *nodev1.ClusterMap) (*apiv1.Empty, error) {
	if err := l.cfg.firstLedgers().CheckMap(m); err != nil {
		return nil, sandbox.BadRequest("%v", err)
	}
	return &apiv1.Empty{}, l.submit(ctx, &ledgerv1.Command{Map: m})
}

func (l *ledger) ChangeMap(ctx context.Context, next *nodev1.ClusterMap) (*apiv1.Empty, error) {
	m, err := read(ctx, l, (*state.State).Map)
	switch {
	case err != nil:
		return nil, err
	case m == nil:
		return nil, ledgerclient.ErrNoMap
	case !topology.Follows(next, m):
		return &apiv1.Empty{}, checkMade(next, m)
	}
	if err := l.cfg.firstLedgers().CheckChange(m, next); err != nil {
		return nil, sandbox.BadRequest("%v", err)
	}
	return &apiv1.Empty{}, l.changeMap(ctx, next)
}

func (l *ledger) changeMap(ctx context.Context, next *nodev1.ClusterMap) error {
	if l.cfg.Cell != topology.MapCell {
		return sandbox.BadRequest("only cell %d changes the map", topology.MapCell)
	}
	if err := l.whyMayBeRolledBack(); err != nil { // the latest disks may have another map of that version
		return err
	}
	if peek(l, (*state.State).MayHaveLostMaps) {
		if err := l.recoverMaps(ctx); err != nil {
			return err
		}
	}
	return l.logChange(ctx, next)
}

func (l *ledger) logChange(ctx context.Context, next *nodev1.ClusterMap) error {
	command := &ledgerv1.Command{ChangeMap: next}
	if peek(l, (*state.State).MayHaveLostMaps) {
		// Running nodes may hold versions that no ledger has any more, even ones that followed another repair from the same disks.
		command.MapVersion = max(next.Version+topology.SkippedVersions, uint64(max(0, l.env.Now().UnixMilli())))
	}
	m, err := write(ctx, l, command, (*state.State).Map)
	if err != nil {
		return err
	}
	return checkMade(next, m)
}

func checkMade(proposed, current *nodev1.ClusterMap) error {
	if err := topology.CheckMade(proposed, current); err != nil {
		return sandbox.Conflict("%v", err)
	}
	return nil
}

// A comparison is one life's with all of so many cells.
type comparison struct {
	life  uint64
	cells int
}

// missingComparison returns nil unless a repair may have taken versions of the map from this cell, and it has yet to ask for them.
func (l *ledger) missingComparison() *comparison {
	return peek(l, func(s *state.State) *comparison {
		due, done := comparison{s.Life(), len(s.Map().GetCells())}, l.comparedWithAll.Load()
		if !s.FollowsALoss() || done != nil && *done == due {
			return nil
		}
		return &due
	})
}

// isRecoveringMaps holds from a repair until the cell has the newest map that its notes or another cell has.
func (l *ledger) isRecoveringMaps() bool {
	return peek(l, (*state.State).AwaitsFirstPanel) && l.missingComparison() != nil
}

// whyMapMayBeOld returns nil unless the cell may once have had a newer map. An old one has revoked tokens, and lacks added cells.
func (l *ledger) whyMapMayBeOld() error {
	if l.isRecoveringMaps() {
		return sandbox.Unavailable("cell %d has been repaired, and has yet to get the cluster's map from its notes and from every other cell", l.cfg.Cell)
	}
	if peek(l, (*state.State).RolledBack) {
		return errRolledBack
	}
	return cmp.Or(l.checkGeneration(), l.whyMayBeRolledBack())
}

// recoverMaps gets those versions back, and the runs' pauses. Until then the cell might make a second map of one version, or decide keys that have left it.
func (l *ledger) recoverMaps(ctx context.Context) error {
	for due := l.missingComparison(); due != nil; due = l.missingComparison() {
		if peek(l, (*state.State).AwaitsNotes) {
			return sandbox.Unavailable("cell %d has been repaired, and has yet to read its notes", l.cfg.Cell)
		}
		for number := range due.cells {
			if number == l.cfg.Cell {
				continue
			}
			if err := l.compareMaps(ctx, uint32(number)); err != nil && !l.isBeingAdded(ctx, number) {
				return sandbox.Unavailable("cell %d has been repaired, and cell %d may have a newer map: %s", l.cfg.Cell, number, apiv1.ErrorOf(err).Message)
			}
		}
		if peek(l, (*state.State).AwaitsFirstPanel) {
			if err := cmp.Or(l.reclaimAddresses(ctx), l.inheritPauses(ctx, due.cells)); err != nil {
				return err
			}
		}
		l.comparedWithAll.Store(due)
	}
	return nil
}

// isBeingAdded reports whether a cell has yet to get its first map. It has nothing to tell this one, and is waiting for it.
func (l *ledger) isBeingAdded(ctx context.Context, cell int) bool {
	if cell < len(l.cfg.firstLedgers()) {
		return false
	}
	d, err := l.cells.Cell(uint32(cell)).Describe(ctx)
	return err == nil && d.CellId != "" && !d.InUse
}

// isHastyPanel reports whether a command would seat a life's first witnesses before it knows which keys are its own.
func (l *ledger) isHastyPanel(c *ledgerv1.Command) bool {
	return c.Reseat != nil && l.isRecoveringMaps()
}

// followMap is called with mu held.
func (l *ledger) followMap() {
	if m := l.state.Map(); m != nil && m.Version > l.cells.Map().GetVersion() {
		_ = l.cells.Hear(m) // it was checked before it was logged
	}
}

// reachesAddedCells keeps a mistake in one replica's list of them out of the map.
func (l *ledger) reachesAddedCells(ctx context.Context, m *nodev1.ClusterMap) bool {
	for number := len(l.cfg.firstLedgers()); number < len(m.Cells); number++ {
		if other, _ := l.cells.Cell(uint32(number)).Describe(ctx); other.GetCellId() != m.Cells[number].Id {
			return false
		}
	}
	return true
}

// mapOfAddedCell returns one once every earlier cell has logged this one. From then on any ledger will tell a node that has not heard
// of this cell, so nobody leaves out its sandboxes.
func (l *ledger) mapOfAddedCell(ctx context.Context) (m *nodev1.ClusterMap, _ error) {
	for number := range uint32(l.cfg.Cell) {
		news, err := l.cells.Cell(number).ReadMap(ctx, 0)
		if err != nil {
			return nil, err
		}
		if m = news.Map; !peek(l, func(s *state.State) bool { return s.IsIn(m) }) {
			return nil, fmt.Errorf("the map of cell %d does not list this cell's ID", number)
		}
	}
	return m, l.cfg.firstLedgers().CheckMap(m)
}

func (l *ledger) firstMap(ctx context.Context) (_ *nodev1.ClusterMap, missing error) {
	cells := l.cells.Cells()[:len(l.cfg.firstLedgers())]
	if l.cfg.Cell >= len(cells) {
		return l.mapOfAddedCell(ctx)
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
			if err := l.cfg.firstLedgers().CheckMap(other.Map); err != nil {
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
	return l.cfg.firstLedgers().FirstMap(ids), nil
}
