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

// A berth is a uid and, unless this user cannot have any, cgroups.
type berth struct {
	uid     int
	cgroups *cgroups
	limits  limits // that the cgroups have; zero if they must be made anew
	// Its last sandbox may have run out of memory. A fence has no time to look.
	unchecked bool
}

// inheritedLimits stands for the limits of cgroups that a killed worker left, which could be any.
var inheritedLimits = limits{-1, -1}

// A berthPool makes berths as they are first needed, and then goes round them in turn, which gives
// the kernel time to free what the last sandbox left.
type berthPool struct {
	dock    *dock
	cgroups *cgroups
	free    chan *berth
	made    atomic.Int64 // may count past the last berth
	adding  sync.Mutex   // held while a spare is neither in use nor free
}

func newBerthPool(berths int, c *cgroups, s *dock) *berthPool {
	return &berthPool{dock: s, cgroups: c, free: make(chan *berth, berths)}
}

func (p *berthPool) take(l limits) (*berth, error) {
	s := p.takeFree()
	if s == nil {
		s = p.newBerth()
	}
	if s == nil {
		p.adding.Lock()
		s = p.takeFree()
		p.adding.Unlock()
	}
	if s == nil {
		return nil, errors.New("every berth is in use")
	}
	if err := s.prepare(l); err != nil {
		p.give(s)
		return nil, err
	}
	return s, nil
}

func (p *berthPool) give(s *berth) { p.free <- s }

// addSpare makes one more berth, and reports whether there was one to make.
func (p *berthPool) addSpare() bool {
	p.adding.Lock()
	defer p.adding.Unlock()
	s := p.newBerth()
	if s == nil {
		return false
	}
	if s.limits != inheritedLimits { // those more likely suit the next sandbox than the default does
		_ = s.prepare(limits{sandbox.DefaultCPUMillis, sandbox.DefaultMemoryMiB << 20}) // take tries again
	}
	p.give(s)
	return true
}

func (p *berthPool) takeFree() *berth {
	select {
	case s := <-p.free:
		return s
	default:
		return nil
	}
}

func (p *berthPool) newBerth() *berth {
	number := int(p.made.Add(1)) - 1
	if number >= cap(p.free) {
		return nil
	}
	s := &berth{uid: p.dock.uid(number)}
	if p.cgroups != nil {
		if s.cgroups = p.cgroups.child(number); s.cgroups.reusable() {
			s.limits = inheritedLimits
		}
	}
	return s
}

func (s *berth) prepare(l limits) error {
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
func (s *berth) awaitVacant() {
	if s.cgroups != nil && checkVacant(s.cgroups.memoryDir()) != nil {
		s.unthrottle()
		_ = retryWhile(unix.EBUSY, func() error { return checkVacant(s.cgroups.memoryDir()) }) // none can run again
	}
}

// spoil has the cgroups made anew before they are used again.
func (s *berth) spoil() { s.limits = limits{} }

// unthrottle is for processes that have been killed: before Linux 6.18 they must wait for their
// quota even to die. Changing a quota walks every cgroup of the host under one lock, so it is not
// done for those that are slow only because the host is busy.
func (s *berth) unthrottle() {
	if s.cgroups == nil || s.limits == (limits{}) {
		return
	}
	if times, err := s.cgroups.timesThrottled(); times > 0 || err != nil {
		s.spoil()
		_ = s.cgroups.liftCPULimit() // they die in the end either way
	}
}

// outOfMemoryKills counts from the sandbox's start, because a cgroup that has had one is replaced.
func (s *berth) outOfMemoryKills() int64 {
	if s.cgroups == nil {
		return 0
	}
	kills, _ := s.cgroups.outOfMemoryKills()
	return kills
}
