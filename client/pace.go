package client

import "time"

// A scheduler on a starved machine answers every probe, and so is never silent. It is told from the rest by how long its single
// creates take, and is then passed over for a while. See journal/slow-schedulers.md.

const (
	// A scheduler is slow once its creates take slowFactor times as long as the quicker ones of all schedulers, and slowMargin more.
	slowFactor, slowMargin = 3, 20 * time.Millisecond
	// passOverFor is how long it is left alone. A few creates then find out whether it has recovered.
	passOverFor = 5 * time.Second
)

// A quartile follows the time within which a quarter of all single creates are accepted, so slow schedulers do not raise it.
type quartile time.Duration

func (q *quartile) note(took time.Duration) {
	switch step := *q/64 + 1; {
	case *q == 0:
		*q = quartile(took)
	case took > time.Duration(*q):
		*q += step
	default:
		*q -= 3 * step
	}
}

// A pace is how long one scheduler's single creates have lately taken.
type pace struct {
	mean      time.Duration
	slowUntil time.Time
}

// note takes at least three late creates to find the scheduler slow, since one may only have met a slow worker.
func (p *pace) note(took time.Duration, all quartile, now time.Time) {
	limit := slowFactor*time.Duration(all) + slowMargin
	if p.mean += (min(took, 3*limit) - p.mean) / 8; p.mean > limit {
		p.mean, p.slowUntil = time.Duration(all), now.Add(passOverFor)
	}
}

func (s *scheduler) acceptedOne(sentAt time.Time) {
	p, now := s.pool, time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.quickCreates.note(now.Sub(sentAt))
	s.pace.note(now.Sub(sentAt), p.quickCreates, now)
}

// forCell returns the schedulers that all clients prefer for one home cell's single creates, and those that all turn to when these are
// slow or silent. Creates that meet there share their messages to workers and witnesses. With only one cell there is no preference.
func (c *Client) forCell(home, cells int) (preferred, standIns []*scheduler) {
	if cells < 2 || c.chosen {
		return nil, nil
	}
	n := len(c.schedulers)
	count := min(n, (schedulersInUse+cells-1)/cells)
	from := func(first int) []*scheduler {
		first = min(first%n, n-count)
		return c.schedulers[first : first+count]
	}
	// Neighbours in the list tend to share a machine. So the stand-ins are across from the preferred, and between two other cells'.
	return from(home * n / cells), from((2*(home+cells/2) + 1) * n / (2 * cells))
}
