package collector

import (
	"sync"
	"time"
)

const (
	// A segment of up to minSegmentBytes is never taken to have failed for its size.
	minSegmentBytes = 64 << 10
	// noLimitBytes is more than the packer ever takes.
	noLimitBytes = 64 << 20
	// Each segment that is stored raises the limit by one part in limitGrowth.
	limitGrowth = 8
	// maxPutTimeout is within the time that the ledger gives a segment to be committed.
	maxPutTimeout = 8 * time.Minute
)

// sizes learns how large a segment the store and the ledger take. A proxy can have a limit, and a slow store can hide its progress.
type sizes struct {
	mu    sync.Mutex
	limit int
	// lonePatience is for a large result that has a segment to itself, and so cannot be made smaller.
	lonePatience time.Duration
}

func newSizes() *sizes { return &sizes{limit: noLimitBytes, lonePatience: putTimeout} }

func (s *sizes) get() (limit int, lonePatience time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.limit, s.lonePatience
}

// failed notes a segment that may have been too large.
func (s *sizes) failed(bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if bytes > minSegmentBytes {
		s.limit = min(s.limit, bytes/2)
	}
}

func (s *sizes) stored() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.limit = min(s.limit+s.limit/limitGrowth, noLimitBytes)
}

// loneTook notes how long a large result's write took, or stood still before it was given up.
func (s *sizes) loneTook(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lonePatience = min(max(2*took, putTimeout), maxPutTimeout)
}
