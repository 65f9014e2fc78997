package round

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/async/retry"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// batchEvery, times the number of rounds under way, is the gap between a busy relay's rounds. So the slower the rounds,
// the fewer there are. An idle relay starts a round at once.
const batchEvery = 4 * time.Millisecond

// A Relay runs on a witness, and batches the claims of many workers into shared rounds. So a claim costs its worker one
// call, and the other witnesses a share of one. All claims pass through it in one order, so two claims for one key do not
// split the votes.
type Relay struct {
	*Claimant
	boot uint64
	hold func(*nodev1.ClaimRequest) *nodev1.ClaimResponse

	batch   []*caller
	claims  int       // in the batch
	rounds  int       // under way
	crowded bool      // the last batch had more than one caller
	nextAt  time.Time // when a busy relay may start its next round
	stop    func()    // stops the timer for nextAt; nil unless that is set
}

// A caller is one request that waits for its round.
type caller struct {
	req   *nodev1.RelayRequest
	resp  nodev1.RelayResponse
	reply func(*nodev1.RelayResponse) // nil once it has been called
}

// NewRelay returns the relay of the witness with this boot. The hold function casts that witness's own vote, and need not
// make it durable.
func NewRelay(c *Claimant, boot uint64, hold func(*nodev1.ClaimRequest) *nodev1.ClaimResponse) *Relay {
	return &Relay{Claimant: c, boot: boot, hold: hold}
}

// Take adds a request's claims to the next round, and replies once with those that it decided. The caller must ask again
// about the rest.
func (r *Relay) Take(req *nodev1.RelayRequest, reply func(*nodev1.RelayResponse)) {
	if req.Boot != r.boot || !r.seatedIn(req.Panel) || len(req.Claims) == 0 {
		reply(&nodev1.RelayResponse{})
		return
	}
	r.Learn(req.Panel)
	if r.claims > 0 && r.claims+len(req.Claims) > nodev1.MaxBindings { // the other witnesses would refuse the round
		r.send()
	}
	r.batch, r.claims = append(r.batch, &caller{req: req, reply: reply}), r.claims+len(req.Claims)
	switch wait := r.nextAt.Sub(r.world.Now()); {
	case wait <= 0 || r.rounds == 0 && !r.crowded && r.stop == nil:
		r.send()
	case r.stop == nil:
		r.stop = r.world.After(wait, r.send)
	}
}

// seatedIn reports whether this witness is on the panel. A witness is only ever seated in its own cell, so this also keeps
// other cells' claims out of a batch.
func (r *Relay) seatedIn(panel *nodev1.Panel) bool {
	return Seated(panel, r.boot) && r.Knows(panel.Cell)
}

func (r *Relay) send() {
	if r.stop != nil {
		r.stop()
	}
	batch := r.batch
	r.batch, r.claims, r.stop = nil, 0, nil
	r.crowded, r.nextAt = len(batch) > 1, r.world.Now().Add(batchEvery*time.Duration(max(1, r.rounds)))

	type place struct {
		*caller
		index int
	}
	var places []place
	var claims []*nodev1.Binding
	panel := r.Panel(batch[0].req.Panel.Cell)
	for _, p := range batch {
		for i, claim := range p.req.Claims {
			if r.covers(panel, claim) { // or else its caller has another panel, and the key is moving
				places, claims = append(places, place{p, i}), append(claims, claim)
			}
		}
	}
	if len(claims) == 0 {
		for _, p := range batch {
			r.answer(p, false)
		}
		return
	}
	r.rounds++
	r.putHeldFirst(panel, claims)

	var stopStragglers func()
	r.cells[panel.Cell].round(panel, claims, func(i int, winner *nodev1.Binding) {
		p := places[i]
		p.decide(p.index, winner)
		if len(p.resp.Outcomes) == len(p.req.Claims) {
			r.answer(p.caller, true)
		} else if stopStragglers == nil { // a key that waits for a frozen ledger must not hold up the rest
			// Its caller must then ask again, so on slow links it is worth waiting about as long as that would take.
			stopStragglers = r.world.After(max(retry.MinPatience/2, r.votes.Usual()), func() { r.answerBegun(batch) })
		}
	}, func(voted bool) {
		r.rounds--
		if stopStragglers != nil {
			stopStragglers()
		}
		for _, p := range batch {
			r.answer(p, voted)
		}
	})
}

// putHeldFirst replaces each claim with the candidate that this witness holds for its key.
func (r *Relay) putHeldFirst(panel *nodev1.Panel, claims []*nodev1.Binding) {
	resp := r.hold(NewBallot(panel, claims).Request(&nodev1.Seat{Boot: r.boot}))
	if resp.Standing != nodev1.ClaimResponse_VOTES {
		return
	}
	for i, held := range resp.Held {
		switch {
		case held.Expired: // the other witnesses may have dropped it, so only look the key up
			claims[i] = &nodev1.Binding{Key: claims[i].Key}
		case !Same(held, claims[i]):
			claims[i] = held
		}
	}
}

func (p *caller) decide(i int, winner *nodev1.Binding) {
	switch own := p.req.Claims[i]; {
	case p.reply == nil:
	case Same(winner, own):
		p.resp.Outcomes = append(p.resp.Outcomes, &nodev1.Outcome{Index: uint32(i)})
	case winner.Id != nil: // or else the key was freed while it was being looked up
		p.resp.Outcomes = append(p.resp.Outcomes, &nodev1.Outcome{Index: uint32(i), Other: winner})
	}
}

func (r *Relay) answerBegun(batch []*caller) {
	for _, p := range batch {
		if len(p.resp.Outcomes) > 0 {
			r.answer(p, true)
		}
	}
}

func (r *Relay) answer(p *caller, voted bool) {
	reply := p.reply
	if reply == nil {
		return
	}
	if panel := r.Panel(p.req.Panel.Cell); Later(panel, p.req.Panel) {
		p.resp.Panel = panel
	}
	p.resp.Voted, p.reply = voted, nil
	reply(&p.resp)
}
