package scheduler

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A new cell takes no sandbox until every other ledger has logged it. So before a scheduler says that it has asked every cell, or that
// there is no such cell, it has any one ledger confirm how many there are.

// confirmedFor is less than it takes a new cell to get its map, its workers and a sandbox.
const confirmedFor = 100 * time.Millisecond

var errNewCell = sandbox.Unavailable("this scheduler has only just heard of a new cell; send the call again")

// knownCells is the cells that every part of the scheduler has been told of.
type knownCells struct {
	ledgers atomic.Pointer[ledgerclient.Cells]
	hearing sync.Mutex
	added   chan struct{}
	addedAt sync.Map // when it heard of each cell that its flags lack

	// These are of the last confirmation that was made for an ID.
	confirming  sync.Mutex
	confirmedAt time.Time
	confirmErr  error
}

// Map returns the newest map of the cluster that the scheduler has heard, or nil. It must not be changed.
func (s *Scheduler) Map() *nodev1.ClusterMap { return s.directory.Map() }

// ledgers has a client for each cell. A later call may return more, and never fewer.
func (s *Scheduler) ledgers() ledgerclient.Cells { return *s.known.ledgers.Load() }

// hearMap takes a map from a ledger, or nil. If this version cannot follow it, the scheduler stops.
func (s *Scheduler) hearMap(m *nodev1.ClusterMap) error {
	if m == nil {
		return nil
	}
	s.known.hearing.Lock()
	defer s.known.hearing.Unlock()
	s.view.Grow(len(m.Cells))
	if err := s.directory.Hear(m); err != nil {
		s.refuse(err)
		return err
	}
	s.Tenants() // which ends the calls of revoked tokens
	s.placer.Do(func() { s.placer.core.Follow(m) })
	if cells := s.directory.Cells(); len(cells) > len(s.ledgers()) {
		for cell := len(s.ledgers()); cell < len(cells); cell++ {
			s.known.addedAt.Store(uint32(cell), time.Now())
		}
		s.feed.Grow(cells)
		s.known.ledgers.Store(&cells)
		env.Wake(s.known.added)
	}
	return nil
}

// seekMapIn asks a cell that the flags say was added, until the scheduler has a map. The first cells may all be down.
func (s *Scheduler) seekMapIn(ctx context.Context, cell uint32) {
	for pauses := rewatchPauses; s.Map() == nil && pauses.Wait(ctx); {
		news, _ := s.directory.Cell(cell).ReadCurrentMap(ctx, 0)
		_ = s.hearMap(news.GetMap()) // an error stops the scheduler
	}
}

// confirmCells returns once the scheduler knows of every cell that had a sandbox when it was called.
func (s *Scheduler) confirmCells(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	cells := s.ledgers()
	var heard, absent []*ledgerclient.Cell
	for _, number := range rand.Perm(len(cells)) {
		if s.isAbsent(uint32(number)) {
			absent = append(absent, cells[number])
		} else {
			heard = append(heard, cells[number])
		}
	}
	var confirmed atomic.Bool
	var calls sync.WaitGroup
	for _, cell := range slices.Concat(heard, absent) {
		calls.Go(func() {
			if news, err := ledgerclient.Hedge(ctx, cell, readPatience, nodev1.LedgerClient.ReadMap, &nodev1.MapNews{Version: s.Map().GetVersion(), OnlyIfCurrent: true}); err == nil && s.hearMap(news.Map) == nil {
				confirmed.Store(true)
				cancel()
			}
		})
		if !ctxtime.Sleep(ctx, readPatience) {
			break
		}
	}
	if calls.Wait(); !confirmed.Load() {
		return sandbox.Unavailable("no ledger has told this scheduler whether the cluster has more cells; try another")
	}
	s.known.hearing.Lock() // another call may have heard the map, and be passing it on
	defer s.known.hearing.Unlock()
	return nil
}

// checkCells begins a confirmation beside a call that needs every cell. What it returns says whether the call had them all.
func (s *Scheduler) checkCells(ctx context.Context) (hadAll func() error) {
	hadAll = sync.OnceValue(s.checkCellsLater(ctx))
	go hadAll()
	return hadAll
}

// checkCellsLater confirms only when it is asked. That is for a call that can pause a run or end its pause, since a cell that is
// added meanwhile may inherit what was there before.
func (s *Scheduler) checkCellsLater(ctx context.Context) (hadAll func() error) {
	had := len(s.ledgers())
	return func() error {
		err := s.confirmCells(ctx)
		if err == nil && len(s.ledgers()) > had {
			return errNewCell
		}
		return err
	}
}

// checkCellsOfFeed lets a page that need not be up to date go by the digests, which bring each new map.
func (s *Scheduler) checkCellsOfFeed(catchUp bool) func(context.Context) (hadAll func() error) {
	if !catchUp && s.view.HearsAny(time.Now()) {
		return func(context.Context) func() error { return func() error { return nil } }
	}
	return s.checkCells
}

// withAllCells withholds the answer of a call that left out a cell without knowing it, and makes the call again.
func withAllCells[Req, Resp any](ctx context.Context, check func(context.Context) (hadAll func() error), call func(context.Context, Req) (*Resp, error), req Req) (resp *Resp, _ error) {
	err := againForNewCells(func() (err error) {
		hadAll := check(ctx)
		if resp, err = call(ctx, req); err != nil {
			return err
		}
		return hadAll()
	})
	if err != nil {
		return nil, err
	}
	return resp, nil
}

// againForNewCells repeats a call as its client would, once for each time that the cluster grows under it.
func againForNewCells(call func() error) error {
	for {
		if err := call(); !errors.Is(err, errNewCell) {
			return err
		}
	}
}

// checkCellOf returns nil if the scheduler knows a sandbox's cell, or has just come to.
func (s *Scheduler) checkCellOf(id sandbox.ID) error {
	if int(id.Cell) < len(s.ledgers()) {
		return nil
	}
	k, askedAt := &s.known, time.Now()
	k.confirming.Lock()
	defer k.confirming.Unlock()
	if askedAt.Sub(k.confirmedAt) > confirmedFor { // or a batch of such IDs would ask for each
		k.confirmErr = s.confirmCells(context.Background())
		k.confirmedAt = time.Now()
	}
	switch {
	case int(id.Cell) < len(s.ledgers()):
		return nil
	case k.confirmErr != nil:
		return k.confirmErr
	}
	return sandbox.NotFound("there is no sandbox %s", id)
}
