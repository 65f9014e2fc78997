package meter

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/tracing"
)

// A wait for a mutex of the kernel's that another sandbox has is a stall. The kernel often spins meanwhile, so
// such a stall can look like work, and is charged as CPU time. See journal/shared-locks.md.

// A lockWait measures one sandbox's waits. Its zero value finds none.
type lockWait struct {
	account *tracing.Account
	counted time.Duration
}

// stall counts from the last call. A wait shows only when it ends, so what is beyond most is left for the next call.
func (w *lockWait) stall(most time.Duration) time.Duration {
	stall := max(min(w.account.LockWaits()-w.counted, most), 0)
	w.counted += stall
	return stall
}
