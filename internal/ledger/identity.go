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

	"github.com/swarmbox/swarmbox/internal/ledger/raftlog"
	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/rpc/wire"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Empty disks cannot prove that a cell is new, so a ledger serves nothing until it has a cell ID from the store:
//
//   - If the store has only IDs that were drawn under this ledger's founding, this is a first start.
//   - If it has another, the cell existed and its ledger's disks are missing. It is rebuilt once an operator consents.
//
// If the store is missing too, the cell looks new. So it says nothing of its history until a worker has joined, and stops
// while the signs of an earlier cell outweigh its own (whyMayNotBeNew).

const (
	// strangerSilence is how long a worker of another cell is remembered. It asks to join several times a second.
	strangerSilence = 10 * time.Second
	// maxStrangers bounds how many of them are.
	maxStrangers = 4096
	// maxOfferedIDs bounds what is kept of one collector's list. A store should have one.
	maxOfferedIDs = 8
	remindEvery   = 15 * time.Second
)

// identity is what this replica has heard of which cell it is. It is not replicated.
type identity struct {
	mu         sync.Mutex
	offers     map[string]offer     // by collector
	stranger   string               // the cell ID of the last worker that named another than the state's
	strangers  map[string]time.Time // when each such worker was last heard, by its certificate or else its name
	ownWorkers int                  // counted in the same way, at about the time that one was last heard
	countedAt  time.Time
	// A cell ID that a collector has found in its store in place of the state's, and when one last said so.
	otherStore   string
	otherStoreAt time.Time

	// storeVouched is set once a collector has shown the store's receipt, and that showed no rollback.
	storeVouched atomic.Bool

	// doubted is a collector's receipt that this replica lacks, for its chores to log.
	doubted atomic.Pointer[[]byte]
	// foundings is a collector's list of them, if it has one that this replica does not know. Its chores log that too.
	foundings atomic.Pointer[[]uint64]

	remindAt time.Time // only chores use it
}

// An offer is the cell IDs in one collector's store.
type offer struct {
	ids []string
	at  time.Time
}

func (i *identity) hearStore(req *nodev1.AnnounceRequest, now time.Time) {
	i.mu.Lock()
	defer i.mu.Unlock()
	maps.DeleteFunc(i.offers, func(_ string, o offer) bool { return now.Sub(o.at) > collectorSilence })
	if _, ok := nodev1.FoundingOf(req.OtherCellId); ok {
		i.otherStore, i.otherStoreAt = req.OtherCellId, now
	}
	if len(req.StoredCellIds) == 0 {
		return
	}
	if i.offers == nil {
		i.offers = map[string]offer{}
	}
	i.offers[req.Address] = offer{req.StoredCellIds[:min(len(req.StoredCellIds), maxOfferedIDs)], now}
}

// candidates returns the IDs that the cell may have. Any of an earlier founding come before this founding's, and one that a worker
// names comes before those.
func (i *identity) candidates(founding uint64) (ids []string, earlier bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	for _, o := range i.offers {
		ids = append(ids, o.ids...)
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	older := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return nodev1.DrawnUnder(id, founding) })
	if len(older) > 0 {
		ids = older
	}
	if slices.Contains(ids, i.stranger) {
		ids = []string{i.stranger}
	}
	return ids, len(older) > 0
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

// completeFounding reports whether the cell may be founded, and asks for an operator's consent when that is needed.
func (l *ledger) completeFounding(f *ledgerv1.Founding) bool {
	founding, generation := l.log.Founding(), l.log.Generation()
	ids, earlier := l.identity.candidates(founding)
	if founding == 0 || generation == 0 || len(ids) == 0 {
		return false
	}
	if earlier && (len(ids) > 1 || !l.log.AskConsent(lossOfLedger(ids[0], founding))) {
		return false
	}
	f.CellId, f.Generation = ids[0], generation
	f.Rebuilt = earlier || generation > 1 // an accepted loss may have taken the entry that founded the cell
	f.Secret = fmt.Appendf(nil, "%016x%016x", l.env.Uint64(), l.env.Uint64())
	return true
}

func lossOfLedger(cellID string, founding uint64) raftlog.Loss {
	return raftlog.Loss{
		Name: fmt.Sprintf("rebuild-%s-under-%016x", cellID, founding),
		Cost: fmt.Sprintf("The store belongs to the cell %s, and this ledger's directories do not have that cell's log. "+
			"Check the mounts, --dir, the order of --ledgers, and that no other cluster uses this store. "+
			"To go on is to rebuild the cell: its log is given up, its live sandboxes are lost, and its cursors end", cellID),
	}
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
	case peek(l, (*state.State).RolledBack):
		return errRolledBack
	case method == nodev1.Ledger_Announce_FullMethodName:
		return nil
	case peek(l, (*state.State).Life) == 0:
		return l.whyNoCellID()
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
	if peek(l, func(s *state.State) bool { return !s.HasHadWorkers() && !s.FollowsALoss() }) {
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

func (l *ledger) whyNoCellID() error {
	founding := l.log.Founding()
	ids, earlier := l.identity.candidates(founding)
	switch {
	case founding == 0 || len(ids) > 0 && !earlier:
		return errStarting
	case len(ids) == 0:
		return sandbox.Unavailable("cell %d has no cell ID yet: it waits for a collector that can reach the store", l.cfg.Cell)
	case len(ids) > 1:
		return sandbox.Unavailable("the ledger of cell %d is empty, and its store has the cell IDs %v: bring the ledger's disks back, "+
			"or to rebuild it delete every ID but its own", l.cfg.Cell, ids)
	}
	return sandbox.Unavailable("the ledger of cell %d is empty, and its store belongs to the cell %s: bring the ledger's disks back, "+
		"or to rebuild it rename loss-found to accept-loss in a replica's directory", l.cfg.Cell, ids[0])
}

// noticeStranger remembers a join that shows that some cell was here before this log.
func (l *ledger) noticeStranger(ctx context.Context, request any) {
	join, isJoin := request.(*nodev1.JoinRequest)
	if !isJoin {
		return
	}
	knowsItsCell := peek(l, func(s *state.State) bool { return s.Life() != 0 && s.HasCaughtUp() })
	if !peek(l, func(s *state.State) bool { return s.IsStranger(join) }) {
		return
	}
	if _, ok := nodev1.FoundingOf(join.CellId); !ok {
		return
	}
	i := &l.identity
	i.mu.Lock()
	defer i.mu.Unlock()
	i.stranger = join.CellId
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
