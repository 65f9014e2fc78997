package runtime

import "time"

// Raisable is a Process of a runtime in which sandboxes compete for CPUs.
type Raisable interface {
	// SetCPURequest changes its weight on a busy host. It does nothing to a sandbox that has ended.
	SetCPURequest(millis int64) error
	// BusyTime is the CPU time that it has used, and the time for which it has been stalled.
	BusyTime() time.Duration
}
