package shares

import (
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// unseen is what this scheduler has let through that no digest shows yet.
type unseen struct {
	total amounts
	// started is the part that has started, oldest first.
	started []started
}

type started struct {
	by   time.Time
	size amounts
}

func (u *unseen) settle(now time.Time, size amounts, mayHaveStarted bool) {
	if !mayHaveStarted {
		u.total.add(size, -1)
		return
	}
	if n := len(u.started); n == 0 || now.After(u.started[n-1].by) {
		u.started = append(u.started, started{by: now.Add(PlanEvery / 8)})
	}
	u.started[len(u.started)-1].size.add(size, 1)
}

func (u *unseen) forget(asOf time.Time) {
	for len(u.started) > 0 && u.started[0].by.Before(asOf) {
		u.total.add(u.started[0].size, -1)
		u.started = u.started[1:]
	}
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
