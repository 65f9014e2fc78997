package client

import "time"

// A scheduler's machine can stop for a tenth of a second, which is over before it is found silent or slow. So one that has an
// overdue single create, and says nothing, is pinged. If that is late too, it has stalled: its cell's creates go to the stand-in as
// well, until it answers. A scheduler that waits for its workers or witnesses answers the ping, so they get no second candidate.
// See journal/tail-of-accept.md.

const (
	// A create is overdue after twice the time of the quick ones, and a ping after half of that time, but never sooner than these.
	leastOverdue, leastPingPatience = 40 * time.Millisecond, 10 * time.Millisecond
	// pingFor leaves a longer stall to the probe.
	pingFor = time.Second
)

// A stall is guarded by the pool's lock.
type stall struct {
	pinging bool
	// begun is closed for as long as the scheduler is stalled, and is replaced after that.
	begun chan struct{}
}

func (s *stall) lasts() bool {
	select {
	case <-s.begun:
		return true
	default:
		return false
	}
}

// watchForStall is for a single create that is being sent, and that has a stand-in.
func (s *scheduler) watchForStall() (begun <-chan struct{}, stop func() bool) {
	p := s.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.stall.lasts() || p.quickCreates == 0 { // there was no better one, or there is nothing to compare with
		return nil, func() bool { return false }
	}
	overdue := max(leastOverdue, 2*time.Duration(p.quickCreates))
	return s.stall.begun, time.AfterFunc(overdue, func() { s.checkForStall(overdue) }).Stop
}

func (s *scheduler) checkForStall(overdue time.Duration) {
	p := s.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := time.Now(); s.stall.pinging || now.Sub(s.heardAt) < overdue/2 || !p.throttle.AllowSpare(now) {
		return
	}
	s.stall.pinging = true
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		_, _ = s.ping(p.open, pingFor) // an error is the probe's business
	}()
	go s.stallUntil(answered, max(p.silentAfter, leastPingPatience, overdue/4))
}

func (s *scheduler) stallUntil(answered <-chan struct{}, patience time.Duration) {
	select {
	case <-answered:
	case <-time.After(patience):
		s.pool.mu.Lock()
		close(s.stall.begun)
		s.pool.mu.Unlock()
		<-answered
	}
	s.pool.mu.Lock()
	defer s.pool.mu.Unlock()
	if s.stall.pinging = false; s.stall.lasts() {
		s.stall.begun = make(chan struct{})
	}
}
