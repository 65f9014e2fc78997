package ledger

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/raftlog"
	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Empty disks cannot prove that a cell is new, and nor can an empty store. So an empty ledger serves nothing until an operator acts:
//
//   - If nothing shows an earlier cell, `swarmbox init` founds it. A collector then draws its cell ID, and puts that in the store.
//   - If the store is an earlier cell's, the ledger's disks are missing. It is rebuilt once an operator consents.

const (
	// maxOfferedIDs bounds what is kept of one collector's list. A store should have one.
	maxOfferedIDs = 8
	// foundWithin is how long one call of Found counts. It is not kept on disk, so no restart can found a cell.
	foundWithin = 10 * time.Second
)

// An offer is what one collector has found in its store.
type offer struct {
	ids []string
	// served says that some ledger has served from that store.
	served bool
	// formerID is the cell ID that the collector had before its ledger lost it.
	formerID string
	at       time.Time
}

func (i *identity) hearStore(req *nodev1.AnnounceRequest, now time.Time) {
	i.mu.Lock()
	defer i.mu.Unlock()
	maps.DeleteFunc(i.offers, func(_ string, o offer) bool { return now.Sub(o.at) > collectorSilence })
	if _, ok := nodev1.FoundingOf(req.OtherCellId); ok {
		i.otherStore, i.otherStoreAt = req.OtherCellId, now
	}
	if len(req.StoredCellIds) == 0 && !req.StoreSearched {
		return
	}
	if i.offers == nil {
		i.offers = map[string]offer{}
	}
	i.offers[req.Address] = offer{req.StoredCellIds[:min(len(req.StoredCellIds), maxOfferedIDs)], req.StoreHasServed, req.FormerCellId, now}
}

