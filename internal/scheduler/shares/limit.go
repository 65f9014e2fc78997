package shares

import (
	"math"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A started is a create that may have a sandbox. Its id is nil if its outcome is unknown.
type started struct {
	at      time.Time
	size    amounts
	account *account
	id      *sandbox.ID
}

func (g *Gate) addUnseen(a *account, size amounts, times float64) {
	a.unseen.add(size, times)
	g.unseen.add(size, times)
}

// forgetSeen stops counting the creates that the digests count. A worker that stays unheard kills its sandboxes at its fence.
func (g *Gate) forgetSeen(fleet Fleet) {
	g.started = slices.DeleteFunc(g.started, func(s started) bool {
		age := fleet.AsOf.Sub(s.at)
		if age <= 0 || age < timing.FenceWithin && s.id != nil && fleet.Lacks != nil && fleet.Lacks(*s.id) {
			return false
		}
		g.addUnseen(s.account, s.size, -1)
		return true
	})
}

// A flow is how much of one resource is asked for and freed in a digest's lag.
type flow struct{ askedHere, asked, freed float64 }

// A limit is some room of one resource that all schedulers draw on: what is left of a cap, of a reserve, or outside all reserves.
// The zero value allows anything.
type limit struct {
	applies, contested bool
	// own is this scheduler's part of the room, and freed how much of what is unseen will have been made up for by exits.
	room, own, freed float64
	refusal          *apiv1.Error
}

// newLimit gives each scheduler what it is being asked for. Any more is divided evenly, for bursts that none has seen coming.
func newLimit(room float64, f flow, schedulers float64, refusal *apiv1.Error) limit {
	l := limit{applies: true, contested: f.asked > max(0, room), room: room, own: f.askedHere + (room-f.asked)/schedulers, refusal: refusal}
	if l.contested {
		l.own = room * f.askedHere / f.asked
	}
	if f.asked > 0 {
		l.freed = f.freed * f.askedHere / f.asked
	}
	return l
}

// allows takes luck, which is how much of a sandbox must fit in this scheduler's part when there is too little for all.
// That is random, so that 300 schedulers with room for a tenth each start 30.
func (l *limit) allows(amount, unseen, luck float64) bool {
	taken := max(0, unseen-l.freed)
	return !l.applies || taken+amount <= l.room && taken < l.own && (!l.contested || taken+luck*amount <= l.own)
}

// covers returns how much of an amount the limit has room for.
func (l *limit) covers(amount, unseen, luck float64) float64 {
	if l.applies {
		amount = min(amount, math.Floor(l.room-max(0, unseen-l.freed)))
	}
	if amount < 0 || !l.allows(amount, unseen, luck) {
		return 0
	}
	return amount
}
