package dispatch

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/retry"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/scheduler/placement"
	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// maxTries bounds the workers that a create goes to without backing off.
const maxTries = 8

// A worker is taken to be cut off from the witnesses once an offer that was sent cutOffAfter later than its own has been decided.
const cutOffAfter = 200 * time.Millisecond

// Workers are far away if they take over farAwayAfter to respond. A create then has time for few refusals.
const farAwayAfter = patience / 2

// An offer is one call to a worker.
type offer struct {
	*placement.Offer
	search *placement.Search
	open   []*Create // its creates, with nil for each that is decided or no longer wanted
	sentAt time.Time
	heard  bool // the worker has responded, so it is alive
	hedged bool
	placed int  // how many of its keys have a winner
	over   bool // it has had its last response, or a bad one

	cancel, stopTimer func()
}

// offer finds a worker for each create that still needs one.
func (l *lane) offer(search *placement.Search, creates []*Create) {
	now := l.world.Now()
	var specs []*sandbox.Spec
	var wanting, unplaced []*Create
	for _, c := range creates {
		switch {
		case c == nil || c.state == answered:
		case now.Sub(c.cameAt) > timing.CreateWithin: // this process was paused, and the call to GiveUp is overdue
			c.giveUp()
		case c.Blocked != nil:
			unplaced = append(unplaced, c)
		case c.Attempts >= maxTries && c.state != backingOff:
			if c.waitedForHost { // this turn may have ended before it came to that host, which had room
				c.behind = max(c.behind, nodev1.PlaceResponse_STARTS)
			}
			unplaced = append(unplaced, c)
		default:
			wanting, specs = append(wanting, c), append(specs, c.Spec)
		}
	}
	search.HomeOnly = l.keepsHome()
	for i, found := range search.Offers(now, specs) {
		switch {
		case found == nil && search.HomeOnly && len(wanting[i].offers) == 0 && specs[i].Image == "":
			l.waitAtHome(wanting[i])
		case found == nil:
			unplaced = append(unplaced, wanting[i])
		default:
			l.send(&offer{Offer: found, search: search, open: slices.Clone(wanting[i : i+len(found.Specs)])})
		}
	}
	l.backOff(unplaced)
}

func (l *lane) send(o *offer) {
	for _, c := range o.open {
		c.enter(offered)
		c.Attempts, c.offers = c.Attempts+1, append(c.offers, o)
	}
	o.Overdue = o.open[0].refusal != "" && l.load.overdue(o.open[0], l.world.Now())
	o.FarAway = l.workers.Usual()-l.window.queued > farAwayAfter
	// A worker is connected only to its own cell's witnesses.
	o.Direct = o.open[0].hurried && o.Cell() == l.home && l.world.Now().Sub(o.open[0].cameAt) < 2*retry.MinPatience
	l.newest, o.sentAt, o.Linger = o, l.world.Now(), l.workers.Patience()/2
	l.offers = append(l.offers, o)
	l.workers.Sent(o.sentAt)
	l.decisions.Sent(o.sentAt)
	l.openOffers++
	o.cancel = l.world.Offer(l.home, o.Offer, func(resp *nodev1.PlaceResponse, sent bool) { l.takeReply(o, resp, sent) })
	l.watch(o)
}

func (o *offer) cancelIfUnwanted() {
	if !slices.ContainsFunc(o.open, func(c *Create) bool { return c != nil }) {
		o.stopTimer()
		o.cancel()
	}
}

// hedge offers an offer's undecided creates to another worker, if its own worker is slow while others are quick. That is
// safe, since only one candidate can win a key. A worker that has responded once is waiting for the witnesses, as any
// other worker would, so it is given much longer, unless keys that were offered well after its own have been decided.
func (l *lane) hedge(o *offer) {
	now := l.world.Now()
	slow := l.workers.Overtaken(o.sentAt)
	if o.heard {
		age := now.Sub(o.sentAt)
		cutOff := l.decisions.QuickSince(o.sentAt.Add(cutOffAfter))
		slow = age > 4*l.decisions.Usual() && (cutOff && age > 2*cutOffAfter || age > retry.MaxPatience && l.decisions.Overtaken(o.sentAt))
		if cutOff && age > 4*l.decisions.Usual() {
			o.Distrust(now, false) // which adds no work, and so needs no token
		}
	}
	// One token pays for finding that a worker is silent. A burst may have sent it far more offers than there are tokens.
	isPaid := !o.heard && l.workers.QuickSince(o.sentAt) && o.KnownSilent()
	if !slow || !isPaid && !l.throttle.Allow(now) {
		o.stopTimer = l.world.After(max(retry.MinPatience, now.Sub(o.sentAt)/2), func() { l.hedge(o) })
		l.advance() // the offer's age may have opened the window
		return
	}
	o.hedged = true
	o.search.Avoid(o.Offer)
	o.Distrust(now, true)
	if !o.heard {
		o.Unanswered(now, now.Sub(o.sentAt))
	}
	l.offer(o.search, o.open)
}

