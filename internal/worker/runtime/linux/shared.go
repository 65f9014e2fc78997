package linux

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
)

// A worker's sandboxes have outgrown their shared quota if it has stopped them in busyPeriods periods
// over the last sharedChecks checks. One such period can come of a burst of starts.
const (
	sharedCheckEvery = 500 * time.Millisecond
	sharedChecks     = 4
	busyPeriods      = 2
)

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

// begin also clears what an earlier worker left. If the kernel refuses, slots have their own quotas.
func (s *sharedQuota) begin(dock *cgroups, millis int64) error {
	if millis > 0 && dock.setQuota(millis) == nil {
		s.millis.Store(millis)
		return nil
	}
	return dock.setQuota(noQuota)
}

func (s *sharedQuota) apply(l limits) limits {
	if millis := s.millis.Load(); millis > 0 && l.cpuMillis >= millis {
		l.quotaMillis = noQuota
	}
	return l
}

// watch returns when ctx or the shared quota ends.
func (s *sharedQuota) watch(ctx context.Context, dock *cgroups) {
	var counts []int64 // oldest first
	for s.millis.Load() > 0 {
		times, _ := dock.timesThrottled()
		if len(counts) > 0 && times-counts[0] >= busyPeriods {
			s.end(dock)
		}
		counts = append(counts[max(0, len(counts)+1-sharedChecks):], times)
		if !ctxtime.Beat(ctx, sharedCheckEvery) {
			return
		}
	}
}

// end lifts the dock's quota first, since v1 allows no slot a higher one. Writing the slots' can take seconds, and
// sandboxes start meanwhile.
func (s *sharedQuota) end(dock *cgroups) {
	if s.lift(dock) != nil {
		return // the next check tries again
	}
	for b := range s.owed.Range {
		s.giveOwnQuota(b.(*slot))
	}
}

func (s *sharedQuota) lift(dock *cgroups) error {
	s.ending.Lock()
	defer s.ending.Unlock()
	if err := dock.setQuota(noQuota); err != nil {
		return err
	}
	s.millis.Store(0)
	return nil
}

// giveOwnQuota leaves a slot alone if its sandbox has ended, since the next may have another quota.
func (s *sharedQuota) giveOwnQuota(b *slot) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if millis, owed := s.owed.Load(b); owed {
		_ = b.cgroups.setQuota(millis.(int64)) // it fails only where an ancestor's is lower
	}
}
