package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

// A scheduler that has hung looks just like a command that prints nothing. So one that has commands is probed whenever it has
// answered nothing for quietFor. That is one probe for all of them, and needs no token.
const quietFor = 250 * time.Millisecond

type following struct {
	// hasOutput says that some has come since the last check. A probe may be slow only because that fills the link.
	hasOutput atomic.Bool

	// The pool's mu guards these.
	commands  int
	isWatched bool
}

// follow calls leave if the scheduler falls silent while another answers, until it is stopped.
func (s *scheduler) follow(leave func()) (stop func()) {
	p := s.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if s.answering.Err() != nil { // it was chosen for want of a better one
		return func() {}
	}
	s.following.commands++
	if !s.following.isWatched {
		s.following.isWatched = true
		go s.watchFollowed()
	}
	stopLeaving := context.AfterFunc(s.answering, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if len(s.othersAnswering()) > 0 {
			leave()
		}
	})
	return func() {
		stopLeaving()
		p.mu.Lock()
		defer p.mu.Unlock()
		s.following.commands--
	}
}

func (s *scheduler) watchFollowed() {
	for ctxtime.Sleep(s.pool.open, quietFor/2) && s.checkFollowed() {
	}
}

// checkFollowed reports whether any command is still being followed.
func (s *scheduler) checkFollowed() bool {
	p := s.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	s.following.isWatched = s.following.commands > 0
	if s.following.hasOutput.Swap(false) {
		s.heardAt = time.Now()
	}
	switch {
	case !s.following.isWatched || time.Since(s.heardAt) < quietFor || len(s.othersAnswering()) == 0:
	case s.probedAt.IsZero():
		s.probe()
	case time.Since(s.probedAt) >= max(quietFor, p.patience()) && p.latency.Overtaken(s.probedAt):
		s.silence()
	}
	return s.following.isWatched
}
