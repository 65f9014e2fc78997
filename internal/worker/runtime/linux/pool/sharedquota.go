package pool

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pulse"
)

// A worker's sandboxes have outgrown their shared quota if it has stopped them in busyPeriods periods
// within busyWithin. One such period can come of a burst of starts.
const busyPeriods, busyWithin = 2, 2 * time.Second

// A sharedQuota is one CPU quota on a dock, in place of one on each slot: on a host with 28,000, each
// takes milliseconds to write, one at a time. Nobody who asked for at least that much can then get more
// than it asked for. It ends for good when the sandboxes are seen to need more between them, and
// until then one can take the others' share.
// See journal/cold-slots.md.
type sharedQuota struct {
	millis atomic.Int64 // 0 if there is none
	owed   sync.Map     // the slots in use that have no quota, and the millis that each is owed
	ending sync.RWMutex // keeps slots from being taken while the dock's quota is lifted
}

// Begin also clears what an earlier worker left. If the kernel refuses, slots have their own quotas.
func (s *sharedQuota) Begin(dock *cgroup.Group, millis int64) error {
	if millis > 0 && dock.SetQuota(millis) == nil {
		s.millis.Store(millis)
		return nil
	}
	return dock.SetQuota(cgroup.NoQuota)
}

func (s *sharedQuota) apply(l cgroup.Limits) cgroup.Limits {
	if millis := s.millis.Load(); millis > 0 && l.CPUMillis >= millis {
		l.QuotaMillis = cgroup.NoQuota
	}
	return l
}

// Covers reports whether a slot that is in use has no quota of its own.
func (s *sharedQuota) Covers(b *Slot) bool {
	_, isOwed := s.owed.Load(b)
	return isOwed && s.millis.Load() > 0
}

// Watch returns when ctx or the shared quota ends.
func (s *sharedQuota) Watch(ctx context.Context, dock *cgroup.Group, ticks *pulse.Pulse) {
	type check struct {
		at        time.Time
		throttles int64
	}
	var checks []check // oldest first
	for s.millis.Load() > 0 {
		now := check{at: time.Now()}
		now.throttles, _ = dock.TimesThrottled()
		for len(checks) > 1 && now.at.Sub(checks[0].at) > busyWithin+pulse.Beat/2 {
			checks = checks[1:]
		}
		if len(checks) > 0 && now.throttles-checks[0].throttles >= busyPeriods {
			s.end(dock)
		}
		if checks = append(checks, now); !ticks.Await(ctx) {
			return
		}
	}
}

// end lifts the dock's quota first, since v1 allows no slot a higher one. Writing the slots' can take seconds, and
// sandboxes start meanwhile.
func (s *sharedQuota) end(dock *cgroup.Group) {
	if s.lift(dock) != nil {
		return // the next check tries again
	}
	for b := range s.owed.Range {
		s.giveOwnQuota(b.(*Slot))
	}
}

func (s *sharedQuota) lift(dock *cgroup.Group) error {
	s.ending.Lock()
	defer s.ending.Unlock()
	if err := dock.SetQuota(cgroup.NoQuota); err != nil {
		return err
	}
	s.millis.Store(0)
	return nil
}

// giveOwnQuota leaves a slot alone if its sandbox has ended, since the next may have another quota.
func (s *sharedQuota) giveOwnQuota(b *Slot) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if millis, owed := s.owed.Load(b); owed {
		_ = b.Cgroups.SetQuota(millis.(int64)) // it fails only where an ancestor's is lower
	}
}
