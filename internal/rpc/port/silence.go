package port

import (
	"container/list"
	"net"
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
)

// In a flood from many addresses, none stands out. But a caller speaks as soon as it has connected, and then once in each round trip,
// so a stranger that is silent for longer shows a flood. For a while after that, a full port keeps the kernel's queue empty, or it would
// drop everybody's connections alike. Addresses that have ever been admitted are spared.

// leastSilence is how long a stranger has to send its first message, even in a flood.
const leastSilence = 20 * time.Millisecond

// silences are guarded by the mu of their sources.
type silences struct {
	reads      list.List // of silence, oldest first
	floodUntil time.Time
}

type silence struct {
	conn  *Conn
	began time.Time
}

// beginSilence counts a stranger as silent until end is called, unless its address is a known caller's.
func (s *sources) beginSilence(c *Conn) (end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.spares(c.source) {
		return func() {}
	}
	reads, began := &s.unanswered.reads, c.came
	if at := c.answeredAt.Load(); at != nil {
		reads, began = &s.answered.reads, *at
	}
	entry := reads.PushBack(silence{c, began})
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		reads.Remove(entry)
	}
}

// spares is called with mu held, as are the methods below.
func (s *sources) spares(address string) bool { return address == "" || s.admitted[address] }

// takeSilent returns the one that has been silent longest, if that is more than allowed.
func (s *sources) takeSilent(among *silences, allowed time.Duration) net.Conn {
	for among.reads.Len() > 0 {
		entry := among.reads.Front()
		first := entry.Value.(silence)
		isSpared := s.spares(first.conn.source) || first.conn.known.Load()
		if !isSpared && time.Since(first.began) < allowed {
			break
		}
		if among.reads.Remove(entry); !isSpared {
			return first.conn
		}
	}
	return nil
}

func (s *sources) silentToClose(newcomer net.Conn, floodAfter time.Duration) net.Conn {
	if floodAfter == 0 {
		return nil
	}
	now, allowed := time.Now(), floodAfter
	if now.Before(s.unanswered.floodUntil) {
		allowed = leastSilence
	}
	if c := s.takeSilent(&s.unanswered, allowed); c != nil {
		s.unanswered.floodUntil = now.Add(floodAfter)
		return c
	}
	if s.unanswered.reads.Len() > s.answered.reads.Len() { // those will soon make way
		return nil
	}
	if c := s.takeSilent(&s.answered, timing.SlowRoundTrip); c != nil {
		s.answered.floodUntil = now.Add(timing.SlowRoundTrip)
		return c
	}
	switch {
	case !now.Before(s.answered.floodUntil):
		return nil
	case s.spares(sourceOf(newcomer)):
		return s.takeSilent(&s.answered, 0)
	}
	return newcomer // hellos can come faster than they could be answered
}
