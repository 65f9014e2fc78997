package client

import (
	"math/rand/v2"
	"slices"
	"time"
)

// A client that is in use asks now and then which schedulers the cluster has, and uses those beside the ones that it was given.

const (
	// A client that lives for less than learnFirstAfter never asks.
	learnFirstAfter, learnEvery = time.Second, 5 * time.Second
	// learnSeldom applies once a scheduler has named none.
	learnSeldom = 10 * time.Minute
	maxLearned  = 64
)

// learnIfDue is called with mu held, when the scheduler has just answered.
func (s *scheduler) learnIfDue() {
	if p := s.pool; s.heardAt.After(p.learnAt) {
		p.learnAt = s.heardAt.Add(learnEvery)
		go func() { _, _ = s.ping(p.open, DefaultAttemptTimeout) }() // or else it asks again when that is due
	}
}

// learnSchedulers takes the cluster's list. It forgets one that is not listed only once it is silent too, so no call is cut short.
func (p *pool) learnSchedulers(addresses []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(addresses) == 0 && len(p.learned) == 0 {
		p.learnAt = time.Now().Add(learnSeldom)
	}
	p.learned = slices.DeleteFunc(p.learned, func(s *scheduler) bool {
		gone := s.answering.Err() != nil && !slices.Contains(addresses, s.address)
		if gone {
			s.hangUp()
		}
		return gone
	})
	for _, i := range rand.Perm(len(addresses)) {
		known := func(s *scheduler) bool { return s.address == addresses[i] }
		if p.open.Err() == nil && len(p.learned) < maxLearned && !slices.ContainsFunc(p.schedulers, known) && !slices.ContainsFunc(p.learned, known) {
			p.learned = append(p.learned, p.dial(addresses[i], addresses[i]))
		}
	}
}

// inUse returns those that the client spreads its calls over. It is called with mu held.
func (c *Client) inUse() []*scheduler {
	more := min(len(c.learned), schedulersInUse-len(c.preferred))
	if c.chosen || more <= 0 {
		return c.preferred
	}
	return slices.Concat(c.preferred, c.learned[:more])
}
