package ledgerclient

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// An Operator changes a cluster's cells. Each step is one change of the map, and is safe to repeat. Ledgers then move the keys by themselves.
type Operator struct {
	*Directory
	// IfVersion, unless it is 0, is the only version of the map that may be changed.
	IfVersion uint64
	// Waiting is told of each reason to go on trying.
	Waiting func(error)
}

// AddCell founds the cell whose replicas have these addresses, and returns its number once it is in the map.
func (o Operator) AddCell(ctx context.Context, members []string) (number int, err error) {
	change := o.changer(ctx)
	err = o.persist(ctx, func(m *nodev1.ClusterMap) error {
		if number = slices.IndexFunc(m.Cells, func(c *nodev1.ClusterMap_Cell) bool { return slices.Equal(c.Members, members) }); number >= 0 {
			return nil
		}
		number = len(m.Cells)
		if _, err := topology.Parse(append(topology.LedgersOf(m), members).String()); err != nil {
			return sandbox.BadRequest("%v", err)
		}
		return change(m, func(next *nodev1.ClusterMap) error {
			// Runs need the new cell once it is in the map, and it serves them only when all the others have logged that.
			if _, err := o.Cells().describe(ctx); err != nil {
				return err
			}
			id, err := o.found(ctx, number, members)
			next.Cells = append(next.Cells, &nodev1.ClusterMap_Cell{Id: id, Members: members})
			return err
		})
	})
	return number, err
}

// found returns a new cell's ID once it could serve.
func (o Operator) found(ctx context.Context, number int, members []string) (id string, _ error) {
	cell := newCell(o.network, number, members)
	defer Cells{cell}.Close()
	switch replica, err := o.identify(ctx, number, members...); {
	case err != nil:
		return "", err
	case !slices.Equal(replica.Listed, members):
		return "", sandbox.BadRequest("the replicas of cell %d were started with the list %s; nothing was changed", number, topology.Ledgers{replica.Listed})
	}
	switch d, err := cell.Describe(ctx); {
	case err != nil:
		return "", err
	case d.WhyNotNew != "":
		return "", sandbox.Conflict("cell %d has an empty ledger, but is not new: %s", number, d.WhyNotNew)
	case d.MayBeUnused && !d.Unused:
		return "", sandbox.Unavailable("cell %d has been rebuilt, and has yet to read its store", number)
	case d.InUse && !d.Unused:
		return "", sandbox.Conflict("the ledger at %v has been in use as cell %d, and the map that was read does not list it; nothing was changed", members, number)
	case d.CellId == "":
		cell.found(ctx, d.Founding)
		return "", sandbox.Unavailable("cell %d is being founded", number)
	case !d.HasWorker:
		return "", sandbox.Unavailable("no worker has asked to join cell %d", number)
	default:
		return d.CellId, nil
	}
}

// SetDraining has a cell's keys moved to the others, or has it given its share again.
func (o Operator) SetDraining(ctx context.Context, cell int, draining bool) error {
	change := o.changer(ctx)
	return o.persist(ctx, func(m *nodev1.ClusterMap) error {
		if cell < 0 || cell >= len(m.Cells) {
			return sandbox.BadRequest("there is no cell %d: the cluster has %d", cell, len(m.Cells))
		}
		if m.Cells[cell].Draining == draining {
			return nil
		}
		return change(m, func(next *nodev1.ClusterMap) error {
			next.Cells[cell].Draining = draining
			return nil
		})
	})
}

// AwaitKeys returns once no keys are left to move, and every ledger knows it. It reports on one cell.
func (o Operator) AwaitKeys(ctx context.Context, cell int) error {
	return o.persist(ctx, func(m *nodev1.ClusterMap) error {
		progress := fmt.Sprintf("cell %d has %d of %d ranges of keys", cell, topology.RangeCounts(m)[cell], len(m.Homes))
		if move := m.Move; move != nil {
			return sandbox.Unavailable("%s, and %d are moving from cell %d to cell %d", progress, len(move.Ranges), move.From, move.To)
		}
		if move := topology.NextMove(m, o.FirstCells()); move != nil {
			return sandbox.Unavailable("%s, and more will move once the witnesses of cells %d and %d have caught up", progress, move.From, move.To)
		}
		ctx, cancel := o.network.Env().WithTimeout(ctx, describeTimeout)
		defer cancel()
		if lagging := o.Cells().AwaitMap(ctx, m.Version); len(lagging) > 0 {
			return sandbox.Unavailable("cells %v have yet to log version %d of the map", lagging, m.Version)
		}
		return nil
	})
}

// changer returns how one command changes the map. After a lost race its step looks at the map again, since the winner may have been
// its own earlier try, or a move of keys. It is refused only if the winner changed the cells in some other way.
func (o Operator) changer(ctx context.Context) func(m *nodev1.ClusterMap, edit func(next *nodev1.ClusterMap) error) error {
	var raced *nodev1.ClusterMap
	return func(m *nodev1.ClusterMap, edit func(*nodev1.ClusterMap) error) error {
		if o.IfVersion != 0 && o.IfVersion != m.Version {
			return sandbox.Conflict("%v", topology.StaleError(o.IfVersion, m))
		}
		if raced != nil && !slices.EqualFunc(raced.Cells, m.Cells, func(a, b *nodev1.ClusterMap_Cell) bool { return proto.Equal(a, b) }) {
			return sandbox.Conflict("%v", topology.StaleError(raced.Version, m))
		}
		var editErr error
		_, err := o.Cells().ChangeMap(ctx, m.Version, func(next *nodev1.ClusterMap) error {
			next.FeatureLevel = max(next.FeatureLevel, topology.ReshapedLevel)
			editErr = edit(next)
			return editErr
		})
		if editErr == nil && apiv1.ErrorOf(err).GetCode() == apiv1.Error_conflict {
			raced = m
			return sandbox.Unavailable("the map is changing")
		}
		return err
	}
}

// persist gives a step the present map, again and again until it succeeds or fails for good. If ctx ends first, it returns what it was waiting for.
func (o Operator) persist(ctx context.Context, step func(*nodev1.ClusterMap) error) (why error) {
	try := func() error {
		news, err := o.Cell(topology.MapCell).ReadCurrentMap(ctx, 0)
		if err != nil {
			return err
		}
		if news.Map == nil {
			return ErrNoMap
		}
		if err := o.Hear(news.Map); err != nil {
			return sandbox.BadRequest("%v", err)
		}
		return step(news.Map) // a repair may have lost a later one that was heard
	}
	for {
		err := try()
		if err == nil || !apiv1.ErrorOf(err).Retryable {
			return err
		}
		if ctx.Err() == nil || why == nil { // the deadline would hide the reason
			why = err
			o.Waiting(why)
		}
		if !o.network.Env().Sleep(ctx, retryAfter) {
			return why
		}
	}
}
