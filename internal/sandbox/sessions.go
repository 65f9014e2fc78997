package sandbox

import (
	"crypto/rand"
	"sync"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// Sessions gives a caller its CallIDs. It uses as few sessions as it can, since a sandbox remembers each.
type Sessions struct {
	mu sync.Mutex
	// idle has the last call of each session that is not in use.
	idle []*apiv1.CallID
}

// Begin returns the ID for a new call.
func (s *Sessions) Begin() *apiv1.CallID {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.idle) == 0 {
		return &apiv1.CallID{Session: rand.Text(), Number: 1}
	}
	last := s.idle[len(s.idle)-1]
	s.idle = s.idle[:len(s.idle)-1]
	return &apiv1.CallID{Session: last.Session, Number: last.Number + 1}
}

// End is for a call that will not be sent again.
func (s *Sessions) End(call *apiv1.CallID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle = append(s.idle, call)
}
