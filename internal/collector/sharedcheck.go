package collector

import (
	"context"
	"sync"
	"time"
)

// checkAtMostEvery bounds a collector's reads of one object, which a store cannot spread over its servers.
const checkAtMostEvery = 10 * time.Millisecond

// A sharedCheck lets the calls that come together share one look at the store. A call only ever joins a look that has yet
// to begin, so that proves as much as one of its own. No look waits for an earlier one, which may hang.
type sharedCheck struct {
	ctx  context.Context
	look func(context.Context) error

	mu      sync.Mutex
	next    *sharedLook
	beganAt time.Time // of the last
}

type sharedLook struct {
	ctx     context.Context // ends once nobody waits for it
	cancel  func()
	waiting int // guarded by the check's mu
	ended   chan struct{}
	err     error
}

func (s *sharedCheck) check(ctx context.Context) error {
	l := s.join()
	defer s.leave(l)
	select {
	case <-l.ended:
		return l.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *sharedCheck) join() *sharedLook {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.next == nil {
		l := &sharedLook{ended: make(chan struct{})}
		l.ctx, l.cancel = context.WithCancel(s.ctx)
		s.next = l
		time.AfterFunc(checkAtMostEvery-time.Since(s.beganAt), func() { s.begin(l) })
	}
	s.next.waiting++
	return s.next
}

func (s *sharedCheck) begin(l *sharedLook) {
	s.mu.Lock()
	s.next, s.beganAt = nil, time.Now()
	isWanted := l.waiting > 0
	s.mu.Unlock()
	defer l.cancel()
	if isWanted {
		l.err = s.look(l.ctx)
		close(l.ended)
	}
}

func (s *sharedCheck) leave(l *sharedLook) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if l.waiting--; l.waiting == 0 && s.next != l {
		l.cancel()
	}
}
