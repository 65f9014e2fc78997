package round

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/async/retry"
	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// forgetVotesAfter is how long a relay that gets no full round trusts what it has learned of votes. One that stands by has
// learned only in trouble. To expect them too soon costs a request to the ledger, and to expect them too late stalls creates.
const forgetVotesAfter = 2 * timing.SlowRoundTrip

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
	if c.world.Now().Sub(c.fullAt) > forgetVotesAfter {
		c.votes = retry.Latency{}
	}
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
		r.cell.noteAllVoted(r.began)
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

// noteAllVoted learns how long votes take. A seat that wakes answers all of its old rounds at once. Only the first of those
// counts, or the next time that it fell silent it would be waited for as if its link were slow.
func (c *cell) noteAllVoted(began time.Time) {
	now := c.world.Now()
	if began.Before(c.resumedAt) {
		c.fullAt = now
		return
	}
	if now.Sub(c.fullAt) > c.votes.Patience() && now.Sub(began) > c.votes.Patience() {
		c.resumedAt = now
	}
	c.fullAt = now
	c.votes.Answered(began, now)
	c.seatSilent = now.Sub(began) > c.waitForVotes()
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