// candidates returns the IDs that the cell may have. Any of an earlier founding come before this founding's, and one that a worker
// names comes before those.
func (l *ledger) candidates() (ids []string, earlier bool) {
	i, founding, served := &l.identity, l.log.Founding(), false
	i.mu.Lock()
	defer i.mu.Unlock()
	for _, o := range i.offers {
		ids, served = append(ids, o.ids...), served || o.served && len(o.ids) > 0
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
	// These very disks may be copies from before the cell was founded. In a later generation, that loss has been accepted.
	return ids, len(older) > 0 || served && l.log.Generation() == 1
}

// whyNotNew returns what shows that a cell has been here before this empty ledger, if anything does.
func (l *ledger) whyNotNew() string {
	if ids, earlier := l.candidates(); earlier {
		return fmt.Sprintf("its store belongs to the cell %s", ids[0])
	}
	i := &l.identity
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.stranger != "" && l.env.Now().Sub(i.strangerAt) < strangerSilence {
		return fmt.Sprintf("a worker belongs to the cell %s, so its ledger's disks and its store may both be missing", i.stranger)
	}
	for _, address := range slices.Sorted(maps.Keys(i.offers)) {
		if id := i.offers[address].formerID; id != "" {
			return fmt.Sprintf("a collector has served the cell %.64s, so its ledger's disks and its store may both be missing", id)
		}
	}
	return ""
}

// whyListed is for an empty ledger that another cell calls. That one may have been added, and `swarmbox init` would not ask it.
func (i *identity) whyListed(now time.Time) string {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.listing == nil || now.Sub(i.listedAt) >= strangerSilence {
		return ""
	}
	return fmt.Sprintf("cell %d has been in use, and has this one in its map. Its cell ID was %s", i.listing.From, i.listing.CellId)
}

func (i *identity) hasHeardStore() bool {
	i.mu.Lock()
	defer i.mu.Unlock()
	return len(i.offers) > 0
}

// mayFound reports whether `swarmbox init` has lately asked this replica to found its cell.
func (l *ledger) mayFound() bool {
	until := l.identity.foundUntil.Load()
	return until != nil && l.env.Now().Before(*until)
}

func (l *ledger) Describe(ctx context.Context, _ *apiv1.Empty) (*nodev1.CellDescription, error) {
	whyNotNew, heardStore := cmp.Or(l.whyNotNew(), l.identity.whyListed(l.env.Now())), l.identity.hasHeardStore() // first, since the cell's own founding looks the same
	d, err := read(ctx, l, func(s *state.State) *nodev1.CellDescription {
		d := &nodev1.CellDescription{CellId: s.CellID(), Map: s.Map(), InUse: s.Life() != 0 && !s.AwaitsMap()}
		d.MayBeUnused = s.FollowsALoss() && s.Map() == nil && s.FeedHead() == 0
		d.Unused = d.MayBeUnused && !s.NeedsReindex()
		return d
	})
	if err != nil {
		return nil, err
	}
	askedAt := l.identity.joinAskedAt.Load()
	d.HasWorker = askedAt != nil && l.env.Since(*askedAt) < strangerSilence
	if d.Founding = l.log.Founding(); d.CellId == "" {
		if d.WhyNotNew = whyNotNew; whyNotNew == "" && !heardStore {
			return nil, l.whyNoCellID()
		}
	}
	return d, nil
}

func (l *ledger) Found(ctx context.Context, req *nodev1.FoundRequest) (*apiv1.Empty, error) {
	d, err := l.Describe(ctx, nil)
	switch {
	case err != nil:
		return nil, err
	case d.Founding != req.Founding || d.WhyNotNew != "":
		return nil, sandbox.Unavailable("cell %d has changed since it was found to be new", l.cfg.Cell)
	case d.CellId == "":
		l.identity.foundUntil.Store(new(l.env.Now().Add(foundWithin)))
	}
	return &apiv1.Empty{}, nil
}

// completeFounding reports whether the cell may be founded, and asks for an operator's consent when that is needed.
func (l *ledger) completeFounding(f *ledgerv1.Founding) bool {
	founding, generation := l.log.Founding(), l.log.Generation()
	ids, earlier := l.candidates()
	if founding == 0 || generation == 0 || len(ids) == 0 {
		return false
	}
	f.Rebuilt = earlier || generation > 1 // an accepted loss may have taken the entry that founded the cell
	if earlier && (len(ids) > 1 || !l.log.AskConsent(lossOfLedger(ids[0], founding))) || !f.Rebuilt && !l.mayFound() {
		return false
	}
	f.CellId, f.Generation, f.AwaitsMap = ids[0], generation, !f.Rebuilt
	f.Secret = fmt.Appendf(nil, "%016x%016x", l.env.Uint64(), l.env.Uint64())
	return true
}

func lossOfLedger(cellID string, founding uint64) raftlog.Loss {
	return raftlog.Loss{
		Name: fmt.Sprintf("rebuild-%s-under-%016x", cellID, founding),
		Cost: fmt.Sprintf("The store belongs to the cell %s, and this ledger's directories do not have that cell's log. "+
			"Check the mounts, --dir, the order of --ledgers, and that no other cluster uses this store. "+
			"To go on is to rebuild the cell: its log is given up, its live sandboxes are lost, and its cursors end"+settingsMayBeLost, cellID),
	}
}

func (l *ledger) whyNoCellID() error {
	ids, earlier := l.candidates()
	switch whyNotNew := l.whyNotNew(); {
	case l.log.Founding() == 0 || !earlier && l.mayFound() && len(ids) > 0:
		return errStarting
	case earlier && len(ids) > 1:
		return sandbox.Unavailable("the ledger of cell %d is empty, and its store has the cell IDs %v: bring the ledger's disks back, "+
			"or to rebuild it delete every ID but its own", l.cfg.Cell, ids)
	case earlier:
		return sandbox.Unavailable("the ledger of cell %d is empty, and %s: bring the ledger's disks back, "+
			"or to rebuild it rename loss-found to accept-loss in a replica's directory", l.cfg.Cell, whyNotNew)
	case whyNotNew != "":
		return sandbox.Unavailable("the ledger of cell %d is empty, and %s", l.cfg.Cell, whyNotNew)
	case !l.identity.hasHeardStore():
		return sandbox.Unavailable("cell %d has no cell ID yet: it waits for a collector that can reach the store, and a new cluster for `swarmbox init`", l.cfg.Cell)
	case l.cfg.Cell >= len(l.cfg.firstLedgers()):
		return sandbox.Unavailable("cell %d waits for `swarmbox cell add`. If it is not new, its ledger's disks and its store may both be missing", l.cfg.Cell)
	}
	return sandbox.Unavailable("cell %d waits for `swarmbox init`. If the cluster is not new, do not run that: its ledger's disks and its store may both be missing", l.cfg.Cell)
}
