package placement

import (
	"sync/atomic"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A share is how much of a worker's room one offer may take. Each offer costs eight messages however
// many sandboxes are in it, so more is cheaper, until other schedulers get to that room first. So
// the share creeps up while offers are accepted, and drops when they are refused.
type share struct {
	belowStart atomic.Int64 // in thousandths; a lost update is only a lost sample
}

const (
	minShare, startShare, maxShare = 125, 500, 750
	shareStep                      = 5
	// An offer that is wholly refused takes away this much of the share.
	shareDropPercent = 30
)

func (s *share) get() int64 { return startShare - s.belowStart.Load() }

func (s *share) of(room int64) int64 { return (room*s.get() + 500) / 1000 }

func (s *share) learn(placements []*nodev1.Placement) {
	var refused int64
	for _, placed := range placements {
		if placed.Refusal != "" {
			refused++
		}
	}
	next := s.get() + shareStep
	if refused > 0 {
		next = s.get() - s.get()*shareDropPercent*refused/int64(100*len(placements))
	}
	s.belowStart.Store(startShare - min(max(next, minShare), maxShare))
}
