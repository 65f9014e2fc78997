package dispatch

import (
	"math"
	"time"
)

// Too many creates in flight make every one of them slow. But a stall, a slow disk or a slow link makes
// them slow too, and then fewer would be no quicker. So creates are held back only in a surge: while more
// are coming than the fleet has lately been seen to take. Even then, a lane that is slow anyway (delay.go) is left alone.
//
// In a surge, each lane has a window: the most creates that it may have out, which means offered and not yet answered. The
// window is the number that the lane placed in the last target latency, so by Little's law each create then takes about
// that long. The rest queue, and the newest go first. A short burst drains by itself. A queue that stays and keeps getting
// more is a flood, and its oldest creates are refused.
const (
	leastTarget = 50 * time.Millisecond
	// leastWindow is how many creates a scheduler may always have out, in all its lanes together.
	leastWindow = 96
	// patience is the longest that a create waits for its turn, or for a worker that will take it.
	patience = time.Second
)

// load measures the creates of all of a scheduler's lanes, to tell a surge from a stall.
type load struct {
	arrived, placed rate
	history         rate // the arrivals of ten seconds
	proven          rate // the most that were lately placed in a second
	callSize        int  // the number of creates in the latest call
	placedAt        time.Time
	newKeyAt        time.Time // when a key last got a new sandbox
	out             int
	// When the first and the last create of the current backlog arrived. A long break begins a new backlog.
	heldFrom, heldUntil time.Time
	// base is the usual latency of a create outside a surge. It begins high, since a cold fleet is slow.
	base time.Duration
}

// arrive counts new creates. The count decays linearly, to zero after a second, so that creates which a one-second pause
// held up do not look like a surge when they arrive together.
func (l *load) arrive(now time.Time, creates int) {
	l.arrived = rate{l.arrived.count*max(0, 1-now.Sub(l.arrived.asOf).Seconds()) + float64(creates), now}
	l.history.add(now, 10*time.Second, float64(creates))
	l.callSize = creates
}

func (l *load) place(now time.Time, took time.Duration) {
	l.placed.add(now, time.Second, 1)
	l.placedAt = now
	if took < l.base || !l.surging(now) && !l.rising() { // a moving mean over a few seconds
		l.base += time.Duration(float64(took-l.base) / (4 * l.placed.count))
	}
}

// surging reports whether creates are arriving over a tenth faster than the fleet's best rate of the last minute, beyond
// random variation. It also stays true for as long as a backlog of over a second lasts.
func (l *load) surging(now time.Time) bool {
	l.proven.count = max(l.proven.over(now, time.Minute), l.placed.over(now, time.Second))
	held := l.heldUntil.Sub(l.heldFrom) > patience && now.Sub(l.heldUntil) < patience/2
	return held || l.arrived.count > 1.1*l.proven.count+l.chance()
}

// rising reports whether the arrival rate went up in about the last ten seconds. A fleet may not keep up its first rate
// once the sandboxes begin to exit.
func (l *load) rising() bool {
	return l.arrived.count > l.history.count/7+l.chance()
}

// light reports whether an offer that is sent now can be slow only for some other cause than the load.
func (l *load) light(now time.Time) bool {
	return l.out <= lightLoad || !l.surging(now) && !l.rising()
}

func (l *load) chance() float64 { return float64(fullOffer + 4*l.callSize) }

func (l *load) target() time.Duration { return min(max(leastTarget, 3*l.base), patience) }

// held notes a create that the window or a busy host has held back.
func (l *load) held(c *Create) {
	if c.cameAt.Sub(l.heldUntil) > 3*l.target() && !l.placedAt.Before(l.heldUntil) {
		l.heldFrom = c.cameAt
	}
	if c.cameAt.After(l.heldUntil) {
		l.heldUntil = c.cameAt
	}
}

// overdue reports whether a create has been held back for long enough to be refused.
func (l *load) overdue(c *Create, now time.Time) bool {
	target := l.target()
	standing := l.heldUntil.Sub(l.heldFrom)
	if flood := standing > target+2*leastTarget && l.surging(now); !flood {
		return now.Sub(c.cameAt) >= patience
	}
	l.proven = rate{} // in a flood, the fleet's earlier best rate no longer holds
	return now.Sub(c.cameAt) >= target/2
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
