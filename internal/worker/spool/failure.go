package spool

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"
)

// A disk is waited for until it has given nothing but errors for failedAfter, or has held one write for hungAfter.
// One that is only full or slow always is.
const failedAfter, hungAfter = time.Minute, 2 * time.Minute

// isShortage is true of errors that say nothing against the disk.
func isShortage(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return slices.Contains([]syscall.Errno{syscall.ENOSPC, syscall.EDQUOT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM}, errno)
}

// A failure is an unbroken run of errors.
type failure struct {
	first, last time.Time
	err         error
}

// note takes the outcome of a read or a write.
func (s *Spool) note(f *failure, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch now := s.env.Now(); {
	case err == nil || isShortage(err):
		*f = failure{}
	case f.err == nil:
		*f = failure{now, now, err}
	default:
		f.last = now
	}
}

func (f failure) ifLasting() error {
	if f.last.Sub(f.first) < failedAfter {
		return nil
	}
	return f.err
}

// Failed returns an error once results can no longer be expected to reach the disk, or to be read back from it.
// It is to be called every second.
func (s *Spool) Failed() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.writeSeenAt.IsZero() {
		now := s.env.Now()
		s.writeHeld += min(now.Sub(s.writeSeenAt), stalledAfter) // so that a pause of the worker does not count
		s.writeSeenAt = now
	}
	if _, durable, _ := s.log.Bounds(); durable != s.durableSeen { // a backlog is written in many pieces
		s.durableSeen, s.writeHeld = durable, 0
	}
	if s.writeHeld >= hungAfter {
		return fmt.Errorf("a write has not returned in %v", hungAfter)
	}
	return cmp.Or(s.writes.ifLasting(), s.reads.ifLasting())
}
