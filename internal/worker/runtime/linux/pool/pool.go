// Package pool holds what is made ahead of a start, or kept from the last: one Pool of slots, each with the cgroups,
// init, views and base that it has so far. A Stocker refills the pool and sweeps it.
//
// Two things are not a slot's. Network namespaces are shared by the slots, since a slot rests between sandboxes and a namespace need not.
// Scratch disks are reserved before a slot is chosen: see package scratch.
package pool

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostlimits"
)

// SlotsFor gives a worker a few more slots than it may use at once, so that even when it is full, one of the
// right shape is nearly always free. See journal/cold-slots.md.
func SlotsFor(maxLive int) int { return min(maxLive+maxLive/8, hostdir.UIDsPerDock) }

// restTime lets the kernel free what a slot's last sandbox left, and show its debt.
const restTime = 2 * debtShowsAfter

var DefaultLimits = LimitsOf(&sandbox.Spec{CpuMillis: sandbox.DefaultCPUMillis, MemoryMib: sandbox.DefaultMemoryMiB}, hostlimits.MaxDefaultProcesses)

// A Pool matches slots by their CPU quota, since changing that walks every cgroup of the host
// under one lock. Among those of a quota it keeps to the ones that have been used, whose views are made and whose
// files are cached. But it lets them rest if it can. See journal/cost-of-right-answers.md.
//
// idleInits <= idle <= len(all) <= SlotsFor(MaxLive), views <= Kept.MaxViews, and bases <= Kept.MaxBases.
type Pool struct {
	Networks Networks
	Kept     KeptLimits // set before the first Take
	dock     *hostdir.Dock
	Cgroups  *cgroup.Group
	MaxLive  int
	Shared   sharedQuota
	adding   sync.Mutex // held while a spare is neither in use nor free; taken before mu

	mu   sync.Mutex
	free map[int64][]*Slot // by limits.quotaMillis, oldest first; none is empty
	idle int               // how many those are
	all  []*Slot           // free or not, by number
	// idleInits is how many of the free have an init.
	idleInits    int
	views, bases int // how many all the slots hold
	isClosed     bool
}

// New returns a pool that has made no slot yet. The cgroups are the worker's, or nil.
func New(maxLive int, c *cgroup.Group, d *hostdir.Dock) *Pool {
	return &Pool{dock: d, Cgroups: c, MaxLive: maxLive, Networks: Networks{limit: maxLive}, free: map[int64][]*Slot{}}
}

// Take returns the readiest free slot, with these limits set. The caller must Give it back.
func (p *Pool) Take(l cgroup.Limits, init InitKey, tenant string) (*Slot, error) {
	p.Shared.ending.RLock()
	defer p.Shared.ending.RUnlock()
	l = p.Shared.apply(l)
	b := p.choose(l, init, tenant)
	if b == nil {
		p.adding.Lock()
		b = p.choose(l, init, tenant)
		p.adding.Unlock()
	}
	if b == nil {
		return nil, errors.New("every slot is in use")
	}
	b.used = true
	if b.hasServedOtherThan(tenant) {
		b.Spoil()
	}
	err := b.prepare(l)
	if err != nil && b.LacksCgroup() {
		b.Spoil()
		err = b.prepare(l)
	}
	if err != nil {
		p.Give(b)
		return nil, err
	}
	b.serve(tenant)
	if l.QuotaMillis == cgroup.NoQuota {
		p.Shared.owed.Store(b, l.CPUMillis)
	}
	return b, nil
}

