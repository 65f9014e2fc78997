package ledger

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Leaders move keys, a few ranges at a time, until the cells have the shares that the map asks for. Package claim says why it is safe.
// Each step follows from what is logged, so a new leader just begins it again:
//
//  1. The map's cell makes a version with the move in it. The old home releases the keys as it logs that.
//  2. The new home copies their bindings from the old one, and logs them.
//  3. It has the map's cell make a version without the move, and takes the keys as it logs that.

// chunkTimeout is how long a copy may be silent.
const chunkTimeout = 2 * timing.SlowRoundTrip

func (l *ledger) moveKeys(ctx context.Context) {
	var settled *nodev1.ClusterMap
	var remindAt time.Time
	for pause := seekMapEvery; l.env.Sleep(ctx, pause); {
		m := peek(l, (*state.State).Map)
		if m == settled || topology.IsSettled(m, l.cells.FirstCells()) {
			settled, pause, remindAt = m, seekMapEvery, time.Time{}
			continue
		}
		var err error
		switch pause = choresEvery; {
		case !l.leads() || l.refusal("") != nil:
		case m.Move == nil && l.cfg.Cell == topology.MapCell:
			err = l.beginMove(ctx, m)
		case m.Move != nil && m.Move.To == uint32(l.cfg.Cell):
			err = l.receiveKeys(ctx, m)
		}
		l.remindOf(err, &remindAt, "keys are waiting to move")
	}
}

// remindOf logs a chore's error if it has kept failing.
func (l *ledger) remindOf(err error, remindAt *time.Time, what string) {
	switch now := l.env.Now(); {
	case err == nil || remindAt.IsZero():
		*remindAt = now.Add(remindEvery)
	case now.After(*remindAt):
		*remindAt = now.Add(remindEvery)
		l.cfg.Logger.Warn(what, "why", err)
	}
}

// beginMove waits until both cells are well, since nobody decides the keys until it has ended.
func (l *ledger) beginMove(ctx context.Context, m *nodev1.ClusterMap) error {
	move := topology.NextMove(m, l.cells.FirstCells())
	if _, err := l.settledPanel(ctx, move.From); err != nil {
		return err
	}
	switch to, err := l.settledPanel(ctx, move.To); {
	case err != nil:
		return err
	case !to.Fast:
		return fmt.Errorf("cell %d has no witnesses", move.To)
	}
	if err := l.changeMap(ctx, topology.Begin(topology.Next(m, l.env.Uint64()), move)); err != nil {
		return err
	}
	return l.compareMaps(ctx, move.To)
}

// settledPanel gives a cell this one's map, and then returns its panel, if either each seat or its ledger has all of its winners.
func (l *ledger) settledPanel(ctx context.Context, cell uint32) (*nodev1.Panel, error) {
	if err := l.compareMaps(ctx, cell); err != nil {
		return nil, err
	}
	ctx, cancel := l.env.WithTimeout(ctx, compareTimeout)
	defer cancel()
	resp, err := ledgerclient.Call(ctx, l.cells.Cell(cell), nodev1.LedgerClient.Decide, &nodev1.DecideRequest{})
	if err != nil {
		return nil, err
	}
	if panel := resp.Panel; panel.Fast || len(panel.Seats) == 0 && !panel.Rebuild {
		return panel, nil
	}
	return nil, fmt.Errorf("the witnesses of cell %d have not all caught up", cell)
}

func (l *ledger) receiveKeys(ctx context.Context, m *nodev1.ClusterMap) error {
	life, moving, count := peek(l, (*state.State).Life), topology.MovingShare(m, l.cells.FirstCells()), 0
	log := func(bindings []*nodev1.Binding) error {
		keys := &ledgerv1.ImportKeys{Move: m.Move.Version, Life: life}
		keys.Bindings = slices.DeleteFunc(bindings, func(b *nodev1.Binding) bool { return b.GetId() == nil || !moving.Has(b.Key) })
		if len(keys.Bindings) == 0 {
			return nil
		}
		count += len(keys.Bindings)
		taken, err := write(ctx, l, &ledgerv1.Command{ImportKeys: keys}, func(s *state.State) bool { return s.Imports(keys) })
		if err == nil && !taken {
			return errors.New("the move or the cell's life has ended")
		}
		return err
	}
	if err := l.copyKeys(ctx, m.Move, moving, log); err != nil {
		return err
	}
	ending, cancel := l.env.WithTimeout(ctx, 2*compareTimeout)
	defer cancel()
	if _, err := ledgerclient.Call(ending, l.cells.Cell(topology.MapCell), nodev1.LedgerClient.EndMove, m.Move); err != nil {
		return err
	}
	l.cfg.Logger.Info("keys moved here", "from", m.Move.From, "ranges", len(m.Move.Ranges), "keys", count)
	return l.compareMaps(ctx, topology.MapCell)
}

