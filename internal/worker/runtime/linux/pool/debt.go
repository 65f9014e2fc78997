package pool

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
)

// A cgroup that has used more CPU than its quota owes the rest, and nothing in it runs until that is
// paid. Since Linux 6.18 a process is not stopped while it is in the kernel, so a sandbox can run up any
// debt as it dies. That must not pass to the slot's next sandbox.
//
// Writing the quota again clears a debt, but walks every cgroup of the host. So it is done only if the
// cgroup has been throttled, which the kernel counts when the period ends.

// debtShowsAfter is when the last period of a sandbox has surely been counted.
const debtShowsAfter = cgroup.CPUPeriod * 5 / 4

// SettleDebt is called when a sandbox has ended, and again when it is gone. The slot may be in use again by the second look.
func (b *Slot) SettleDebt(lifetime time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.Cgroups == nil || b.limits.QuotaMillis <= 0 { // it owes nothing, so the worker need not wake
		return
	}
	if lifetime > cgroup.CPUPeriod {
		b.forgiveDebtLocked()
	}
	if b.debtCheck == nil {
		b.debtCheck = time.AfterFunc(debtShowsAfter, b.ForgiveDebt)
	} else {
		b.debtCheck.Reset(debtShowsAfter)
	}
}

// ForgiveDebt clears what the cgroup owes, if it has been throttled since that was last done.
func (b *Slot) ForgiveDebt() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.forgiveDebtLocked()
}

func (b *Slot) forgiveDebtLocked() {
	if b.limits.QuotaMillis <= 0 {
		return
	}
	times, err := b.Cgroups.TimesThrottled()
	if err == nil && times != b.throttles && b.Cgroups.RewriteQuota() == nil {
		b.throttles = times
	}
}

// SettledThrottles is the cgroup's count of throttled periods when its debt was last cleared.
func (b *Slot) SettledThrottles() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.throttles
}
