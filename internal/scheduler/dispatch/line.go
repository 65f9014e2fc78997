package dispatch

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/retry"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// A line offers its creates again every turnEvery.
	turnEvery = retry.MinPatience / 2
	// A line with no tokens still gets a turn every freeTurnEvery, or its creates would never see their hosts recover.
	freeTurnEvery = patience / 4
	// Its quota shrinks by each create that a busy host refuses. It grows by this part in the next turn, by twice that part in
	// the turn after, and so on.
	quotaGrowth = 0.2
)

// A line holds those of a lane's creates that are backing off, and need the same of a worker.
//
// While every host that could take them is busy, new creates join the line too, and each turn offers only about as many as the
// hosts can take. So hosts at their limit spend little on refusals, and the creates that have waited longest get the next room.
type line struct {
	*lane
	need      sandbox.Need
	creates   []*Create
	offeredAt time.Time
	// busy is what the last busy host said, as a last resort. It is cleared by a turn that offers the whole line.
	busy          string
	quota, growth float64
	joined        bool // a new create has, since the last turn
}

// lineFor makes the line if there is none. It lasts until a turn finds it empty.
func (l *lane) lineFor(c *Create) *line {
	need := sandbox.NeedOf(c.Spec)
	if l.lines[need] == nil {
		l.lines[need] = &line{lane: l, need: need, offeredAt: l.world.Now(), quota: l.window.perS(l.world.Now()) * turnEvery.Seconds()}
		l.world.After(turnEvery, l.lines[need].takeTurn)
	}
	return l.lines[need]
}

// noteBusy takes a last resort's refusal of one create.
func (n *line) noteBusy(refusal string) { n.busy, n.quota, n.growth = refusal, max(0, n.quota-1), 0 }

// joinLines takes those of some new creates whose hosts are busy, and returns the rest.
func (l *lane) joinLines(creates []*Create) []*Create {
	if len(l.lines) == 0 {
		return creates
	}
	return slices.DeleteFunc(creates, func(c *Create) bool {
		n := l.lines[sandbox.NeedOf(c.Spec)]
		if n == nil || n.busy == "" || c.state == answered || c.Blocked != nil {
			return false
		}
		c.enter(backingOff)
		c.refusal, c.behind = n.busy, nodev1.PlaceResponse_STARTS
		n.creates, n.joined = append(n.creates, c), true
		return true
	})
}

// backOff handles creates for which there is no worker now. They wait if a worker may soon have room, and are refused
// otherwise.
func (l *lane) backOff(creates []*Create) {
	now := l.world.Now()
	var hopeless []*Create
	for _, c := range creates {
		if c.behind == nodev1.PlaceResponse_STARTS {
			l.load.held(c)
		}
		// A worker that is behind with decisions gets room back when a candidate loses its key. In a surge, other creates
		// will take that room first.
		soon := c.behind >= nodev1.PlaceResponse_STARTS || c.behind == nodev1.PlaceResponse_DECISIONS && !l.load.surging(now)
		if c.state == answered || !soon || len(c.offers) > 0 || l.load.sheds(c, now) {
			hopeless = append(hopeless, c)
		} else {
			c.enter(backingOff)
			n := l.lineFor(c)
			n.creates = append(n.creates, c)
		}
	}
	l.refuse(hopeless)
}

// takeTurn offers creates again. That takes one token, unless a new create has joined in place of being offered.
func (n *line) takeTurn() {
	if len(n.creates) == 0 {
		delete(n.lines, n.need)
		return
	}
	n.world.After(turnEvery, n.takeTurn)
	now, creates := n.world.Now(), n.creates
	slices.SortStableFunc(creates, func(a, b *Create) int { return a.cameAt.Compare(b.cameAt) })
	if n.load.flooded(now) {
		slices.Reverse(creates)
	}
	slices.SortStableFunc(creates, lightFirst)
	count := n.mayOffer(now)
	n.creates, n.joined = nil, false
	for i, c := range creates {
		c.waitedForHost = c.waitedForHost || c.behind == nodev1.PlaceResponse_STARTS
		if i < count || c.behind == nodev1.PlaceResponse_DECISIONS {
			c.behind = nodev1.PlaceResponse_NOTHING
		}
	}
	n.offer(n.view.Search(n.home), creates[:count])
	n.backOff(creates[count:])
	n.advance()
}

func lightFirst(a, b *Create) int {
	switch {
	case a.Light == b.Light:
		return 0
	case a.Light:
		return -1
	}
	return 1
}

// mayOffer returns how many creates this turn offers.
func (n *line) mayOffer(now time.Time) int {
	if n.quota < float64(len(n.creates)) {
		n.growth += quotaGrowth
		n.quota += n.growth*n.quota + 1
	}
	if !n.joined && now.Sub(n.offeredAt) < freeTurnEvery && !n.throttle.Allow(now) {
		return 0
	}
	n.offeredAt = now
	if n.busy != "" && int(n.quota) < len(n.creates) {
		return int(n.quota)
	}
	n.busy = ""
	return len(n.creates)
}
