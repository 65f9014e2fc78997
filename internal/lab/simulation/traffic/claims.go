package traffic

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/claim/round"
	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const seats = 3

// A claimant is a process that is a round.World.
type claimant struct {
	*process
	claims *round.Claimant
}

func (m *machine) newClaimant() *claimant {
	c := &claimant{process: m.newProcess()}
	c.claims = round.NewClaimant(c, m.Cells)
	return c
}

// A witness's boot is its place among all the cells' seats.
type witness struct {
	*claimant
	cell  *cell
	relay *round.Relay
}

func (c *cell) addWitness(seat int) {
	// Each third of the machines has one seat of every cell, and a third of the relays.
	place := (seat+int(c.number))%seats*c.Cells + int(c.number)
	w := &witness{claimant: c.witnessMachines[place*len(c.witnessMachines)/(seats*c.Cells)].newClaimant(), cell: c}
	boot := uint64(int(c.number)*seats + seat)
	w.relay = round.NewRelay(w.claims, boot, w.hold)
	c.witnesses, c.panel.Seats = append(c.witnesses, w), append(c.panel.Seats, &nodev1.Seat{Boot: boot})
}

func (w *world) witnessOf(seat *nodev1.Seat) *witness {
	return w.cells[seat.Boot/seats].witnesses[seat.Boot%seats]
}

// first keeps the first candidate for each key, in the place that slot names.
func (w *world) first(claims []*nodev1.Binding, slot func(*Job) **nodev1.Binding) (kept []*nodev1.Binding) {
	for _, claim := range claims {
		held := slot(w.jobOf(claim.Key))
		if (*held).GetId() == nil {
			*held = claim
		}
		kept = append(kept, *held)
	}
	return kept
}

func (w *witness) hold(req *nodev1.ClaimRequest) *nodev1.ClaimResponse {
	held := w.first(req.Claims, func(j *Job) **nodev1.Binding { return &j.votes[req.Boot%seats] })
	return &nodev1.ClaimResponse{Standing: nodev1.ClaimResponse_VOTES, Held: held}
}

func (c *claimant) Relay(seat *nodev1.Seat, req *nodev1.RelayRequest, then func(*nodev1.RelayResponse)) {
	to := c.witnessOf(seat)
	answered := func(resp *nodev1.RelayResponse) {
		if resp != nil {
			resp.QueuedUs += micros(c.sendWait + c.readWait)
		}
		then(resp)
	}
	call(c.process, to.process, candidates(req.Claims), timing.CreateWithin, answered, func(reply func(*nodev1.RelayResponse)) {
		queued := to.readWait
		to.relay.Take(req, func(resp *nodev1.RelayResponse) {
			resp.QueuedUs = micros(queued)
			reply(resp)
		})
	})
}

func (c *claimant) Vote(seat *nodev1.Seat, req *nodev1.ClaimRequest, then func(*nodev1.ClaimResponse)) {
	to := c.witnessOf(seat)
	vote := func(reply func(*nodev1.ClaimResponse)) {
		resp, fsync := to.hold(req), fsyncTime
		if c.now < to.cell.slowUntil {
			fsync = 250 * time.Millisecond
		}
		to.After(fsync, func() { reply(resp) })
	}
	if to.claimant == c {
		vote(then)
	} else {
		call(c.process, to.process, candidates(req.Claims), timing.CreateWithin, then, vote)
	}
}

func (c *claimant) Decide(home uint32, req *nodev1.DecideRequest, then func(*nodev1.DecideResponse)) {
	cell := c.cells[home]
	call(c.process, cell.ledger, len(req.Candidates), timing.CreateWithin, then, func(reply func(*nodev1.DecideResponse)) {
		winners := c.first(req.Candidates, func(j *Job) **nodev1.Binding { return &j.logged })
		cell.commit(func() { reply(&nodev1.DecideResponse{Panel: cell.panel, Winners: winners}) })
	})
}

// candidates counts the claims that are charged for in a message. A key that is only looked up is charged
// for once, at its scheduler, which is the cheapest that it can be: see journal/hedge-storms.md.
func candidates(claims []*nodev1.Binding) (n int) {
	for _, claim := range claims {
		if claim.Id != nil {
			n++
		}
	}
	return n
}
