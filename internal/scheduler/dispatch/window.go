package dispatch

import (
	"math"
	"time"
)

// A lane's window is the most creates that it may have with workers. The rest wait in its queue.
//
// Part of an offer's time is spent queued for a CPU, which the scheduler, the worker and the witness each measure. Only that part
// shrinks when fewer creates are out. So the window bounds how many creates are in those queues. It does not bound those that
// wait for a link, a disk or a stalled node.
const (
	// queueTarget is how long an offer may queue.
	queueTarget = 20 * time.Millisecond
	// However long they queue, a scheduler may have leastQueued creates in those queues, in all its lanes together. So CPUs that
	// other programs keep busy do not hold back a light load. In a flood it may have half as many.
	leastQueued = 128
	// meanOffers is about how many offers a busy lane's means are taken over. A quiet lane goes by the last.
	meanOffers = 8
)

// A window holds the measurements from which its size follows.
type window struct {
	took, queued time.Duration // the mean time to decide an offer, and the part of it that was spent in queues
	measuredAt   time.Time
	placed       rate // over span
}

// measure takes an offer that has placed some creates.
func (w *window) measure(now time.Time, placed int, took, queued time.Duration) {
	perS := w.perS(now)
	gain := max(1.0/meanOffers, 1-math.Exp(-float64(now.Sub(w.measuredAt))/float64(queueTarget)))
	w.took += time.Duration(gain * float64(took-w.took))
	w.queued += time.Duration(gain * float64(min(queued, took)-w.queued))
	w.measuredAt, w.placed.count = now, perS*w.span().Seconds()+float64(placed)
}

func (w *window) span() time.Duration { return 2 * max(w.took, queueTarget) }

func (w *window) perS(now time.Time) float64 {
	return w.placed.over(now, w.span()) / w.span().Seconds()
}

// size lets as many creates queue as are placed in queueTarget, so by Little's law each queues for about that long.
// unanswered is how long the lane has now waited for a decision. On slow links the first takes seconds, and none can wait for it.
func (w *window) size(now time.Time, leastQueued float64, unanswered time.Duration) int {
	if w.queued == 0 {
		return math.MaxInt
	}
	perS := w.perS(now)
	mayQueue := max(leastQueued, perS*queueTarget.Seconds())
	travelling := perS * (w.took - w.queued).Seconds()
	// While queues are short, the rate so far says little of what the fleet can take. The share of time that is queued does.
	byShare := mayQueue * float64(max(w.took, unanswered)) / float64(w.queued)
	return int(max(travelling+mayQueue, byShare))
}
