package dispatch

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/async/retry"
	"github.com/swarmbox/swarmbox/internal/scheduler/placement"
)

// Machines stop for tens of milliseconds at random, which is over before a worker or a relay counts as slow. A lane that is busy with
// single creates can do better, since its offers are shared and it has many to compare. It hurries them: the worker asks the
// witnesses itself, and an offer is hedged once it is a little late and has been overtaken. See journal/tail-of-accept.md.
const (
	// leastGathered is how many single creates must leave a lane together.
	leastGathered = 4
	// A hurried offer is late after this long, and half as long again as is usual. It is then looked at this often.
	hurryEvery = 10 * time.Millisecond
)

// hurry marks creates that are leaving the queue together. It leaves them alone in an overload or on slow links, where extra
// messages do harm. It also needs the ledger, which settles the keys whose votes a hedge splits.
func (l *lane) hurry(now time.Time, creates []*Create) {
	if len(creates) < leastGathered || len(l.queue) > 0 || l.load.surging(now) || l.workers.Usual() > retry.MinPatience ||
		now.Sub(l.view.LastHeard(l.home).At) > placement.SilentAfter/2 {
		return
	}
	for _, c := range creates {
		c.hurried = c.cameAlone
	}
}

// watch sets an offer's first timer.
func (l *lane) watch(o *offer) {
	if late := hurryEvery + l.workers.Usual()*3/2; o.Direct {
		o.stopTimer = l.world.After(late, func() { l.hedgeEarly(o) })
	} else {
		o.stopTimer = l.world.After(l.workers.Patience(), func() { l.hedge(o) })
	}
}

// hedgeEarly takes a token for each create, so at most a tenth are offered twice. It is mostly chance that brings an offer here,
// so the host's odds fall, but it is not distrusted.
func (l *lane) hedgeEarly(o *offer) {
	now := l.world.Now()
	switch age := now.Sub(o.sentAt); {
	case age >= l.workers.Patience():
		l.hedge(o)
	case !o.heard && l.decisions.QuickSince(o.sentAt) && l.throttle.AllowSpares(now, len(o.open)):
		o.hedged = true
		o.search.Avoid(o.Offer)
		o.Unanswered(now, age)
		l.offer(o.search, o.open)
	default:
		o.stopTimer = l.world.After(min(hurryEvery, l.workers.Patience()-age), func() { l.hedgeEarly(o) })
	}
}