func (l *lane) takeReply(o *offer, resp *nodev1.PlaceResponse, sent bool) {
	if o.over {
		return
	}
	now := l.world.Now()
	if len(resp.GetPlacements()) != len(o.open) {
		resp = nil
	} else if !o.heard {
		o.heard = true
		l.workers.Answered(o.sentAt, now)
		if !resp.Last {
			o.Acknowledged()
			l.slowestHop = max(l.slowestHop, now.Sub(o.sentAt)-o.Linger)
		}
	}
	o.over = resp == nil || resp.Last
	if o.over {
		o.stopTimer()
		o.Answered(now, resp)
		l.openOffers--
		if l.newest == o {
			l.newest = nil
		}
		for len(l.offers) > 0 && l.offers[0].over {
			l.offers[0], l.offers = nil, l.offers[1:]
		}
	}

	var again []*Create
	for i, c := range o.open {
		var placed *nodev1.Placement
		if resp != nil {
			placed = resp.Placements[i]
		}
		if c == nil || !o.over && placed.GetWinner() == nil && placed.GetRefusal() == "" {
			continue
		}
		o.open[i], c.offers = nil, slices.DeleteFunc(c.offers, func(other *offer) bool { return other == o })
		switch {
		case placed.GetWinner() != nil:
			o.placed++
			l.notePlaced(o.sentAt, now, placed.Fresh)
			c.Fresh = placed.Fresh
			c.found(placed.Winner)
			continue
		case placed.GetFetchingImage() != nil:
			c.fetching = placed.FetchingImage
			o.search.Fetching(o.Offer)
		case placed.GetRefusal() == sandbox.TooManySiblings:
			c.refusal = "no worker has room; the last refused because " + placed.Refusal
			o.search.Crowded(o.Offer)
		case placed.GetRefusal() != "":
			c.refusal, c.behind = "no worker has room; the last refused because "+placed.Refusal, max(c.behind, resp.Behind)
		default:
			c.unknown = c.unknown || sent
		}
		if !o.hedged || len(c.offers) == 0 {
			again = append(again, c)
		}
	}
	if !o.over {
		o.cancelIfUnwanted()
	} else if o.placed > 0 && resp != nil { // refusals say nothing about how long a key takes to decide
		l.window.measure(now, o.placed, now.Sub(o.sentAt), time.Duration(resp.QueuedUs)*time.Microsecond)
		if l.window.took > patience/2 {
			l.load.stalledAt = now
		}
	}
	l.tryAgain(o, resp, again)
	l.advance()
	for _, each := range l.lanes {
		each.shed(now)
	}
}

func (l *lane) notePlaced(sentAt, now time.Time, fresh bool) {
	l.load.place(now)
	if fresh {
		l.decidedAt, l.load.newKeyAt, l.slowestHop = now, now, 0
	} else {
		l.noteFound(now)
	}
	l.decisions.Answered(sentAt, now)
	l.throttle.Earn(now, 1)
}

// tryAgain offers elsewhere the creates that a worker did not accept. If the worker was merely full, the view was stale,
// and the retry costs no token.
func (l *lane) tryAgain(o *offer, resp *nodev1.PlaceResponse, creates []*Create) {
	if len(creates) == 0 {
		return
	}
	now := l.world.Now()
	o.search.Avoid(o.Offer)
	if resp == nil {
		o.Distrust(now, false)
	}
	switch behind := resp.GetBehind() >= nodev1.PlaceResponse_STARTS; {
	case resp != nil && !behind:
		l.offer(o.search, creates)
	case !(behind && o.LastResort) && l.throttle.Allow(now): // a last resort was chosen because every other worker is behind too
		l.offer(o.search, creates)
	default:
		for _, c := range creates {
			c.behind = max(c.behind, nodev1.PlaceResponse_STARTS)
			if o.LastResort && resp.GetBehind() == nodev1.PlaceResponse_STARTS && c.refusal != "" {
				l.lineFor(c).noteBusy(c.refusal)
			}
		}
		l.backOff(creates)
	}
}