// copyKeys passes every winner of a move's keys to log, with some candidates that were undecided, once their old home can decide no more.
func (l *ledger) copyKeys(ctx context.Context, move *nodev1.ClusterMap_Move, moving *nodev1.KeyShare, log func([]*nodev1.Binding) error) error {
	panel, err := l.settledPanel(ctx, move.From)
	if err != nil {
		return err
	}
	if panel.Share == nil || panel.Share.Overlaps(moving) {
		return fmt.Errorf("cell %d has yet to release the keys", move.From)
	}
	if len(panel.Seats) == 0 {
		return l.copyLogged(ctx, panel, log)
	}
	seat := panel.Seats[l.env.Uint64()%uint64(len(panel.Seats))]
	conn := l.cfg.Network.DialNode(rpc.Target{Address: seat.Address, Cell: panel.Cell, Life: panel.Life, Worker: seat.Name})
	defer conn.Close()
	req, whole := &nodev1.CopyRequest{Life: panel.Life, Epoch: panel.Epoch, Base: panel.Epoch, Only: moving}, false
	errNotWhole := fmt.Errorf("the witness %s no longer has the map of epoch %d", seat.Name, panel.Epoch)
	err = readChunks(ctx, l, nodev1.NewWitnessClient(conn).Copy, req, func(chunk *nodev1.CopyChunk) error {
		if whole = whole || chunk.Live && chunk.Stamp >= panel.Epoch; !whole { // the first chunk says
			return errNotWhole
		}
		return log(chunk.Bindings)
	})
	if err == nil && !whole {
		return errNotWhole
	}
	return err
}

// copyLogged is for a cell whose last witnesses have handed their map to its ledger.
func (l *ledger) copyLogged(ctx context.Context, panel *nodev1.Panel, log func([]*nodev1.Binding) error) error {
	replica := l.cells.Cell(panel.Cell).ByPreference()[0]
	if err := readChunks(ctx, l, replica.Bindings, &nodev1.BindingsRequest{}, func(chunk *nodev1.CopyChunk) error { return log(chunk.Bindings) }); err != nil {
		return err
	}
	after, err := l.settledPanel(ctx, panel.Cell)
	if err == nil && after.Life != panel.Life {
		return fmt.Errorf("cell %d has begun another life", panel.Cell)
	}
	return err
}

func readChunks[Req any](ctx context.Context, l *ledger, open func(context.Context, Req, ...grpc.CallOption) (grpc.ServerStreamingClient[nodev1.CopyChunk], error), req Req, take func(*nodev1.CopyChunk) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stopTimeout := l.env.AfterFunc(chunkTimeout, cancel)
	defer func() { stopTimeout() }()
	stream, err := open(ctx, req)
	for err == nil {
		var chunk *nodev1.CopyChunk
		if chunk, err = stream.Recv(); errors.Is(err, io.EOF) {
			return nil
		}
		if stopTimeout(); err == nil {
			err = take(chunk)
		}
		stopTimeout = l.env.AfterFunc(chunkTimeout, cancel)
	}
	return err
}

func (l *ledger) EndMove(ctx context.Context, move *nodev1.ClusterMap_Move) (*apiv1.Empty, error) {
	m, err := read(ctx, l, (*state.State).Map)
	if err != nil || m.GetMove() == nil || m.Move.Version != move.Version {
		return &apiv1.Empty{}, err
	}
	next := topology.Next(m, l.env.Uint64())
	next.Move = nil
	return &apiv1.Empty{}, l.changeMap(ctx, next)
}
