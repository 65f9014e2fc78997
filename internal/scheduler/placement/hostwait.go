package placement

import (
	"math"
	"time"
)

// A host that is running short of CPU keeps offers waiting well before it has to refuse any. Its odds fall with that wait, so it
// gets little while other hosts have room, and as much as they do if all are equally slow.
const (
	// halvingWait is the wait that halves a host's odds. Twice as long leaves a fifth.
	halvingWait = 10 * time.Millisecond
	// leastOdds keeps some offers going to the slowest host, whose answers show when it has recovered.
	leastOdds = 0.02
	// A host's wait is a mean over about meanAnswers answers, and fades with waitMemory while there are none.
	meanAnswers, waitMemory = 2, 4 * time.Second
)

// A hostWait is how long a host's workers say that offers have lately waited there.
type hostWait struct {
	mean       time.Duration
	answeredAt time.Time
}

func (h *hostWait) note(now time.Time, wait time.Duration) {
	mean := h.at(now)
	h.mean, h.answeredAt = mean+(min(wait, distrustFor)-mean)/meanAnswers, now
}

func (h *hostWait) at(now time.Time) time.Duration {
	return time.Duration(float64(h.mean) * math.Exp(-float64(max(now.Sub(h.answeredAt), 0))/float64(waitMemory)))
}

func (h *hostWait) odds(now time.Time) float64 {
	if h.mean < halvingWait/8 { // nearly every host, nearly always
		return 1
	}
	ratio := float64(h.at(now)) / float64(halvingWait)
	return max(1/(1+ratio*ratio), leastOdds)
}