// choose takes a slot from another shape or tenant only when no more may be made.
func (p *Pool) choose(l cgroup.Limits, init InitKey, tenant string) *Slot {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, suitable := range []int64{l.QuotaMillis, cgroup.NoQuota, inheritedLimits.QuotaMillis, 0} {
		if at := readiest(p.free[suitable], l, init, tenant); at >= 0 {
			return p.pop(suitable, at)
		}
	}
	if at := slices.IndexFunc(p.free[DefaultLimits.QuotaMillis], isSpare); at >= 0 {
		return p.pop(DefaultLimits.QuotaMillis, at)
	}
	if len(p.all) < SlotsFor(p.MaxLive) {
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

func isSpare(b *Slot) bool { return !b.used }

// readiest prefers a slot whose init has served this run, best with the same limits, and then one with a spare init. Among those with no init it takes the used one
// that has rested longest, if that is long enough, or else a spare, if there is one. Only then does it take another run's.
// A key with no root is a container's, which prefers a rested slot that has its run's user namespaces. It returns -1 if all are other tenants'.
func readiest(free []*Slot, l cgroup.Limits, init InitKey, tenant string) int {
	hasRested := func(b *Slot) bool { return !b.hasInit() && b.used && time.Since(b.freedAt) >= restTime }
	isContainer := init.Root == nil && init.Run != ""
	for _, suits := range []func(*Slot) bool{
		func(b *Slot) bool { return b.Kept.Suits(init) && b.limits == l },
		func(b *Slot) bool { return b.Kept.Suits(init) },
		func(b *Slot) bool { return b.Kept.Suits(init.OfSpare()) },
		func(b *Slot) bool { return isContainer && b.baseRun == init.Run && hasRested(b) },
		hasRested,
		func(b *Slot) bool { return !b.hasInit() && isSpare(b) },
		func(b *Slot) bool { return !b.hasInit() },
		func(*Slot) bool { return true },
	} {
		if at := slices.IndexFunc(free, func(b *Slot) bool { return !b.hasServedOtherThan(tenant) && suits(b) }); at >= 0 {
			return at
		}
	}
	return -1
}

func (b *Slot) hasInit() bool { return b.Kept != nil && b.Kept.UsesLeft > 0 }

// equip has an init made for a free slot, unless so many have one, and reports whether it was.
func (p *Pool) equip(enough int, makeInit func(b *Slot, number int)) bool {
	p.adding.Lock()
	defer p.adding.Unlock()
	var b *Slot
	p.mu.Lock()
	number := p.idleInits
	for quota, free := range p.free {
		if b != nil || number >= min(enough, p.idle) || quota == 0 {
			continue
		}
		if at := slices.IndexFunc(free, func(b *Slot) bool { return b.Kept == nil }); at >= 0 {
			b = p.pop(quota, at)
		}
	}
	p.mu.Unlock()
	if b == nil {
		return false
	}
	defer p.Give(b)
	makeInit(b, number)
	return b.Kept != nil
}

// pop and next are called with mu held.
func (p *Pool) pop(quotaMillis int64, at int) *Slot {
	slots := p.free[quotaMillis]
	b := slots[at]
	p.free[quotaMillis] = slices.Delete(slots, at, at+1)
	if len(slots) == 1 {
		delete(p.free, quotaMillis)
	}
	p.idle--
	if b.Kept != nil {
		p.idleInits--
	}
	return b
}

func (p *Pool) next() *Slot {
	b := &Slot{UID: p.dock.UID(len(p.all))}
	if p.Cgroups != nil {
		b.Cgroups = p.Cgroups.Child(len(p.all))
		if b.Cgroups.Reusable() {
			b.limits, b.Tenant = inheritedLimits, new(b.Cgroups.Tenant())
		}
	}
	p.all = append(p.all, b)
	return b
}

// Give takes back a slot once no process of its sandbox is left.
func (p *Pool) Give(b *Slot) {
	p.Shared.owed.Delete(b)
	p.mu.Lock()
	defer p.mu.Unlock()
	b.freedAt = time.Now()
	p.free[b.limits.QuotaMillis] = append(p.free[b.limits.QuotaMillis], b)
	p.idle++
	if b.Kept != nil {
		p.idleInits++
	}
}

var ErrCgroupRemoved = errors.New("a program of the host has removed one of its cgroups")

// SpoilThoseWithoutCgroups looks at every free slot, since whatever has removed one empty cgroup has probably removed them all.
func (p *Pool) SpoilThoseWithoutCgroups() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, slots := range p.free {
		for _, b := range slots {
			if b.LacksCgroup() {
				b.Spoil()
			}
		}
	}
}

// Forget is called when no slot is in use. Their cgroups may go to another worker next, or be taken over again by this one.
func (p *Pool) Forget() {
	p.DropNamespaces()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, slots := range p.free {
		for _, b := range slots {
			b.Spoil()
			b.Cgroups.Memory().Close()
		}
	}
	clear(p.free)
	p.idle, p.all = 0, nil
}

// Close is called once no sandbox is left.
func (p *Pool) Close() error {
	p.mu.Lock()
	p.isClosed = true
	p.mu.Unlock()
	p.Networks.Trim(0)
	p.Forget()
	p.Cgroups.Memory().Close()
	return nil
}

func (p *Pool) FreeCount() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.idle
}

// lacksSpares reports whether fewer than so many are free, and more may be made.
func (p *Pool) lacksSpares(wanted int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.idle < wanted && len(p.all) < p.MaxLive
}

// HasMade reports whether it has so many slots, free or not, or else all that may be live.
func (p *Pool) HasMade(count int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.all) >= min(count, p.MaxLive)
}

// WithoutInit counts the free slots that would need a network namespace.
func (p *Pool) WithoutInit() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.idle - p.idleInits
}

// addSpare makes one more slot, unless there are maxLive, and reports whether it did.
func (p *Pool) addSpare() bool {
	p.adding.Lock()
	defer p.adding.Unlock()
	p.mu.Lock()
	if len(p.all) >= p.MaxLive {
		p.mu.Unlock()
		return false
	}
	b := p.next()
	p.mu.Unlock()
	if b.limits != inheritedLimits { // those more likely suit the next sandbox than the default does
		_ = b.prepare(p.Shared.apply(DefaultLimits)) // take tries again
	}
	p.Give(b)
	return true
}
