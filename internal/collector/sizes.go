package collector

import "sync"

const (
	// A segment of up to minSegmentBytes is never taken to have failed for its size.
	minSegmentBytes = 64 << 10
	// noLimitBytes is more than the packer ever takes.
	noLimitBytes = 64 << 20
	// Each segment that is stored raises the limit by one part in limitGrowth.
	limitGrowth = 8
)

// sizes learns how large a segment the store and the ledger take. A proxy can have a limit, and a slow store can hide its progress.
type sizes struct {
	mu    sync.Mutex
	limit int
}

func newSizes() *sizes { return &sizes{limit: noLimitBytes} }

func (s *sizes) get() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.limit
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
