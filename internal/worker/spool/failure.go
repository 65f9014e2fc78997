package spool

import (
	"cmp"
	"errors"
	"syscall"
	"time"
)

// failedAfter is how long a disk may give nothing but errors, and still be waited for. One that is only full or slow always is.
const failedAfter = time.Minute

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
	case !errors.Is(err, syscall.EIO) && !errors.Is(err, syscall.EROFS):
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
func (s *Spool) Failed() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return cmp.Or(s.writes.ifLasting(), s.reads.ifLasting())
}
