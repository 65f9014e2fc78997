package linux

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

// IsParked reports whether a worker has stopped looking at a sandbox.
func IsParked(p runtime.Process) bool { return p.(*process).stalls.Parking.IsParked() }

// MissNextWakeup keeps the kernel from reporting it, for a sandbox that is parked.
func MissNextWakeup(p runtime.Process) {
	hooksOf(p).MissNextWakeup()
}

// PretendItHasSlept is for a sandbox that is parked.
func PretendItHasSlept(p runtime.Process, d time.Duration) {
	hooksOf(p).AddSleep(d)
}
