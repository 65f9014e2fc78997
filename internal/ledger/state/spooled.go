package state

import (
	"slices"

	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A fence kills sandboxes, and leaves the worker's spool whole. So an incarnation's recorded results outlive its verdict
// for as long as its worker shows that it is shipping them: by joining again and saying so, or by their commits.

func (s *State) awaitResults(inc *incarnation) {
	if inc.hasOpenRecords() {
		s.head.AwaitedSpools = append(s.head.AwaitedSpools, inc.number())
	}
}

// hearShippers is for a commit that has been applied.
func (s *State) hearShippers(req *nodev1.CommitRequest) {
	for _, e := range req.Entries {
		if inc := s.shipper(e); inc != nil && inc.Suspect {
			inc.ShippedMs = s.steadyMs()
		}
	}
}

// giveUpSpools follows each entry.
func (s *State) giveUpSpools() {
	if len(s.head.AwaitedSpools) == 0 || s.lastLifeMayRun() { // a new life's workers have yet to join it
		return
	}
	hasNews := s.workersWithNews()
	s.head.AwaitedSpools = slices.DeleteFunc(s.head.AwaitedSpools, func(number uint32) bool {
		inc := s.incarnations[number]
		if inc == nil {
			return true
		}
		news, back := hasNews[inc.Worker.Name]
		if news || !back && inc.ShippedMs > 0 && s.age(inc.ShippedMs) < timing.LostAfter {
			return false
		}
		s.closeRecords(inc)
		return true
	})
}

// workersWithNews says, by the name of each live worker, whether it may have results or losses of its earlier incarnations.
func (s *State) workersWithNews() map[string]bool {
	hasNews := map[string]bool{}
	for _, inc := range s.live {
		hasNews[inc.Worker.Name] = inc.Last.Number == 0 || inc.Last.EarlierNews
	}
	return hasNews
}
