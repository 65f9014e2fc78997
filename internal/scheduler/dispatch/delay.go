package dispatch

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
)

const (
	// leastDelay is the least latency that is put down to slow links, disks or witnesses.
	leastDelay = 2 * leastTarget
	// lightLoad is so few creates out that they cannot be what makes a fleet slow.
	lightLoad = leastWindow / 3
	// queueingFactor is how many times slower than the light offers the others must be, for the load to be blamed.
	queueingFactor = 1.5
	// meanOffers is about how many offers the mean latency is taken over.
	meanOffers = 8
	// A peak is compared for peakLasts with the offers that were sent with farFewer times fewer creates out.
	peakLasts, farFewer = 2 * timing.CreateWithin, 3
	// An offer that was given up after timedOutAfter would have taken longer still, and counts as timedOutLatency.
	timedOutAfter, timedOutLatency = timing.CreateWithin - patience/2, 2 * timing.CreateWithin
)

// A delay tells whether having fewer creates out would make a lane's creates quicker. It compares all offers with the
// light ones, which were sent while few creates were out or the load was steady. If those are about as slow, the cause is
// not the load, and a window would only add its own wait.
//
// Offers that are still out count too, by their age. On slow links the first answer takes five seconds, and a create that
// has waited for that has no time left.
type delay struct {
	all, light time.Duration // how long offers take
	lightOut   []*offer      // oldest first; the first has not ended
	out        int           // offers
	peak       peak
	endedAt    time.Time // when an offer last ended, or the first of those that are out was sent
}

func (d *delay) sent(o *offer, light bool) {
	if d.out == 0 {
		d.endedAt = o.sentAt
	}
	d.out++
	if light {
		d.lightOut = append(d.lightOut, o)
	}
}

// ended takes an offer that is over. Refusals say nothing about how long a key takes to decide.
func (d *delay) ended(o *offer, now time.Time) {
	d.age(now)
	d.out, d.endedAt = d.out-1, now
	for len(d.lightOut) > 0 && d.lightOut[0].over {
		d.lightOut[0], d.lightOut = nil, d.lightOut[1:]
	}
	switch took := now.Sub(o.sentAt); {
	case o.decided:
		d.all += (took - d.all) / meanOffers
		if d.peak.noQuicker(o.crowd, took, now) {
			d.light = max(d.light, d.all)
		}
	case took > timedOutAfter:
		d.all += (timedOutLatency - d.all) / meanOffers
	}
	d.light = min(d.light, 2*d.all) // the delay may be over
}

// age counts the offers that are still out.
func (d *delay) age(now time.Time) {
	if d.out > 0 {
		d.all = max(d.all, now.Sub(d.endedAt))
	}
	if d.queueing() {
		d.light = 0 // or the window would open again as soon as it had worked
	}
	if len(d.lightOut) > 0 {
		d.light = max(d.light, now.Sub(d.lightOut[0].sentAt))
	}
}

// blameLoad is for when even a last resort has refused because its host is behind. Whatever made the light offers slow,
// such as a stall that is over, fewer creates out would now be quicker.
func (d *delay) blameLoad() { d.light, d.lightOut, d.peak = 0, nil, peak{} }

func (d *delay) queueing() bool { return float64(d.all) > queueingFactor*float64(d.light) }

// slowAnyway reports whether creates are slow, and would be as slow with fewer out.
func (d *delay) slowAnyway(now time.Time) bool {
	d.age(now)
	return min(d.all, d.light) > leastDelay && !d.queueing()
}

// A peak is how long offers lately took when the most creates were out. No light offer is sent in a surge, but if a link
// turns slow the window shrinks, and the offers that follow can be compared with the peak.
type peak struct {
	crowd  int
	took   time.Duration
	at     time.Time
	asSlow int // offers in a row
}

// noQuicker takes an offer that has been decided, and reports whether far fewer creates out have proved about as slow.
func (p *peak) noQuicker(crowd int, took time.Duration, now time.Time) bool {
	switch {
	case now.Sub(p.at) > peakLasts || crowd > p.crowd/2 && took > p.took || crowd > 2*p.crowd:
		*p = peak{crowd: crowd, took: took, at: now}
	case crowd > p.crowd/farFewer:
	case queueingFactor*float64(took) < float64(p.took):
		p.asSlow = 0
	default:
		p.asSlow++
	}
	if p.asSlow < meanOffers {
		return false
	}
	*p = peak{}
	return true
}
