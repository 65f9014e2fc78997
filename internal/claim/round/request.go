package round

import (
	"cmp"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/retry"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// maxRequestClaims is the most that a relay takes in one call.
	maxRequestClaims = nodev1.MaxBindings / 2
	// A relay that has been taken over can answer, and decide nothing. So after this long a request asks each seat in turn.
	rotateAfter = retry.MaxPatience / 4
)

// A request tries until each of some claims is decided. It asks the cell's relay, and the next seat if
// that fails. If it is only slow, asking the next is a hedge, and takes a token.
type request struct {
	*cell
	tally
	claims  []*nodev1.Binding
	beganAt time.Time
	tries   int
	// firstSeat was the relay when it last began.
	firstSeat int
	// unheard says that the call to the last seat timed out. The earlier calls have then ended too, so a hedge adds no
	// load.
	unheard bool
	direct  bool   // its next try is a round of its own
	rotated bool   // it has left a relay that answered
	stop    func() // the timer for the next try
	// sentOn has, by index, the way to give up each claim that has followed its key to another cell.
	sentOn map[int]func()
}

// Resolve finds the winner of each claim's key, and calls decided with it, once and as soon as it
// can. A claim with no ID is a look-up, whose winner has no ID if the key is not bound. If the
// caller gives up, the fate of the undecided claims is unknown. A claim whose key has left home follows it.
func (c *Claimant) Resolve(home uint32, claims []*nodev1.Binding, decided func(i int, winner *nodev1.Binding)) (giveUp func()) {
	return c.resolve(home, claims, false, decided)
}

// ResolveDirectly is Resolve, but first runs a round itself. That saves a hop, and no one witness can hold it up. Two claims for
// one key may then split the votes, and need the ledger. Whatever that round leaves undecided goes to the relay.
func (c *Claimant) ResolveDirectly(home uint32, claims []*nodev1.Binding, decided func(i int, winner *nodev1.Binding)) (giveUp func()) {
	return c.resolve(home, claims, true, decided)
}

