package placement

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// An offer of more than one spec is no larger than this.
const maxOfferSpecs, maxOfferBytes = 64, 1 << 20

// An Offer is some specs for one worker. It counts against the worker's room until it is answered.
type Offer struct {
	Specs []*sandbox.Spec
	// LastResort says that no trusted worker has room.
	LastResort bool
	// FarAway says that a refusal would cost more time than a start that is a little late.
	FarAway bool
	// Overdue says that its creates have long waited for a busy host, and will soon be refused.
	Overdue bool
	// Direct has the worker ask the witnesses itself.
	Direct bool
	// Linger is how long the worker may wait for its witnesses before it says that it has the offer.
	Linger time.Duration

	cell     *cell
	worker   *worker
	link     *link
	shape    sandbox.Resources // of all the specs
	expected sandbox.Resources // the worker's room, as the view had it
	reserved sandbox.Resources // shape, once the worker has acknowledged the offer
	// paidProbe says that the worker looked full, so that the offer took a token.
	paidProbe bool

	// For specs that have an image: see ring.go.
	distance int     // of the worker along the image's arc
	surplus  float64 // the arc's surplus when the offer was made
	fetching bool    // the worker lacked the image

	// For forks: see forks.go.
	mostSiblings uint32
	crowded      bool // the worker had that many
}

// sure returns how many sandboxes of a shape very likely fit in the room that the view shows.
//
// An offer costs the same however many sandboxes are in it, so it should fill that room and not exceed it. Every reply
// measures the view's error, and the margin follows that error. So offers shrink before refusals begin, but stay large on
// a full fleet whose view is accurate. A small error gets no margin, since its refusals cost less than smaller offers
// would. Beyond that the margin grows steeply, to about three standard deviations of a badly stale view.
func (v *View) sure(room, shape sandbox.Resources) int64 {
	holds, margin := room.Holds(shape), 10*max(0, v.shortfall-0.7)
	return max(holds-int64(margin+0.5), holds/16)
}

// take makes an offer of the first spec, and of as many more as fit in some room, up to a count.
func (c *cell) take(w *worker, specs []*sandbox.Spec, room sandbox.Resources, count int64) *Offer {
	offer := &Offer{Specs: specs[:1], cell: c, worker: w, link: w.link, shape: sandbox.Shape(specs[0]), expected: c.room(w)}
	bytes := specs[0].SizeVT()
	for _, spec := range specs[1:max(1, min(len(specs), maxOfferSpecs, int(count)))] {
		more := offer.shape.Plus(sandbox.Shape(spec))
		bytes += spec.SizeVT()
		if !w.spare(room, sandbox.Shape(spec)).Fits(more) || !w.suits(spec) || spec.Image != specs[0].Image || bytes > maxOfferBytes {
			break
		}
		if balance(room, sandbox.Shape(spec)) < balance(room, sandbox.Shape(specs[0]))/2 { // the worker was drawn for the first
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

// Cell is the worker's cell, which need not be the keys' home.
func (o *Offer) Cell() uint32 { return o.cell.number }

// Request is what to send the worker.
func (o *Offer) Request(panel *nodev1.Panel) *nodev1.PlaceRequest {
	return &nodev1.PlaceRequest{Specs: o.Specs, Panel: panel, LastResort: o.LastResort || o.FarAway, Overdue: o.Overdue, Direct: o.Direct, MostSiblings: o.mostSiblings, LingerMs: uint32(o.Linger.Milliseconds())}
}

// Distrust makes the offer's worker a last resort for a while, and perhaps its whole host.
func (o *Offer) Distrust(now time.Time, hostToo bool) {
	o.cell.view.mu.Lock()
	defer o.cell.view.mu.Unlock()
	o.distrust(now, hostToo)
}

// Unanswered notes that the worker has been silent for so long while others were quick. Its answer would say how long the offer
// waited, but a hedge that wins cancels the call.
func (o *Offer) Unanswered(now time.Time, age time.Duration) {
	o.cell.view.mu.Lock()
	defer o.cell.view.mu.Unlock()
	o.worker.host.wait.note(now, 2*age) // on average it was halfway
	o.noteSilent(true)
}

// KnownSilent reports whether the worker, or its whole host, has not responded since an earlier offer was Unanswered.
func (o *Offer) KnownSilent() bool {
	o.cell.view.mu.Lock()
	defer o.cell.view.mu.Unlock()
	return o.link.silent || o.worker.host.silent
}

func (o *Offer) noteSilent(silent bool) { o.link.silent, o.worker.host.silent = silent, silent }

func (o *Offer) distrust(now time.Time, hostToo bool) {
	o.link.until = now.Add(distrustFor)
	if hostToo {
		o.worker.host.noteBehind(now)
	}
}

// Acknowledged notes that the worker has reserved the offer's room, and is waiting for its witnesses. It is called at most once.
func (o *Offer) Acknowledged() {
	o.cell.view.mu.Lock()
	defer o.cell.view.mu.Unlock()
	o.reserved, o.link.reserved = o.shape, o.link.reserved.Plus(o.shape)
	o.noteSilent(false)
}

// Answered ends the offer, with the worker's last response or with nil if there was none.
func (o *Offer) Answered(now time.Time, resp *nodev1.PlaceResponse) {
	v, l := o.cell.view, o.link
	v.mu.Lock()
	defer v.mu.Unlock()
	defer l.dropIfDone()
	l.offers, l.offered, l.reserved = l.offers-1, l.offered.Minus(o.shape), l.reserved.Minus(o.reserved)
	if resp == nil {
		return
	}
	o.noteSilent(false)
	o.worker.host.wait.note(now, time.Duration(resp.HostWaitUs)*time.Microsecond)
	var taken sandbox.Resources
	for i, placed := range resp.Placements {
		if i < len(o.Specs) && placed.GetFresh() {
			taken = taken.Plus(sandbox.Shape(o.Specs[i]))
		}
	}
	v.guesses.Earn(now, int(taken.Slots))
	if l.repliedAt.IsZero() && taken.Slots > 0 {
		v.guesses.Refund() // its dial was not wasted
	}
	if o.paidProbe && taken.Slots > 0 {
		v.guesses.Refund()
		v.probePaidAt = now
	}
	l.free, l.repliedAt = sandbox.ResourcesOf(resp.Free), now
	if resp.Behind != nodev1.PlaceResponse_DECISIONS && l.free.Slots > 0 {
		l.free = l.free.Plus(l.reserved) // the worker has taken that off, and room takes it off again
	}
	o.worker.lateAt = time.Time{}
	if resp.Behind == nodev1.PlaceResponse_STARTS {
		o.worker.lateAt = now
	}
	if arcName(o.Specs[0]) != "" && slices.ContainsFunc(resp.Placements, refusedForRoom) && !o.cell.isHeldUpByHost(now, o.worker, sandbox.Shape(o.Specs[0])) {
		v.widenArc(now, o)
	}
	if resp.Behind >= nodev1.PlaceResponse_STARTS {
		o.distrust(now, resp.Behind == nodev1.PlaceResponse_STARTS)
		return
	}
	l.distrust = distrust{}
	o.worker.host.notePrompt(now)
	shape := sandbox.Shape(o.Specs[0])
	missing := o.expected.Holds(shape) - l.free.Plus(taken).Holds(shape)
	v.shortfall += (float64(max(missing, 0)) - v.shortfall) / 16
}

func refusedForRoom(p *nodev1.Placement) bool {
	return p.GetRefusal() != "" && p.FetchingImage == nil && p.Refusal != sandbox.TooManySiblings
}
