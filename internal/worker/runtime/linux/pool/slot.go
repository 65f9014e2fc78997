package pool

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostlimits"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/rootfs"
)

// A cgroup that is used again may still be charged with this fraction of its limit. That is usually cached pages of the
// root, which make way when needed. Of what does not, it may have the smaller fraction, or stuckBytes if that is more.
const maxLeftoverFraction, maxStuckFraction, stuckBytes = 16, 256, 1 << 20

// A Slot is a uid and, unless this user cannot have any, cgroups.
type Slot struct {
	UID     int
	FirstID int64 // of its range of IDs for containers, or 0 until it has had one
	Cgroups *cgroup.Group
	used    bool
	Kept    *KeptInit // nil unless its last init has stayed
	baseRun string    // the run of its last container
	Tenant  *string   // whose sandboxes its cgroups have counted; nil if nobody's
	freedAt time.Time
	// Its last sandbox may have run out of memory, or left a debt. A fence has no time to look.
	Unchecked     bool
	refusedFork   atomic.Bool // its pids cgroup has counted one
	leftoverBytes int64       // of memory, when its sandbox began

	// The pool's mutex guards these two, since its sweep takes them even from a slot that is in use.
	views map[*rootfs.Root]View
	base  *Base // nil while a container has it

	// Only the slot's holder changes the limits, under mu, which keeps debtCheck away meanwhile.
	mu        sync.Mutex
	limits    cgroup.Limits // that the cgroups have; zero if they must be made anew
	PidsMax   int64         // as last set: a sandbox's processes, and those of helpers
	throttles int64         // the cgroup's count, when its debt was last cleared
	debtCheck *time.Timer
}

// inheritedLimits stands for the limits of cgroups that a killed worker left, which could be any.
var inheritedLimits = cgroup.Limits{QuotaMillis: -2}

func (b *Slot) prepare(l cgroup.Limits) error {
	if b.Cgroups == nil {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.limits != (cgroup.Limits{}) && !b.fitFor(l) {
		b.limits = cgroup.Limits{}
	}
	if b.limits == (cgroup.Limits{}) {
		b.throttles, b.leftoverBytes, b.PidsMax = 0, 0, 0
		b.refusedFork.Store(false)
		b.Cgroups.Memory().Close()
		if b.Kept != nil { // it has a thread in the old cgroups
			b.Kept.UsesLeft = 0
			b.Kept.HangUp()
		}
		if err := b.Cgroups.Renew(); err != nil {
			return err
		}
		b.Tenant = nil
	}
	if err := b.Cgroups.Memory().Watch(); err != nil {
		return err
	}
	unchecked := b.Unchecked || b.limits != l
	b.Unchecked = false
	if err := b.limit(l); err != nil {
		return err
	}
	if unchecked {
		b.forgiveDebtLocked()
	}
	return nil
}

// fitFor reports whether the cgroups can be used again.
func (b *Slot) fitFor(l cgroup.Limits) bool {
	if b.refusedFork.Load() {
		return false
	}
	if b.Unchecked {
		if kills, err := b.Cgroups.Memory().Kills(); kills > 0 || err != nil || b.Cgroups.RefusedForks() > 0 {
			return false
		}
	}
	used, err := b.Cgroups.Memory().UsedBytes()
	b.leftoverBytes = used
	if err != nil || used > l.MemoryBytes/maxLeftoverFraction {
		return false
	}
	allowed := max(l.MemoryBytes/maxStuckFraction, stuckBytes)
	return used <= allowed || b.Cgroups.Memory().StuckBytes() <= allowed
}

func (b *Slot) limit(l cgroup.Limits) error {
	if b.limits == l {
		return nil
	}
	b.limits = cgroup.Limits{}
	if err := b.Cgroups.Limit(l); err != nil {
		return err
	}
	b.limits = l
	return nil
}

// SetWeight is for a sandbox whose request has changed.
func (b *Slot) SetWeight(millis int64) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	err := b.Cgroups.SetWeight(millis)
	if err == nil && b.limits != (cgroup.Limits{}) {
		b.limits.WeightMillis = millis
	}
	return err
}

