package linux

import (
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// maxLeftoverFraction bounds the memory that a cgroup may still be charged with when it is used
// again. What is left is usually nothing but cached pages of the root, which make way when needed.
const maxLeftoverFraction = 16

// A slot is a uid and, unless this user cannot have any, cgroups.
type slot struct {
	uid     int
	cgroups *cgroups
	limits  limits // that the cgroups have; zero if they must be made anew
	// Its last sandbox may have run out of memory. A fence has no time to look.
	unchecked bool
}

// inheritedLimits stands for the limits of cgroups that a killed worker left, which could be any.
var inheritedLimits = limits{-1, -1}

// A slotPool makes slots as they are first needed, and then goes round them in turn, which gives
// the kernel time to free what the last sandbox left.
type slotPool struct {
	seat    *seat
	cgroups *cgroups
	free    chan *slot
	made    atomic.Int64 // may count past the last slot
	adding  sync.Mutex   // held while a spare is neither in use nor free
}

func newSlotPool(slots int, c *cgroups, s *seat) *slotPool {
	return &slotPool{seat: s, cgroups: c, free: make(chan *slot, slots)}
}

func (p *slotPool) take(l limits) (*slot, error) {
	s := p.takeFree()
	if s == nil {
		s = p.newSlot()
	}
	if s == nil {
		p.adding.Lock()
		s = p.takeFree()
		p.adding.Unlock()
	}
	if s == nil {
		return nil, errors.New("every slot is in use")
	}
	if err := s.prepare(l); err != nil {
		p.give(s)
		return nil, err
	}
	return s, nil
}

func (p *slotPool) give(s *slot) { p.free <- s }

// addSpare makes one more slot, and reports whether there was one to make.
func (p *slotPool) addSpare() bool {
	p.adding.Lock()
	defer p.adding.Unlock()
	s := p.newSlot()
	if s == nil {
		return false
	}
	if s.limits != inheritedLimits { // those more likely suit the next sandbox than the default does
		_ = s.prepare(limits{sandbox.DefaultCPUMillis, sandbox.DefaultMemoryMiB << 20}) // take tries again
	}
	p.give(s)
	return true
}

func (p *slotPool) takeFree() *slot {
	select {
	case s := <-p.free:
		return s
	default:
		return nil
	}
}

func (p *slotPool) newSlot() *slot {
	number := int(p.made.Add(1)) - 1
	if number >= cap(p.free) {
		return nil
	}
	s := &slot{uid: p.seat.uid(number)}
	if p.cgroups != nil {
		if s.cgroups = p.cgroups.child(number); s.cgroups.reusable() {
			s.limits = inheritedLimits
		}
	}
	return s
}

func (s *slot) prepare(l limits) error {
	if s.cgroups == nil {
		return nil
	}
	if s.unchecked && s.outOfMemoryKills() > 0 {
		s.spoil()
	}
	s.unchecked = false
	if s.limits != (limits{}) {
		if used, err := s.cgroups.memoryUsedBytes(); err != nil || used > l.memoryBytes/maxLeftoverFraction {
			s.spoil()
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
	s.limits = limits{}
	if err := s.cgroups.limit(l); err != nil {
		return err
	}
	s.limits = l
	return nil
}

// awaitVacant is for a sandbox whose init has died, which kills the rest.
func (s *slot) awaitVacant() {
	if s.cgroups != nil && checkVacant(s.cgroups.memoryDir()) != nil {
		s.unthrottle()
		_ = retryWhile(unix.EBUSY, func() error { return checkVacant(s.cgroups.memoryDir()) }) // none can run again
	}
}

// spoil has the cgroups made anew before they are used again.
func (s *slot) spoil() { s.limits = limits{} }

// unthrottle is for processes that have been killed: before Linux 6.18 they must wait for their
// quota even to die. Changing a quota walks every cgroup of the host under one lock, so it is not
// done for those that are slow only because the host is busy.
func (s *slot) unthrottle() {
	if s.cgroups == nil || s.limits == (limits{}) {
		return
	}
	if times, err := s.cgroups.timesThrottled(); times > 0 || err != nil {
		s.spoil()
		_ = s.cgroups.liftCPULimit() // they die in the end either way
	}
}

// outOfMemoryKills counts from the sandbox's start, because a cgroup that has had one is replaced.
func (s *slot) outOfMemoryKills() int64 {
	if s.cgroups == nil {
		return 0
	}
	kills, _ := s.cgroups.outOfMemoryKills()
	return kills
}
