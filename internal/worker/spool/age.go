package spool

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/wal"
)

// maxEndMarks covers over an hour. Beyond it, later results are taken for as old as the last mark.
const maxEndMarks = 4096

// An endMark says how far the log had got at some time.
type endMark struct {
	end wal.Pos
	at  time.Time
}

// Age returns how long the next result to be shipped has waited. It is as exact as its calls are frequent, down to a second.
func (s *Spool) Age() time.Duration {
	_, _, end := s.log.Bounds()
	now, shipped := s.env.Now(), wal.Pos(s.shipped.Load())
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ends = slices.DeleteFunc(s.ends, func(m endMark) bool { return m.end <= shipped })
	switch last := len(s.ends) - 1; {
	case end <= shipped:
		return 0
	case last < 0 || len(s.ends) < maxEndMarks && now.Sub(s.ends[last].at) >= time.Second:
		s.ends = append(s.ends, endMark{end, now})
	default:
		s.ends[last].end = end
	}
	return now.Sub(s.ends[0].at)
}
