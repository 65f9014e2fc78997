package dispatch

import (
	"math"
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
)

// Creates that a window or a busy host holds back are the scheduler's backlog. Most backlogs are bursts, such as the one that
// follows a stall, and drain by themselves. So a create waits for its turn, and is refused only when its patience ends.
// A backlog that keeps getting more than the fleet can take is a flood. Waiting is then of no use: the newest creates go
// first, and the rest are refused at once.
const (
	// patience is the longest that a create waits for its turn, or for a worker that will take it.
	patience = time.Second
	// floodPatience replaces it in a flood.
	floodPatience = 25 * time.Millisecond
	// A flood lasts until under floodExcess of the arrivals have been refused for floodLasts.
	floodExcess, floodLasts = 0.05, 2 * time.Second
	// A backlog is a flood once it has been fed for floodAfter in a surge. With no surge, it is one once it has kept a window full
	// for patience, or has been fed for twice that and its creates run out of patience.
	floodAfter = 150 * time.Millisecond
)

// load follows the creates of all of a scheduler's lanes, to tell a flood from a burst.
type load struct {
	arrived, placed, shed rate
	proven                rate // the most that were lately placed in a second
	callSize              int  // the number of creates in the latest call
	placedAt              time.Time
	newKeyAt              time.Time // when a key last got a new sandbox
	stalledAt             time.Time // when offers last took over half of patience
	// When the first and the last create of the current backlog arrived. A break of floodAfter begins a new backlog.
	heldFrom, heldUntil time.Time
	floodUntil          time.Time
}

// arrive counts new creates. The count decays linearly, to zero after a second, so that creates which a one-second pause
// held up do not look like a surge when they arrive together.
func (l *load) arrive(now time.Time, creates int) {
	l.arrived = rate{l.arrived.count*max(0, 1-now.Sub(l.arrived.asOf).Seconds()) + float64(creates), now}
	l.callSize = creates
}

func (l *load) place(now time.Time) {
	l.placed.add(now, time.Second, 1)
	l.placedAt = now
}

// surging reports whether creates are arriving over a tenth faster than the fleet's best rate of the last minute, beyond
// random variation.
func (l *load) surging(now time.Time) bool {
	l.proven.count = max(l.proven.over(now, time.Minute), l.placed.over(now, time.Second))
	chance := fullOffer + 4*max(float64(l.callSize), math.Sqrt(float64(l.callSize)*l.proven.count/2)) // four standard deviations
	return l.flooded(now) || l.arrived.count > 1.1*l.proven.count+chance
}

func (l *load) flooded(now time.Time) bool { return now.Before(l.floodUntil) }

func (l *load) beginFlood(now time.Time) {
	l.floodUntil, l.proven = now.Add(floodLasts), rate{} // the fleet's earlier best rate no longer holds
}

// held notes a create that a window or a busy host has held back.
func (l *load) held(c *Create) {
	if c.cameAt.Sub(l.heldUntil) > floodAfter && !l.placedAt.Before(l.heldUntil) {
		l.heldFrom = c.cameAt
	}
	if c.cameAt.After(l.heldUntil) {
		l.heldUntil = c.cameAt
	}
}

// overdue reports whether a create has long been waiting behind the burst that follows a stall.
func (l *load) overdue(c *Create, now time.Time) bool {
	stallIsOver := now.Sub(l.stalledAt) > patience/4
	return now.Sub(c.cameAt) > patience/2 && l.heldFrom.Sub(l.stalledAt) < timing.CreateWithin && stallIsOver
}

// sheds reports whether a create has been held back for long enough to be refused, which it then must be.
func (l *load) sheds(c *Create, now time.Time) bool {
	waited, standing := now.Sub(c.cameAt), l.heldUntil.Sub(l.heldFrom)
	switch {
	case waited < floodPatience:
		return false
	case c.Light:
		return waited >= patience
	case l.flooded(now):
		if l.shed.over(now, time.Second) > floodExcess*l.arrived.count {
			l.floodUntil = now.Add(floodLasts)
		}
	case standing > floodAfter && l.surging(now), standing > 2*patience && waited >= patience:
		l.beginFlood(now)
	case waited < patience:
		return false
	}
	l.shed.add(now, time.Second, 1)
	return true
}

// A rate is a count of events that decays exponentially, so that it is about the number in the last span.
type rate struct {
	count float64
	asOf  time.Time
}

func (r *rate) over(now time.Time, span time.Duration) float64 {
	r.count, r.asOf = r.count*math.Exp(-float64(now.Sub(r.asOf))/float64(span)), now
	return r.count
}

func (r *rate) add(now time.Time, span time.Duration, events float64) {
	r.count = r.over(now, span) + events
}