// SetPidsMax takes the sandbox's own limit and its helpers' processes together.
func (b *Slot) SetPidsMax(processes int64) error {
	if b.Cgroups.PidsDir() == "" || processes == b.PidsMax {
		return nil
	}
	err := b.Cgroups.SetPidsMax(processes)
	if err == nil {
		b.PidsMax = processes
	}
	return err
}

// AwaitVacant is for a sandbox whose init has died, which kills the rest.
func (b *Slot) AwaitVacant() {
	if b.Cgroups != nil && cgroup.CheckVacant(b.Cgroups.MemoryDir()) != nil {
		b.Unthrottle()
		_ = kernel.RetryWhile(unix.EBUSY, func() error { return cgroup.CheckVacant(b.Cgroups.MemoryDir()) }) // none can run again
	}
}

// LacksCgroup reports whether something has removed one of its cgroups.
func (b *Slot) LacksCgroup() bool { return b.Cgroups.IsIncomplete() }

// Spoil has the cgroups made anew before they are used again.
func (b *Slot) Spoil() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.limits = cgroup.Limits{}
}

// Unthrottle is for processes that a fence or the host has killed: before Linux 6.18 they must wait for their
// quota even to die. Changing a quota walks every cgroup of the host under one lock, so it is not
// done for those that are slow only because the host is busy.
func (b *Slot) Unthrottle() {
	if b.Cgroups == nil || b.limits == (cgroup.Limits{}) {
		return
	}
	if times, err := b.Cgroups.TimesThrottled(); times > 0 || err != nil {
		b.Spoil()
		_ = b.Cgroups.SetQuota(cgroup.NoQuota) // they die in the end either way
	}
}

func (b *Slot) hasServedOtherThan(tenant string) bool { return b.Tenant != nil && *b.Tenant != tenant }

func (b *Slot) serve(tenant string) {
	if b.Cgroups == nil || b.Tenant != nil {
		return
	}
	b.Tenant = &tenant
	b.Cgroups.SetTenant(tenant)
}

// SetHeldBack cuts the CPU quota to the least, or puts it back.
func (b *Slot) SetHeldBack(held bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.limits == (cgroup.Limits{}) {
		return
	}
	b.limits.QuotaMillis = b.limits.CPUMillis
	if held {
		b.limits.QuotaMillis = sandbox.MinCPUMillis
	}
	if b.Cgroups.SetQuota(b.limits.QuotaMillis) != nil { // v1 refuses a quota above an ancestor's
		_ = b.Cgroups.SetQuota(cgroup.NoQuota)
	}
}

// ProcessRlimit is 0 for a slot whose cgroup does the limiting.
func (b *Slot) ProcessRlimit(processes int64) int64 {
	if b.Cgroups.PidsDir() != "" {
		return 0
	}
	return processes
}

// CheckForks fails if a limit above the sandbox's own has refused it a process. Under v1, and v2 before Linux 6.11, the kernel
// counts that against the sandbox like any other refusal. The enclosure's ForkRefusals hear of the rest.
func (b *Slot) CheckForks(processes int64) error {
	c := b.Cgroups
	if c.RefusedForks() == 0 {
		return nil
	}
	b.refusedFork.Store(true)
	if c.HostMayHaveRefused(processes) {
		return hostlimits.ErrHostRefusedFork
	}
	return nil
}

// RaiseMemoryLimit lasts until the slot's next sandbox.
func (b *Slot) RaiseMemoryLimit(byBytes int64) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.limits == (cgroup.Limits{}) { // its sandbox is being killed
		return nil
	}
	b.limits.MemoryBytes += byBytes // which has the next sandbox's limit written
	return b.Cgroups.Memory().SetLimit(b.limits.MemoryBytes)
}
