package ledger

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/rpc/wire"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// This file says when a replica must not serve. founding.go has how a cell gets its ID, and rollback.go how old disks are found.
//
// An operator may found a cell whose ledger's disks and store are only missing. So a new cell says nothing of its history until a worker
// has joined, and stops while the signs of an earlier cell outweigh its own (whyMayNotBeNew).

const (
	// strangerSilence is how long a worker of another cell is remembered. It asks to join several times a second.
	strangerSilence = 10 * time.Second
	// maxStrangers bounds how many of them are.
	maxStrangers = 4096
	remindEvery  = 15 * time.Second
)

// identity is what this replica has heard of which cell it is. It is not replicated.
type identity struct {
	mu         sync.Mutex
	offers     map[string]offer // by collector
	stranger   string           // the cell ID of the last worker that named another than the state's
	strangerAt time.Time
	strangers  map[string]time.Time // when each such worker was last heard, by its certificate or else its name
	ownWorkers int                  // counted in the same way, at about the time that one was last heard
	countedAt  time.Time
	// A cell ID that a collector has found in its store in place of the state's, and when one last said so.
	otherStore   string
	otherStoreAt time.Time

	// The last call from another cell whose map has this one, and when it came.
	listing  *nodev1.MapNews
	listedAt time.Time

	// joinAskedAt is when a worker that could join last asked to.
	joinAskedAt atomic.Pointer[time.Time]

	// foundUntil is when the latest call of Found stops counting.
	foundUntil atomic.Pointer[time.Time]

	// storeVouched is set once a collector has shown the store's receipt, and that showed no rollback.
	storeVouched atomic.Bool

	// doubted is a collector's receipt that this replica lacks, for its chores to log.
	doubted atomic.Pointer[[]byte]
	// foundings is a collector's list of them, if it has one that this replica does not know. Its chores log that too.
	foundings atomic.Pointer[[]uint64]

	remindAt time.Time // only chores use it
}

// withIdentityChores adds to the state's chores. If they are the cell's founding, it holds that back until it is complete.
func (l *ledger) withIdentityChores(commands []*ledgerv1.Command) []*ledgerv1.Command {
	l.identity.forgetStrangers(l.env.Now())
	l.remind()
	if len(commands) == 0 || commands[0].Founding == nil {
		return append(slices.DeleteFunc(commands, l.isHastyVerdict), l.rollbackChores()...)
	}
	if !l.completeFounding(commands[0].Founding) {
		return nil
	}
	return commands
}

// remind logs why the replica does not serve, unless that is over soon.
func (l *ledger) remind() {
	why, now := l.refusal(""), l.env.Now()
	switch {
	case why == nil:
		l.identity.remindAt = time.Time{}
	case l.identity.remindAt.IsZero():
		l.identity.remindAt = now.Add(collectorSilence)
	case now.After(l.identity.remindAt):
		l.identity.remindAt = now.Add(remindEvery)
		l.cfg.Logger.Error("the ledger does not serve", "why", why)
	}
}

// refusal returns why the replica must not answer a call of this method, or nil. With no method it is about calls in general.
func (l *ledger) refusal(method string) error {
	switch {
	case method == nodev1.Ledger_Describe_FullMethodName || method == nodev1.Ledger_Identify_FullMethodName:
		return nil
	case peek(l, (*state.State).RolledBack):
		return errRolledBack
	case method == nodev1.Ledger_Announce_FullMethodName || method == nodev1.Ledger_Found_FullMethodName:
		return nil
	case peek(l, (*state.State).Life) == 0:
		return l.whyNoCellID()
	case peek(l, (*state.State).AwaitsMap):
		if l.cfg.Cell >= len(l.cfg.firstLedgers()) {
			return sandbox.Unavailable("cell %d waits for `swarmbox cell add`, and then for every other cell to log it", l.cfg.Cell)
		}
		return sandbox.Unavailable("cell %d waits for `swarmbox init` to found the other cells. If that was cut short, run it again", l.cfg.Cell)
	case renewals[method]:
		return nil
	}
	why := cmp.Or(l.whyMayNotBeNew(), l.whyWorkersAreMissed())
	switch {
	case why != nil:
		return why
	case readsOfHistory[method]:
		return l.whyHistoryIsInDoubt()
	case method == nodev1.Ledger_Commit_FullMethodName: // its worker would delete a result that the latest disks know nothing of
		return l.whyMayBeRolledBack()
	}
	return nil
}

// readsOfHistory are the calls whose answers would be wrong if the cell had a history that this log lacks.
var readsOfHistory = map[string]bool{
	nodev1.Ledger_Feed_FullMethodName:     true,
	nodev1.Ledger_Tail_FullMethodName:     true,
	nodev1.Ledger_Status_FullMethodName:   true,
	nodev1.Ledger_List_FullMethodName:     true,
	nodev1.Ledger_ListRuns_FullMethodName: true,
	nodev1.Ledger_Audit_FullMethodName:    true,
	nodev1.Ledger_Garbage_FullMethodName:  true,
}

