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
	if anyNew && req.ListedUnder == own {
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

// rollbackChores logs what a collector has shown that is in doubt, and begins a new life after a rollback, once an operator has accepted it.
func (l *ledger) rollbackChores() []*ledgerv1.Command {
	if doubted := l.identity.doubted.Swap(nil); doubted != nil {
		return []*ledgerv1.Command{{Receipt: *doubted}}
	}
	if foundings := l.identity.foundings.Swap(nil); foundings != nil {
		return []*ledgerv1.Command{{StoredFoundings: *foundings}}
	}
	var loss raftlog.Loss
	life := peek(l, (*state.State).Life)
	if peek(l, (*state.State).RolledBack) {
		loss = raftlog.Loss{
			Name: fmt.Sprintf("rollback-of-%016x", life),
			Cost: "A worker or a collector has shown that this ledger once had entries which its disks now lack, as after a restore from a backup. " +
				"To go on from these disks is to begin a new life: those entries are given up, the cell's live sandboxes are lost, and its cursors end",
		}
	}
	if !l.log.AskConsent(loss) {
		return nil
	}
	return []*ledgerv1.Command{{AcceptRollback: &ledgerv1.AcceptRollback{Life: life, NextLife: l.env.Uint64() | 1}}}
}
