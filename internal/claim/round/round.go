package round

import (
	"time"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A round is one ballot, and one request to the ledger if the ballot needs it. The two paths race: a
// slow witness does not hold up the slow path, and a frozen ledger does not hold up the fast one.
type round struct {
	cell *cell
	*Ballot
	tally
	began   time.Time
	waiting int              // seats that have yet to answer
	stop    func()           // the timer for the slow path, once it is set
	slow    bool             // the ledger has been asked
	ended   func(voted bool) // nil once it has been called
}

// A tally reports the winner of each claim exactly once.
type tally struct {
	done    []bool
	left    int
	decided func(i int, winner *nodev1.Binding)
}

func newTally(claims int, decided func(int, *nodev1.Binding)) tally {
	return tally{done: make([]bool, claims), left: claims, decided: decided}
}

func (t *tally) decide(i int, winner *nodev1.Binding) {
	if winner != nil && t.left > 0 && !t.done[i] {
		t.done[i] = true
		t.left--
		t.decided(i, winner)
	}
}

func (t *tally) open() (indexes []int) {
	for i, done := range t.done {
		if !done {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// round puts claims to the panel, calls decided for each that gets a winner, and then calls ended with whether any witness
// voted.
func (c *cell) round(panel *nodev1.Panel, claims []*nodev1.Binding, decided func(int, *nodev1.Binding), ended func(voted bool)) {
	r := &round{
		cell: c, Ballot: NewBallot(panel, claims), tally: newTally(len(claims), decided),
		began: c.world.Now(), waiting: len(panel.Seats), ended: ended,
	}
	for _, seat := range panel.Seats {
		c.world.Vote(seat, r.Request(seat), r.takeVote)
	}
	r.goOn()
}

func (r *round) takeVote(resp *nodev1.ClaimResponse) {
	r.waiting--
	r.cell.heard(resp.GetPanel())
	r.Count(resp)
	if len(r.votes) == len(r.panel.Seats) {
		now := r.cell.world.Now()
		r.cell.votes.Answered(r.began, now)
		r.cell.seatSilent = now.Sub(r.began) > r.cell.waitForVotes()
	}
	for i := range r.claims {
		r.decide(i, r.Winner(i))
	}
	r.goOn()
}

func (r *round) goOn() {
	switch {
	case r.left == 0:
		r.end()
	case r.slow:
	case !r.CanPropose():
		if r.waiting == 0 {
			r.end()
		}
	case r.waiting == 0 || !r.panel.Fast || r.cell.seatSilent:
		r.askLedger()
	case r.stop == nil:
		r.stop = r.cell.world.After(r.cell.waitForVotes(), func() {
			r.cell.seatSilent = true
			r.askLedger()
		})
	}
}

// waitForVotes is how long a round that has one vote waits for the rest, before it asks the ledger too.
func (c *cell) waitForVotes() time.Duration { return c.votes.Patience() / 2 }

func (r *round) askLedger() {
	if r.slow || r.left == 0 {
		return
	}
	r.slow = true
	proposed := r.open()
	r.cell.world.Decide(r.panel.Cell, r.Propose(proposed), func(resp *nodev1.DecideResponse) {
		r.cell.LearnFromLedger(resp.GetPanel())
		if len(resp.GetWinners()) == len(proposed) {
			for j, i := range proposed {
				r.decide(i, r.Logged(i, resp.Winners[j]))
			}
		}
		r.end()
	})
}

func (r *round) end() {
	if r.stop != nil {
		r.stop()
	}
	if ended := r.ended; ended != nil {
		r.ended = nil
		ended(r.CanPropose())
	}
}
