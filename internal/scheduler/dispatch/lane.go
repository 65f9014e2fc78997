package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/retry"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// An offer costs the same however many creates are in it. So while an offer is out, a batch smaller than fullOffer waits
// briefly for more creates, as in Nagle's algorithm.
const fullOffer = 16

// A lane that decides nothing holds the scheduler's memory and other cells' slots, for creates that will only time out.
const (
	// stuckOut is how many creates such a lane keeps out, to see it recover.
	stuckOut = 32
	// After stuckAfter, more get 503 at once, unless they are spared.
	stuckAfter = 3 * patience / 2
	// With fewer offers out than keepHomeOffers, it may still use other cells, since its own may have no worker.
	keepHomeOffers = 4
	// keepHomeAfter is the least silence after which it may not.
	keepHomeAfter = 100 * time.Millisecond
	// hopsToDecide is the most messages of workers that one create waits for in turn.
	hopsToDecide = 6
	// All lanes together spare calls that hold about maxSparedBytes in the time that a create may take. A call holds about
	// callBytes, and each of its creates createBytes and specCopies of its spec.
	maxSparedBytes, callBytes, createBytes, specCopies = 32 << 20, 32 << 10, 1 << 10, 3
)

// A lane holds the creates of one home cell, so that a cell in trouble holds up no other's.
type lane struct {
	*Placer
	home uint32

	queue      []*Create     // oldest first
	out        int           // creates that have left the queue, and have no answer
	offered    int           // those of them that are with workers
	decidedAt  time.Time     // when its witnesses last showed that they work, or else when the lane was last idle
	offers     []*offer      // oldest first; the first has not ended
	slowestHop time.Duration // the longest that a worker's first response was on its way, since the last new sandbox
	arrived    rate
	decisions  retry.Latency // the time to a worker's last response to an offer
	window     window
	fullSince  time.Time // when its window last had room for the whole queue; zero if it has now
	openOffers int
	newest     *offer // the latest offer, or nil once it has ended
	waking     bool
	lines      map[sandbox.Need]*line
	atHome     []*Create // those that wait for the lane to use other cells again
	toLookUp   []*Create
	looking    bool
}

// advance offers what the window allows.
func (l *lane) advance() {
	now := l.world.Now()
	if l.stuck() {
		l.turnAway()
	}
	for len(l.queue) > 0 {
		n := min(len(l.queue), l.room(now))
		if n <= 0 {
			l.load.held(l.queue[len(l.queue)-1])
			l.fullSince = cmp.Or(l.fullSince, now)
			return
		}
		if n < fullOffer && l.waitForCompany(now) {
			if n == len(l.queue) {
				l.fullSince = time.Time{}
			}
			return
		}
		first := 0
		if l.load.surging(now) {
			first = len(l.queue) - n
		}
		creates := slices.Clone(l.queue[first : first+n])
		l.queue = slices.Delete(l.queue, first, first+n)
		l.hurry(now, creates)
		l.offer(l.view.Search(l.home), l.joinLines(creates))
	}
	l.fullSince = time.Time{}
}

// stuck reports whether the lane has long decided nothing, while others have. In a stall of every cell, none is stuck.
func (l *lane) stuck() bool { return l.out > 0 && l.undecidedFor(stuckAfter) }

// undecidedFor reports whether other lanes have decided new keys for so long since this one last did.
// A cell whose workers' responses come late is on slow links, and gets the time that a create then needs.
func (l *lane) undecidedFor(d time.Duration) bool {
	needed := min(hopsToDecide*l.slowestHop, timing.CreateWithin)
	return l.load.newKeyAt.Sub(l.decidedAt) > max(d, needed)
}

// keepsHome reports whether the lane's creates must stay off other cells' workers. A candidate holds its room until it is
// decided, so a cell that may be stuck would fill them before that is sure.
func (l *lane) keepsHome() bool {
	return l.openOffers >= keepHomeOffers && l.undecidedFor(min(max(keepHomeAfter, 2*l.decisions.Usual()), stuckAfter))
}