// whyHistoryIsInDoubt returns nil once a worker or the store has had the chance to show that this log lacks some of the cell's history.
func (l *ledger) whyHistoryIsInDoubt() error {
	// A cell is added only once a worker has asked to join it, and a replica that saw it begin has no old disk.
	justAdded := l.cfg.Cell >= len(l.cfg.firstLedgers()) && peek(l, (*state.State).SawLifeBegin)
	if !justAdded && peek(l, func(s *state.State) bool { return !s.HasHadWorkers() && !s.FollowsALoss() }) {
		return sandbox.Unavailable("no worker has joined cell %d yet. If this is not its first start, its ledger's disks and its store are both missing", l.cfg.Cell)
	}
	return l.whyMayBeRolledBack()
}

// whyMayNotBeNew returns an error while there are signs that an earlier cell was here, whose ledger's disks and store are missing.
// One misplaced worker or collector must not stop a cell that is in use. So once the cell has a result, only workers count,
// and only if they outnumber its own.
func (l *ledger) whyMayNotBeNew() error {
	i := &l.identity
	i.mu.Lock()
	strangers, own, stranger, otherStore := len(i.strangers), i.ownWorkers, i.stranger, i.otherStore
	i.mu.Unlock()
	return peek(l, func(s *state.State) error {
		switch unused := s.FeedHead() == 0; {
		case strangers > own || strangers > 0 && strangers == own && unused:
			return sandbox.Unavailable("cell %d, whose ID is %s, hears as many workers of an earlier or another cell %s as it has of its own: "+
				"its ledger's disks and its store may both be missing. If they are not, stop those workers", l.cfg.Cell, s.CellID(), stranger)
		case otherStore != "" && unused:
			return sandbox.Unavailable("cell %d is new, and its ID is %s, but a collector's store belongs to the cell %s: "+
				"its ledger's disks may be missing, and another collector's store too", l.cfg.Cell, s.CellID(), otherStore)
		}
		return nil
	})
}

func (i *identity) forgetStrangers(now time.Time) {
	i.mu.Lock()
	defer i.mu.Unlock()
	maps.DeleteFunc(i.strangers, func(_ string, at time.Time) bool { return now.Sub(at) > strangerSilence })
	if now.Sub(i.otherStoreAt) > collectorSilence {
		i.otherStore = ""
	}
}

func (i *identity) hearListing(news *nodev1.MapNews, now time.Time) {
	if _, ok := nodev1.FoundingOf(news.CellId); ok {
		i.mu.Lock()
		defer i.mu.Unlock()
		i.listing, i.listedAt = &nodev1.MapNews{From: news.From, CellId: news.CellId}, now
	}
}

// noticeStranger remembers a call that shows that some cell was here before this log.
func (l *ledger) noticeStranger(ctx context.Context, request any) {
	if news, ok := request.(*nodev1.MapNews); ok {
		l.identity.hearListing(news, l.env.Now())
	}
	join, isJoin := request.(*nodev1.JoinRequest)
	if !isJoin {
		return
	}
	knowsItsCell := peek(l, func(s *state.State) bool { return s.Life() != 0 && s.HasCaughtUp() })
	if !peek(l, func(s *state.State) bool { return s.IsStranger(join) }) {
		l.identity.joinAskedAt.Store(new(l.env.Now()))
		return
	}
	if _, ok := nodev1.FoundingOf(join.CellId); !ok {
		return
	}
	i := &l.identity
	i.mu.Lock()
	defer i.mu.Unlock()
	i.stranger, i.strangerAt = join.CellId, l.env.Now()
	if !knowsItsCell { // its own workers look like strangers until it has replayed its log
		return
	}
	if i.strangers == nil {
		i.strangers = map[string]time.Time{}
	}
	if now := l.env.Now(); now.Sub(i.countedAt) >= choresEvery {
		i.ownWorkers, i.countedAt = peek(l, (*state.State).Owners), now
	}
	if len(i.strangers) < maxStrangers {
		i.strangers[fmt.Sprintf("%.128s", cmp.Or(wire.PeerOf(ctx), join.Worker.GetName()))] = l.env.Now()
	}
}

// refuseStranger makes a worker of another cell wait, since its own ledger's disks may yet come back.
func (l *ledger) refuseStranger(req *nodev1.JoinRequest) error {
	return peek(l, func(s *state.State) error {
		if !s.IsStranger(req) {
			return nil
		}
		return sandbox.Unavailable("this worker's directory belongs to the cell %.64s, and this ledger to the cell %s: check --ledgers, "+
			"and the ledger's disks. To move the worker, start it on an empty directory", req.CellId, s.CellID())
	})
}
