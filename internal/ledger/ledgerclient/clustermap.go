package ledgerclient

import (
	"context"
	"math"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/topology"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// ErrNoMap is the answer of a cell that serves before it has a map.
var ErrNoMap = sandbox.Unavailable("the cluster has no map yet: it makes one once all of its cells are up")

// ReadMap returns the version of the cell's map, and the map too if that is above known.
func (c *Cell) ReadMap(ctx context.Context, known uint64) (*nodev1.MapNews, error) {
	ctx, cancel := c.env.WithTimeout(ctx, describeTimeout)
	defer cancel()
	return Call(ctx, c, nodev1.LedgerClient.ReadMap, &nodev1.MapNews{Version: known})
}

// ReadCurrentMap is ReadMap, but takes no answer from a replica whose map may be old, as after a restore.
func (c *Cell) ReadCurrentMap(ctx context.Context, known uint64) (*nodev1.MapNews, error) {
	ctx, cancel := c.env.WithTimeout(ctx, describeTimeout)
	defer cancel()
	return Call(ctx, c, nodev1.LedgerClient.ReadMap, &nodev1.MapNews{Version: known, OnlyIfCurrent: true})
}

// ChangeMap replaces one version of the map, or the present one if that is 0, by an edited copy, which it returns.
// If another change comes first, the error is a conflict. Only after a retryable error may the change have been made all the same.
func (cells Cells) ChangeMap(ctx context.Context, version uint64, edit func(next *nodev1.ClusterMap) error) (*nodev1.ClusterMap, error) {
	cell := cells[topology.MapCell]
	current, err := cell.ReadMap(ctx, 0)
	switch {
	case err != nil:
		return nil, err
	case current.Map == nil:
		return nil, ErrNoMap
	case version != 0 && version != current.Version:
		return nil, sandbox.Conflict("%v", topology.StaleError(version, current.Map))
	}
	next := topology.Next(current.Map, cell.env.Uint64())
	if err := edit(next); err != nil {
		return nil, err
	}
	ctx, cancel := cell.env.WithTimeout(ctx, describeTimeout)
	defer cancel()
	if _, err := Call(ctx, cell, nodev1.LedgerClient.ChangeMap, next); err != nil {
		return nil, err
	}
	return next, nil
}

// AwaitMap waits until every ledger has logged a version of the map, or a later one. If ctx ends first, it returns the cells that may not have.
func (cells Cells) AwaitMap(ctx context.Context, version uint64) (lagging []uint32) {
	logged, waits := make([]bool, len(cells)), make([]func(), len(cells))
	for i, cell := range cells {
		waits[i] = cell.env.Start(func() {
			for again := true; again; again = !logged[i] && cell.env.Sleep(ctx, retryAfter) {
				news, _ := cell.ReadMap(ctx, math.MaxUint64)
				logged[i] = news.GetVersion() >= version
			}
		})
	}
	for i, wait := range waits {
		if wait(); !logged[i] {
			lagging = append(lagging, uint32(i))
		}
	}
	return lagging
}

// A MapFollower fetches each new map, for a node that is told only its version. So no renewal waits behind a large map.
type MapFollower struct {
	*topology.Newest
	isOld chan struct{}
}

// NewMapFollower fetches nothing until Run.
func NewMapFollower(newest *topology.Newest) *MapFollower {
	return &MapFollower{newest, make(chan struct{}, 1)}
}

// HearVersion takes that of a ledger's map, and reports whether the node's own is as new.
func (f *MapFollower) HearVersion(version uint64) (current bool) {
	if current = version <= f.Map().GetVersion(); !current {
		env.Wake(f.isOld)
	}
	return current
}

// Run goes on until ctx ends, or a map comes that the node cannot follow.
func (f *MapFollower) Run(ctx context.Context, from *Cell) error {
	for {
		if _, err := env.Receive(ctx, from.env, f.isOld); err != nil {
			return nil
		}
		news, _ := from.ReadCurrentMap(ctx, f.Map().GetVersion()) // the next version that is heard asks again
		if err := f.Hear(news.GetMap()); err != nil {
			return err
		}
	}
}
