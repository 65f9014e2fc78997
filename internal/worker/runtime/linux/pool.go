package linux

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// slotsFor gives a worker a few more slots than it may use at once, so that even when it is full, one of the
// right shape is nearly always free. See journal/cold-slots.md.
func slotsFor(maxLive int) int { return min(maxLive+maxLive/8, uidsPerDock) }

// restTime lets the kernel free what a slot's last sandbox left, and show its debt.
const restTime = 2 * debtShowsAfter

var defaultLimits = limitsOf(&sandbox.Spec{CpuMillis: sandbox.DefaultCPUMillis, MemoryMib: sandbox.DefaultMemoryMiB}, DefaultProcesses)

// A slotPool matches slots by their CPU quota, since changing that walks every cgroup of the host
// under one lock. Among those of a quota it keeps to the ones that have been used, whose views are made and whose
// files are cached. But it lets them rest if it can. See journal/cost-of-right-answers.md.
type slotPool struct {
	dock    *dock
	cgroups *cgroups
	maxLive int
	shared  sharedQuota
	alarm   *memoryAlarm // the dock's
	adding  sync.Mutex   // held while a spare is neither in use nor free; taken before mu

	mu   sync.Mutex
	free map[int64][]*slot // by limits.quotaMillis, oldest first; none is empty
	idle int               // how many those are
	made int
	// idleInits is how many of the free have an init.
	idleInits int
}

func newSlotPool(maxLive int, c *cgroups, d *dock) *slotPool {
	return &slotPool{dock: d, cgroups: c, maxLive: maxLive, free: map[int64][]*slot{}}
}

func (p *slotPool) take(l limits, init initKey, tenant string) (*slot, error) {
	p.shared.ending.RLock()
	defer p.shared.ending.RUnlock()
	l = p.shared.apply(l)
	b := p.choose(l.quotaMillis, init, tenant)
	if b == nil {
		p.adding.Lock()
		b = p.choose(l.quotaMillis, init, tenant)
		p.adding.Unlock()
	}
	if b == nil {
		return nil, errors.New("every slot is in use")
	}
	b.used = true
	if b.hasServedOtherThan(tenant) {
		b.spoil()
	}
	err := b.prepare(l)
	if err != nil && b.lacksCgroup() {
		b.spoil()
		err = b.prepare(l)
	}
	if err != nil {
		p.give(b)
		return nil, err
	}
	b.serve(tenant)
	if l.quotaMillis == noQuota {
		p.shared.owed.Store(b, l.cpuMillis)
	}
	return b, nil
}

// choose takes a slot from another shape or tenant only when no more may be made.
func (p *slotPool) choose(quotaMillis int64, init initKey, tenant string) *slot {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, suitable := range []int64{quotaMillis, noQuota, inheritedLimits.quotaMillis, 0} {
		if at := readiest(p.free[suitable], init, tenant); at >= 0 {
			return p.pop(suitable, at)
		}
	}
	if at := slices.IndexFunc(p.free[defaultLimits.quotaMillis], isSpare); at >= 0 {
		return p.pop(defaultLimits.quotaMillis, at)
	}
	if p.made < slotsFor(p.maxLive) {
		return p.next()
	}
	if p.idle == 0 {
		return nil
	}
	var commonest int64
	for quota, slots := range p.free {
		if len(slots) > len(p.free[commonest]) {
			commonest = quota
		}
	}
	return p.pop(commonest, 0)
}

func isSpare(b *slot) bool { return !b.used }

// readiest prefers a slot whose init has served this run, and then one with a spare init. Among those with no init it takes the used one
// that has rested longest, if that is long enough, or else a spare, if there is one. Only then does it take another run's.
// A key with no root is a container's, which prefers a rested slot that has its run's user namespaces. It returns -1 if all are other tenants'.
func readiest(free []*slot, init initKey, tenant string) int {
	hasRested := func(b *slot) bool { return !b.hasInit() && b.used && time.Since(b.freedAt) >= restTime }
	isContainer := init.root == nil && init.run != ""
	for _, suits := range []func(*slot) bool{
		func(b *slot) bool { return b.kept.suits(init) },
		func(b *slot) bool { return b.kept.suits(init.ofSpare()) },
		func(b *slot) bool { return isContainer && b.baseRun == init.run && hasRested(b) },
		hasRested,
		func(b *slot) bool { return !b.hasInit() && isSpare(b) },
		func(b *slot) bool { return !b.hasInit() },
		func(*slot) bool { return true },
	} {
		if at := slices.IndexFunc(free, func(b *slot) bool { return !b.hasServedOtherThan(tenant) && suits(b) }); at >= 0 {
			return at
		}
	}
	return -1
}

