package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/swarmbox/swarmbox/internal/ledger/raftlog"
	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

var errRolledBack = sandbox.Unavailable("this cell's ledger has been rolled back, as by a backup: stop all its replicas and bring their latest disks back, " +
	"or rename loss-found to accept-loss in a replica's directory")

var errMayPrecedeARebuild = sandbox.Unavailable("this worker last joined another founding of its cell, so this ledger's disks may be from before a rebuild: " +
	"it waits for a collector that can read the store")

const settingsMayBeLost = ". Changes of retentions, tenants, tokens and pauses are undone unless the store's notes or another cell has them, " +
	"so check those if the store is an old copy too, or was down"

// whyMayBeRolledBack returns nil once those who could show a rollback have had the chance. The store knows only of results, so it
// is enough only if the log has no live incarnation.
func (l *ledger) whyMayBeRolledBack() error {
	return peek(l, func(s *state.State) error {
		switch {
		case s.AwaitsEarlierWorker():
			return sandbox.Unavailable("the ledger of cell %d has restarted, and waits for one of the workers that it had, to show that it has not been rolled back", l.cfg.Cell)
		case s.HeardEarlierWorker() || l.identity.storeVouched.Load():
			return nil
		}
		return sandbox.Unavailable("the ledger of cell %d has restarted, and waits for one of its workers, or a collector that can read the store, "+
			"to show that it has not been rolled back", l.cfg.Cell)
	})
}

// whyWorkersAreMissed returns an error once only an operator can end that wait, if the workers stay away.
func (l *ledger) whyWorkersAreMissed() error {
	if !peek(l, func(s *state.State) bool { return s.EarlierWorkersAreGone(l.env.Now()) }) {
		return nil
	}
	return sandbox.Unavailable("the ledger of cell %d has restarted, and cannot tell whether it has been rolled back, since none of the workers that it had is up: "+
		"start one of them on its own disk, or rename loss-found to accept-loss in a replica's directory", l.cfg.Cell)
}

// admitJoin says whether a worker may join, and whether it vouches for this log. One that cannot vouch waits while the log is in doubt.
// A replica that started later would otherwise take it for an earlier worker, and believe it.
func (l *ledger) admitJoin(req *nodev1.JoinRequest) (vouches bool, err error) {
	if peek(l, func(s *state.State) bool { return s.Lacks(req.Receipt) }) {
		return false, nil // the log decides whether this is a rollback
	}
	signed := peek(l, func(s *state.State) bool { return s.Signed(req.Receipt) })
	switch {
	case peek(l, (*state.State).AwaitsStoreMark):
		return false, sandbox.Unavailable("cell %d has been repaired, and waits for a collector to record that in the store", l.cfg.Cell)
	case peek(l, func(s *state.State) bool { return s.Vouches(req) }):
		return true, nil
	case !signed && len(req.Receipt) > 0 && l.mayPrecedeARebuild():
		return false, errMayPrecedeARebuild
	}
	return false, cmp.Or(l.whyWorkersAreMissed(), l.whyMayBeRolledBack())
}

// mayPrecedeARebuild reports whether the store has yet to show that no later founding has served. A worker of such a founding must
// not join, since it would take this log's panel for the latest, and free the keys that it holds.
func (l *ledger) mayPrecedeARebuild() bool {
	return !l.identity.storeVouched.Load() && !peek(l, (*state.State).SawLifeBegin)
}

// isHastyVerdict holds for a verdict on sandboxes that may have exited in entries which this log lacks. It would outlast the repair.
// No status is given meanwhile (whyHistoryIsInDoubt), so nobody waits any longer for it.
func (l *ledger) isHastyVerdict(c *ledgerv1.Command) bool {
	return c.Verdict != nil && l.whyMayBeRolledBack() != nil &&
		peek(l, func(s *state.State) bool { return s.PredatesReplica(c.Verdict.Incarnation) })
}

// receiptToLog returns a worker's receipt, or nothing if this replica can tell that it shows no rollback and no tie. Only the log decides
// that one does, so a replica that is merely behind stops nothing.
func (l *ledger) receiptToLog(receipt []byte) []byte {
	if peek(l, func(s *state.State) bool { return s.Lacks(receipt) || s.TiesWith(receipt) }) {
		return receipt
	}
	return nil
}

// collectorsReceipt returns a new receipt, unless one that a collector shows is in doubt. An announcement never waits for the log.
func (l *ledger) collectorsReceipt(shown [][]byte) []byte {
	for _, receipt := range shown {
		if l.receiptToLog(receipt) != nil {
			l.identity.doubted.Store(new(slices.Clone(receipt)))
			return nil
		}
	}
	return peek(l, (*state.State).Receipt)
}

// hearFoundings logs no list that was made for another ledger, since that may have had another store.
func (l *ledger) hearFoundings(req *nodev1.AnnounceRequest) (anyNew bool) {
	own := cmp.Or(peek(l, (*state.State).StoreMark), l.log.Founding())
	anyNew = len(peek(l, func(s *state.State) []uint64 { return s.NewFoundings(req.StoredFoundings) })) > 0
	if anyNew && own != 0 && req.ListedUnder == own {
		l.identity.foundings.Store(new(slices.Clone(req.StoredFoundings)))
	}
	return anyNew
}

// nextReceipt is for a worker whose call has been applied.
func (l *ledger) nextReceipt() ([]byte, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.state.RolledBack() {
		return nil, errRolledBack
	}
	return l.state.Receipt(), nil
}

// rollbackChores logs what a collector has shown that is in doubt, and begins a new life after a rollback, or one that cannot be ruled out, once an operator has accepted it.
func (l *ledger) rollbackChores() []*ledgerv1.Command {
	if doubted := l.identity.doubted.Swap(nil); doubted != nil {
		return []*ledgerv1.Command{{Receipt: *doubted}}
	}
	if foundings := l.identity.foundings.Swap(nil); foundings != nil {
		return []*ledgerv1.Command{{StoredFoundings: *foundings}}
	}
	var loss raftlog.Loss
	life := peek(l, (*state.State).Life)
	proven := peek(l, (*state.State).RolledBack)
	switch {
	case proven:
		loss = raftlog.Loss{
			Name: fmt.Sprintf("rollback-of-%016x", life),
			Cost: "A worker or a collector has shown that this ledger once had entries which its disks now lack, as after a restore from a backup. " +
				"To go on from these disks is to begin a new life: those entries are given up, the cell's live sandboxes are lost, and its cursors end" + settingsMayBeLost,
		}
	case l.whyWorkersAreMissed() != nil:
		loss = raftlog.Loss{
			Name: fmt.Sprintf("workers-of-%016x", life),
			Cost: "This ledger has restarted, and none of the workers that it had is up. Only they could show whether its disks are old copies. " +
				"Start one of them on its own disk, and nothing is lost. To go on without them is to begin a new life: " +
				"if these disks are old, the sandboxes that started since never reach their feeds. In any case the cell's cursors end",
		}
	}
	if !l.log.AskConsent(loss) {
		return nil
	}
	return []*ledgerv1.Command{{AcceptRollback: &ledgerv1.AcceptRollback{Life: life, NextLife: l.env.Uint64() | 1, Unproven: !proven}, AwaitsMark: true}}
}