// waitAtHome takes a create that only another cell may have room for, until the lane decides a key or proves stuck.
// Looking again sends nothing unless there is room, so it needs no token.
func (l *lane) waitAtHome(c *Create) {
	if l.stuck() {
		c.turnAway()
		return
	}
	c.enter(backingOff)
	l.atHome = append(l.atHome, c)
	if len(l.atHome) == 1 {
		l.world.After(retry.MinPatience, func() {
			creates := l.atHome
			l.atHome = nil
			l.offer(l.view.Search(l.home), creates)
		})
	}
}

// noteFound takes an answer that gives a key's earlier sandbox. Witnesses that cannot vote still give those that are
// published, so this shows nothing about the offers that are still waiting.
func (l *lane) noteFound(now time.Time) {
	if len(l.offers) == 0 {
		l.decidedAt = now
	} else if oldest := l.offers[0].sentAt; oldest.After(l.decidedAt) {
		l.decidedAt = oldest
	}
}

// mayBeOnlySlow reports whether a stuck lane's first answer could still come in time.
func (l *lane) mayBeOnlySlow() bool { return !l.undecidedFor(timing.CreateWithin) }

// spare lets some creates of a call wait for lanes that may be only slow, if the scheduler can afford to hold the call.
func (p *Placer) spare(now time.Time, some, call []*Create) {
	bytes := callBytes
	for _, c := range call {
		bytes += createBytes + specCopies*c.Spec.SizeVT()
	}
	if p.sparedBytes.over(now, timing.CreateWithin)+float64(bytes) > maxSparedBytes {
		return
	}
	p.sparedBytes.add(now, timing.CreateWithin, float64(bytes))
	for _, c := range some {
		c.spared = true
	}
}

// turnAway answers the queued creates, but for those that are spared and enough to keep stuckOut out.
func (l *lane) turnAway() {
	n := max(0, len(l.queue)-max(0, stuckOut-l.out))
	for _, c := range l.queue[:n] {
		if c.state != answered && !c.spared {
			c.turnAway()
		}
	}
	l.queue = slices.DeleteFunc(l.queue, func(c *Create) bool { return c.state == answered })
}

func (c *Create) turnAway() {
	err := sandbox.Unavailable("cell %d, which has this key, is deciding no keys at present; retry with the same key", c.lane.home)
	err.RetryAfterS = patience.Seconds()
	c.answer(nil, err)
}

// room is how many more creates its window lets the lane offer.
func (l *lane) room(now time.Time) int {
	share := min(1, (l.arrived.over(now, time.Second)+1)/(l.load.arrived.count+1))
	if l.load.flooded(now) {
		share /= 2
	}
	var unanswered time.Duration
	if len(l.offers) > 0 {
		unanswered = min(now.Sub(l.offers[0].sentAt), now.Sub(l.decidedAt))
	}
	return l.window.size(now, max(2, share*leastQueued), unanswered) - l.offered
}

func (l *lane) waitForCompany(now time.Time) bool {
	if l.newest == nil || l.out < 2 { // in a quiet lane no other create is likely to come
		return false
	}
	wait := l.newest.sentAt.Add(min(2*l.workers.Usual(), retry.MinPatience/2)).Sub(now)
	if wait > 0 && !l.waking {
		l.waking = true
		l.world.After(wait, func() {
			l.waking = false
			l.advance()
		})
	}
	return wait > 0
}

// shed refuses the queued creates that have waited too long. It is called only when a worker replies, so nothing is shed
// during a stall.
func (l *lane) shed(now time.Time) {
	n, full := 0, len(l.queue) > 0 && l.room(now) < len(l.queue)
	if full && !l.fullSince.IsZero() && l.queue[len(l.queue)-1].cameAt.Sub(l.fullSince) > patience {
		l.load.beginFlood(now)
	}
	for n < len(l.queue) && full && l.load.sheds(l.queue[n], now) {
		l.queue[n].refusal = "more creates are coming than the workers can start"
		n++
	}
	l.refuse(l.queue[:n])
	l.queue = slices.Delete(l.queue, 0, n)
}

// comeBack sets an error's retry delay. The further arrivals exceed placements, the longer the delay.
func (l *lane) comeBack(err *apiv1.Error) *apiv1.Error {
	now := l.world.Now()
	crowd := l.load.arrived.count / (l.load.placed.over(now, time.Second) + 1)
	err.RetryAfterS = min(max(1, crowd)*retry.MinPatience.Seconds(), patience.Seconds())
	return err
}