func (b *slot) hasInit() bool { return b.kept != nil && b.kept.usesLeft > 0 }

// equip has an init made for a free slot, unless so many have one, and reports whether it was.
func (p *slotPool) equip(enough int, makeInit func(b *slot, number int)) bool {
	p.adding.Lock()
	defer p.adding.Unlock()
	var b *slot
	p.mu.Lock()
	number := p.idleInits
	for quota, free := range p.free {
		if b != nil || number >= min(enough, p.idle) || quota == 0 {
			continue
		}
		if at := slices.IndexFunc(free, func(b *slot) bool { return b.kept == nil }); at >= 0 {
			b = p.pop(quota, at)
		}
	}
	p.mu.Unlock()
	if b == nil {
		return false
	}
	defer p.give(b)
	makeInit(b, number)
	return b.kept != nil
}

// pop and next are called with mu held.
func (p *slotPool) pop(quotaMillis int64, at int) *slot {
	slots := p.free[quotaMillis]
	b := slots[at]
	p.free[quotaMillis] = slices.Delete(slots, at, at+1)
	if len(slots) == 1 {
		delete(p.free, quotaMillis)
	}
	p.idle--
	if b.kept != nil {
		p.idleInits--
	}
	return b
}

func (p *slotPool) next() *slot {
	b := &slot{uid: p.dock.uid(p.made), alarms: memoryAlarms{dock: p.alarm}}
	if p.cgroups != nil {
		b.cgroups = p.cgroups.child(p.made)
		if b.cgroups.reusable() {
			b.limits, b.tenant = inheritedLimits, new(b.cgroups.tenant())
		}
	}
	p.made++
	return b
}

func (p *slotPool) give(b *slot) {
	p.shared.owed.Delete(b)
	p.mu.Lock()
	defer p.mu.Unlock()
	b.freedAt = time.Now()
	p.free[b.limits.quotaMillis] = append(p.free[b.limits.quotaMillis], b)
	p.idle++
	if b.kept != nil {
		p.idleInits++
	}
}

var errCgroupRemoved = errors.New("a program of the host has removed one of its cgroups")

// spoilThoseWithoutCgroups looks at every free slot, since whatever has removed one empty cgroup has probably removed them all.
func (p *slotPool) spoilThoseWithoutCgroups() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, slots := range p.free {
		for _, b := range slots {
			if b.lacksCgroup() {
				b.spoil()
			}
		}
	}
}

// forget is called when no slot is in use. Their cgroups may go to another worker next, or be taken over again by this one.
func (p *slotPool) forget() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, slots := range p.free {
		for _, b := range slots {
			b.spoil()
			b.closeFiles()
		}
	}
	clear(p.free)
	p.idle, p.made = 0, 0
}

func (p *slotPool) close() error {
	p.forget()
	p.alarm.close()
	return nil
}

func (p *slotPool) freeCount() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.idle
}

// lacksSpares reports whether fewer than so many are free, and more may be made.
func (p *slotPool) lacksSpares(wanted int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.idle < wanted && p.made < p.maxLive
}

// withoutInit counts the free slots that would need a network namespace.
func (p *slotPool) withoutInit() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.idle - p.idleInits
}

// addSpare makes one more slot, unless there are maxLive, and reports whether it did.
func (p *slotPool) addSpare() bool {
	p.adding.Lock()
	defer p.adding.Unlock()
	p.mu.Lock()
	if p.made >= p.maxLive {
		p.mu.Unlock()
		return false
	}
	b := p.next()
	p.mu.Unlock()
	if b.limits != inheritedLimits { // those more likely suit the next sandbox than the default does
		_ = b.prepare(p.shared.apply(defaultLimits)) // take tries again
	}
	p.give(b)
	return true
}
