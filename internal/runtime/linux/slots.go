package linux

import (
	"errors"
	"sync/atomic"
)

// maxLeftoverFraction bounds the memory that a cgroup may still be charged with when it is used
// again. What is left is usually nothing but cached pages of the root, which make way when needed.
const maxLeftoverFraction = 16

// A slot is a uid and, unless this user cannot have any, cgroups.
type slot struct {
	uid     int
	cgroups *cgroups
	limits  limits // that the cgroups have; zero if they must be made anew
}

// A slotPool makes slots as they are first needed, and then goes round them in turn, which gives
// the kernel time to free what the last sandbox left.
type slotPool struct {
	seat    *seat
	cgroups *cgroups
	free    chan *slot
	made    atomic.Int64
}

func newSlotPool(slots int, c *cgroups, s *seat) *slotPool {
	return &slotPool{seat: s, cgroups: c, free: make(chan *slot, slots)}
}

func (p *slotPool) take(l limits) (*slot, error) {
	s, err := p.next()
	if err != nil {
		return nil, err
	}
	if err := s.prepare(l); err != nil {
		s.limits = limits{}
		p.give(s)
		return nil, err
	}
	return s, nil
}

func (p *slotPool) next() (*slot, error) {
	select {
	case s := <-p.free:
		return s, nil
	default:
	}
	number := int(p.made.Add(1)) - 1
	if number >= cap(p.free) {
		select {
		case s := <-p.free:
			return s, nil
		default:
			return nil, errors.New("every slot is in use")
		}
	}
	s := &slot{uid: p.seat.uid(number)}
	if p.cgroups != nil {
		s.cgroups = p.cgroups.child(number)
	}
	return s, nil
}

func (p *slotPool) give(s *slot) { p.free <- s }

func (s *slot) prepare(l limits) error {
	if s.cgroups == nil {
		return nil
	}
	if s.limits != (limits{}) {
		if used, err := s.cgroups.memoryUsedBytes(); err != nil || used > l.memoryBytes/maxLeftoverFraction {
			s.limits = limits{}
		}
	}
	if s.limits == (limits{}) {
		if err := s.cgroups.renew(); err != nil {
			return err
		}
	}
	if s.limits == l {
		return nil
	}
	s.limits = l
	return s.cgroups.limit(l)
}

// outOfMemoryKills counts from the sandbox's start, because a cgroup that has had one is replaced.
func (s *slot) outOfMemoryKills() int64 {
	if s.cgroups == nil {
		return 0
	}
	kills, _ := s.cgroups.outOfMemoryKills()
	return kills
}
