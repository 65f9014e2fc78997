package round

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// While keys are moving, a claimant that waits for them asks a ledger for its panel this often.
const seekPanelEvery = 500 * time.Millisecond

// covers reports whether a claim may be put to a panel. So a map only says where to ask, and an old one costs only time.
func (c *Claimant) covers(panel *nodev1.Panel, claim *nodev1.Binding) bool {
	if panel.Share == nil {
		return nodev1.RangeOf(claim.Key, c.firstCells) == panel.Cell
	}
	return panel.Share.Has(claim.Key)
}

// openIn returns the undecided claims that a panel covers. It sends the others on, if the map gives their keys another home.
func (r *request) openIn(panel *nodev1.Panel) []int {
	return slices.DeleteFunc(r.open(), func(i int) bool {
		if r.sentOn[i] == nil && r.covers(panel, r.claims[i]) {
			return false
		}
		r.sendOn(i)
		return true
	})
}

func (r *request) sendOn(i int) {
	m := r.Map()
	if m == nil || r.sentOn[i] != nil {
		return
	}
	home := sandbox.KeyFrom(r.claims[i].Key).Home(m)
	if home == r.number {
		return
	}
	if r.sentOn == nil {
		r.sentOn = map[int]func(){}
	}
	r.sentOn[i] = r.request(home, r.claims[i:i+1], false, func(_ int, winner *nodev1.Binding) { r.decide(i, winner) })
}

// awaitMove is for a request that has nothing to put to the panel. Unless all of it has been sent on, the panel or the map is behind.
func (r *request) awaitMove() {
	now := r.world.Now()
	r.votedAt = now // the cell's witnesses are not what it waits for
	if slices.ContainsFunc(r.open(), func(i int) bool { return r.sentOn[i] == nil }) && now.Sub(r.soughtAt) >= seekPanelEvery {
		r.soughtAt = now
		r.refresh()
	}
	r.backOff(r.begin)
}
