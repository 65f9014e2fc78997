package linux

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A cgroup that is used again may still be charged with this fraction of its limit. That is usually cached pages of the
// root, which make way when needed. Of what does not, it may have the smaller fraction, or stuckBytes if that is more.
const maxLeftoverFraction, maxStuckFraction, stuckBytes = 16, 256, 1 << 20

// A slot is a uid and, unless this user cannot have any, cgroups.
type slot struct {
	uid     int
	firstID int64 // of its range of IDs for containers, or 0 until it has had one
	cgroups *cgroups
	used    bool
	kept    *keptInit // nil unless its last init has stayed
	baseRun string    // the run of its last container
	tenant  *string   // whose sandboxes its cgroups have counted; nil if nobody's
	freedAt time.Time
	alarms  memoryAlarms
	peak    *os.File // under v2, which has no alarms: see resetPeak
	// Its last sandbox may have run out of memory, or left a debt. A fence has no time to look.
	unchecked     bool
	refusedFork   atomic.Bool // its pids cgroup has counted one
	leftoverBytes int64       // of memory, when its sandbox began

	// Only the slot's holder changes the limits, under mu, which keeps debtCheck away meanwhile.
	mu        sync.Mutex
	limits    limits // that the cgroups have; zero if they must be made anew
	pidsMax   int64  // limits.processes, and those of helpers
	throttles int64  // the cgroup's count, when its debt was last cleared
	debtCheck *time.Timer
}

// inheritedLimits stands for the limits of cgroups that a killed worker left, which could be any.
var inheritedLimits = limits{quotaMillis: -2}

func (b *slot) prepare(l limits) error {
	if b.cgroups == nil {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.limits != (limits{}) && !b.fitFor(l) {
		b.limits = limits{}
	}
	if b.limits == (limits{}) {
		b.throttles, b.leftoverBytes = 0, 0
		b.refusedFork.Store(false)
		b.closeFiles()
		if b.kept != nil { // it has a thread in the old cgroups
			b.kept.usesLeft = 0
			b.kept.hangUp()
		}
		if err := b.cgroups.renew(); err != nil {
			return err
		}
		b.tenant = nil
	}
	if err := b.alarms.watch(b.cgroups); err != nil {
		return err
	}
	unchecked := b.unchecked || b.limits != l
	b.unchecked = false
	if err := b.limit(l); err != nil {
		return err
	}
	if unchecked {
		b.forgiveDebtLocked()
	}
	return nil
}

// fitFor reports whether the cgroups can be used again.
func (b *slot) fitFor(l limits) bool {
	if b.refusedFork.Load() {
		return false
	}
	if b.unchecked {
		if kills, err := b.cgroups.outOfMemoryKills(); kills > 0 || err != nil || b.cgroups.refusedForks() > 0 {
			return false
		}
	}
	used, err := b.cgroups.memoryUsedBytes()
	b.leftoverBytes = used
	if err != nil || used > l.memoryBytes/maxLeftoverFraction {
		return false
	}
	allowed := max(l.memoryBytes/maxStuckFraction, stuckBytes)
	return used <= allowed || b.cgroups.stuckBytes() <= allowed
}

// stuckBytes is what the kernel may be unable to reclaim from a cgroup. Under v1 that is taken to be all of the kernel's own.
func (c *cgroups) stuckBytes() int64 {
	if c.v2 {
		return c.sumMemoryStat(map[string]int64{"anon": 1, "shmem": 1, "sock": 1, "unevictable": 1, "kernel": 1, "slab_reclaimable": -1})
	}
	kernel, _ := readNumber(c.memoryDir()+"/memory.kmem.usage_in_bytes", "") // absent if that is not counted
	return kernel + c.sumMemoryStat(map[string]int64{"rss": 1, "shmem": 1, "unevictable": 1})
}

func (b *slot) limit(l limits) error {
	if b.limits == l {
		return nil
	}
	b.limits = limits{}
	if err := b.cgroups.limit(l); err != nil {
		return err
	}
	b.limits, b.pidsMax = l, l.processes
	return nil
}

func (b *slot) setPidsMax(processes int64) error {
	dir := b.cgroups.pidsDir()
	if dir == "" || processes == b.pidsMax {
		return nil
	}
	err := writeValue(dir+"/pids.max", processes)
	if err == nil {
		b.pidsMax = processes
	}
	return err
}

// awaitVacant is for a sandbox whose init has died, which kills the rest.
func (b *slot) awaitVacant() {
	if b.cgroups != nil && checkVacant(b.cgroups.memoryDir()) != nil {
		b.unthrottle()
		_ = retryWhile(unix.EBUSY, func() error { return checkVacant(b.cgroups.memoryDir()) }) // none can run again
	}
}

func (b *slot) lacksCgroup() bool {
	return b.cgroups != nil && slices.ContainsFunc(b.cgroups.dirs, func(dir string) bool { return !exists(dir) })
}

// spoil has the cgroups made anew before they are used again.
func (b *slot) spoil() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.limits = limits{}
}

// unthrottle is for processes that a fence or the host has killed: before Linux 6.18 they must wait for their
// quota even to die. Changing a quota walks every cgroup of the host under one lock, so it is not
// done for those that are slow only because the host is busy.
func (b *slot) unthrottle() {
	if b.cgroups == nil || b.limits == (limits{}) {
		return
	}
	if times, err := b.cgroups.timesThrottled(); times > 0 || err != nil {
		b.spoil()
		_ = b.cgroups.setQuota(noQuota) // they die in the end either way
	}
}

// A sandbox can read its cgroups' totals, so they serve one tenant. This attribute names it, for the next worker, unless it is the default one.
const tenantAttribute = "user.swarmbox.tenant"

func (b *slot) hasServedOtherThan(tenant string) bool { return b.tenant != nil && *b.tenant != tenant }

func (b *slot) serve(tenant string) {
	if b.cgroups == nil || b.tenant != nil {
		return
	}
	b.tenant = &tenant
	if tenant != "" {
		_ = unix.Setxattr(b.cgroups.memoryDir(), tenantAttribute, []byte(tenant), 0) // if the cgroup has gone, the start fails
	}
}

func (c *cgroups) tenant() string {
	var name [unix.NAME_MAX]byte
	n, _ := unix.Getxattr(c.memoryDir(), tenantAttribute, name[:])
	return string(name[:max(n, 0)])
}
