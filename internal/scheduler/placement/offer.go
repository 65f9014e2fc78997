package placement

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	maxOffer = 64
	shunFor  = time.Second
)

// An Offer is some specs for one worker. It counts against the worker's room until it is answered.
type Offer struct {
	Specs []*sandbox.Spec
	// LastResort asks the worker to wait for its undecided candidates, which hold the room.
	LastResort bool

	cell     *cell
	worker   *worker
	link     *link
	shape    sandbox.Resources // of all the specs
	expected sandbox.Resources // the worker's room, as the view had it
}

// take makes an offer of the first spec, and of as many more as fit within a limit.
func (c *cell) take(w *worker, specs []*sandbox.Spec, limit sandbox.Resources) *Offer {
	offer := &Offer{Specs: specs[:1], cell: c, worker: w, link: w.link, shape: sandbox.Shape(specs[0]), expected: c.room(w)}
	for _, spec := range specs[1:min(len(specs), maxOffer)] {
		more := offer.shape.Plus(sandbox.Shape(spec))
		if !w.spare(limit, sandbox.Shape(spec)).Fits(more) || !w.suits(spec) {
			break
		}
		offer.Specs, offer.shape = specs[:len(offer.Specs)+1], more
	}
	w.link.offers++
	w.link.offered = w.link.offered.Plus(offer.shape)
	return offer
}

// Conn is the connection to the offer's worker.
func (o *Offer) Conn() Conn { return o.link.conn }

// Slow keeps other calls away from the worker for a while, unless it answers.
func (o *Offer) Slow() {
	o.cell.mu.Lock()
	defer o.cell.mu.Unlock()
	o.link.shunned = time.Now().Add(shunFor)
	o.worker.host.wasBusy(time.Now())
}

// Answered ends the offer, with the worker's reply or with nil if there was none.
func (o *Offer) Answered(resp *nodev1.PlaceResponse) {
	o.cell.mu.Lock()
	defer o.cell.mu.Unlock()
	l, now := o.link, time.Now()
	l.offers, l.offered = l.offers-1, l.offered.Minus(o.shape)
	if l.repliedAt.IsZero() && !slices.ContainsFunc(resp.GetPlacements(), (*nodev1.Placement).GetFresh) {
		o.cell.view.gambles.AllowN(now, 1) // it was dialled for nothing
	}
	if resp != nil {
		l.free, l.freeSoon, l.repliedAt = sandbox.ResourcesOf(resp.Free), sandbox.Resources{}, now
		if resp.Behind == nodev1.PlaceResponse_NOTHING {
			l.freeSoon = l.free.Plus(sandbox.ResourcesOf(resp.Undecided))
		}
	}
	if resp == nil || resp.Behind != nodev1.PlaceResponse_NOTHING {
		l.shunned = now.Add(shunFor)
	} else {
		l.shunned = time.Time{}
		o.cell.view.doubt.learn(o.expected.Minus(o.roomFound(resp)))
	}
	if resp.GetBehind() == nodev1.PlaceResponse_STARTS {
		o.worker.host.wasBusy(now)
	}
	l.closeIfDone()
}

// roomFound is the room that the worker had before the offer took any.
func (o *Offer) roomFound(resp *nodev1.PlaceResponse) sandbox.Resources {
	room := sandbox.ResourcesOf(resp.Free)
	for i, placed := range resp.Placements[:min(len(resp.Placements), len(o.Specs))] {
		if placed.GetFresh() {
			room = room.Plus(sandbox.Shape(o.Specs[i]))
		}
	}
	return room
}
