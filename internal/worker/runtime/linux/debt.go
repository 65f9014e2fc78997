package linux

import "time"

// A cgroup that has used more CPU than its quota owes the rest, and nothing in it runs until that is
// paid. Since Linux 6.18 a process is not stopped while it is in the kernel, so a sandbox can run up any
// debt as it dies. That must not pass to the slot's next sandbox.
//
// Writing the quota again clears a debt, but walks every cgroup of the host. So it is done only if the
// cgroup has been throttled, which the kernel counts when the period ends.

const cpuPeriod = cpuPeriodUs * time.Microsecond

// debtShowsAfter is when the last period of a sandbox has surely been counted.
const debtShowsAfter = cpuPeriod * 5 / 4

// settleDebt is called when a sandbox has ended, and again when it is gone. The slot may be in use again by the second look.
func (b *slot) settleDebt(lifetime time.Duration) {
	if b.cgroups == nil {
		return
	}
	if lifetime > cpuPeriod {
		b.forgiveDebt()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.debtCheck == nil {
		b.debtCheck = time.AfterFunc(debtShowsAfter, b.forgiveDebt)
	} else {
		b.debtCheck.Reset(debtShowsAfter)
	}
}

func (b *slot) forgiveDebt() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.forgiveDebtLocked()
}

func (b *slot) forgiveDebtLocked() {
	if b.limits.quotaMillis <= 0 {
		return
	}
	times, err := b.cgroups.timesThrottled()
	if err == nil && times != b.throttles && b.cgroups.rewriteQuota() == nil {
		b.throttles = times
	}
}