func (c *Claimant) resolve(home uint32, claims []*nodev1.Binding, direct bool, decided func(int, *nodev1.Binding)) (giveUp func()) {
	var stops []func()
	for first := 0; first < len(claims); first += maxRequestClaims {
		some := claims[first:min(first+maxRequestClaims, len(claims))]
		stops = append(stops, c.request(home, some, direct, func(i int, winner *nodev1.Binding) { decided(first+i, winner) }))
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

func (c *Claimant) request(home uint32, claims []*nodev1.Binding, direct bool, decided func(int, *nodev1.Binding)) (giveUp func()) {
	r := &request{cell: c.cellOf(home), claims: claims, direct: direct, beganAt: c.world.Now(), stop: func() {}}
	if r.requests == 0 {
		r.votedAt = r.beganAt
	}
	r.requests++
	finished := false
	finish := func() {
		if !finished {
			finished, r.left = true, 0
			r.requests--
			r.stop()
			for _, giveUp := range r.sentOn {
				giveUp()
			}
		}
	}
	r.tally = newTally(len(claims), func(i int, winner *nodev1.Binding) {
		if r.left == 0 {
			finish()
		}
		decided(i, winner)
	})
	r.begin()
	return finish
}

func (r *request) after(d time.Duration, then func()) {
	r.stop()
	r.stop = r.world.After(d, then)
}

// backOff waits for a quarter of the time that the request has taken.
func (r *request) backOff(then func()) {
	r.after(min(time.Millisecond+r.world.Now().Sub(r.beganAt)/4, retry.MaxPatience/4), then)
}

func (r *request) begin() {
	if r.panel == nil {
		r.refresh()
		r.backOff(r.begin)
	} else {
		r.firstSeat = r.relay
		r.try(r.panel, r.relay, len(r.panel.Seats)-1)
	}
}

// try asks one seat about the undecided claims. The argument more is how many further seats may be tried after it.
func (r *request) try(panel *nodev1.Panel, seat, more int) {
	r.tries++
	try, open, sentAt := r.tries, r.openIn(panel), r.world.Now()
	if len(open) == 0 {
		r.awaitMove()
		return
	}
	claims := make([]*nodev1.Binding, len(open))
	for j, i := range open {
		claims[j] = r.claims[i]
	}
	decided := func(j int, winner *nodev1.Binding) { r.decide(open[j], winner) }
	ended := func(voted bool) {
		if voted {
			r.votedAt = r.world.Now()
		}
		switch {
		case r.left == 0 || try != r.tries:
		case r.panel != panel:
			r.after(0, r.begin)
		case !voted && more > 0:
			r.try(panel, (seat+1)%len(panel.Seats), more-1)
		case voted && len(panel.Seats) > 1 && r.tries > 1 && r.world.Now().Sub(r.beganAt) > rotateAfter:
			r.unheard, r.rotated = false, true
			r.backOff(func() { r.try(panel, (seat+1)%len(panel.Seats), len(panel.Seats)-1) })
		default:
			r.unheard = !voted && r.world.Now().Sub(sentAt) > retry.MaxPatience
			if !voted && r.throttle.Allow(r.world.Now()) {
				r.refresh() // perhaps the seats have all been replaced
			}
			r.backOff(r.begin)
		}
	}
	if r.direct {
		r.direct, r.queued, more = false, 0, 0
		r.after(rotateAfter, r.begin)
		r.round(panel, claims, decided, ended)
		return
	}
	if len(panel.Seats) == 0 {
		r.round(panel, claims, decided, ended)
		return
	}

	patience := r.relays.Patience()
	if more < len(panel.Seats)-1 { // this is a second slow seat, so probably all three have stalled
		patience = max(patience, retry.MaxPatience/4)
	}
	r.after(patience, func() { r.hedge(panel, seat, more) })
	req := &nodev1.RelayRequest{Panel: panel, Boot: panel.Seats[seat].Boot, Claims: claims}
	r.world.Relay(panel.Seats[seat], req, func(resp *nodev1.RelayResponse) {
		if resp.GetVoted() {
			r.queued = time.Duration(resp.QueuedUs) * time.Microsecond
			if r.left > 0 { // or else another seat has outrun it, so it says nothing of how long answers usually take
				r.relays.Answered(sentAt, r.world.Now())
			}
			r.throttle.Earn(r.world.Now(), 1)
			// Every claimant prefers the first seat that works, so that all claims for one key meet at the same relay.
			outran := r.left > 0 && (r.rotated || more < len(panel.Seats)-1)
			works := !r.rotated || len(resp.Outcomes) > 0
			if works && r.sameSeats(panel) && (outran || seat < r.relay) {
				r.relay, r.relayAt = seat, r.world.Now()
			}
		}
		r.heard(resp.GetPanel())
		for _, outcome := range resp.GetOutcomes() {
			if j := int(outcome.Index); j < len(claims) {
				decided(j, cmp.Or(outcome.Other, claims[j]))
			}
		}
		ended(resp.GetVoted())
	})
}

// hedge is called when a seat is slow. Only one request at a time tries the next seat, and that takes a token unless the
// earlier calls have timed out. The other requests restart, with no token, once there is a better relay or a new panel.
func (r *request) hedge(panel *nodev1.Panel, seat, more int) {
	now := r.world.Now()
	switch {
	case !r.sameSeats(panel) || (r.relay > seat || r.relay != r.firstSeat) && more == len(panel.Seats)-1:
		r.begin()
	case more > 0 && (r.scout == nil || r.scout == r || r.scout.left == 0) && (r.unheard || r.throttle.Allow(now)):
		r.scout = r
		r.try(panel, (seat+1)%len(panel.Seats), more-1)
	default:
		r.after(min(max(now.Sub(r.beganAt)/4, retry.MinPatience), retry.MaxPatience/4), func() { r.hedge(panel, seat, more) })
	}
}

// sameSeats reports whether a panel is the present one. It compares the number of seats too, since a forged panel can have
// the epoch of a true one.
func (c *cell) sameSeats(panel *nodev1.Panel) bool {
	return c.panel.Epoch == panel.Epoch && c.panel.Life == panel.Life && len(c.panel.Seats) == len(panel.Seats)
}
