package linux

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// A base is the part of a container that does not depend on its image, and that no sandbox can change: two user namespaces,
// and a mount namespace with its /sys and any named root, of which it only gets a copy. Every mount takes a lock of the
// whole host, so a slot's containers use one base in turn. See take_base in helper/src/container.c, and journal/starts-in-images.md.
type base struct {
	purpose    basePurpose
	slot       *slot
	namespaces [filesPerBase]*os.File // in the order of take_base; nil for any that the init is to make
	madeNs     int64                  // no later than its mounts
	expiry     *time.Timer
}

const filesPerBase = 3

// baseIdleFor is how long an unused base is kept. Its named root has superblocks, which slow the removal of any cgroup of the host.
const baseIdleFor = aheadLasts

// A basePurpose is all that a base depends on, beside its slot.
type basePurpose struct {
	enclosure *enclosure
	root      *root
	processes int64 // its user namespaces keep this limit
}

func (b *base) close() {
	for _, namespace := range b.namespaces {
		namespace.Close()
	}
}

// serve drops the user namespaces of any other run. Sandboxes have lived in those, but only in copies of the mount namespace.
func (b *base) serve(run string) {
	for i := 1; i < filesPerBase && b.slot.baseRun != run; i++ {
		b.namespaces[i].Close()
		b.namespaces[i] = nil
	}
	b.slot.baseRun = run
}

// A basePool has the bases of slots that have no container now.
type basePool struct {
	limit int

	mu   sync.Mutex
	idle map[*slot]*base
}

// take returns an empty base if the slot has none that suits.
func (p *basePool) take(owner *slot, purpose basePurpose) *base {
	p.mu.Lock()
	b := p.idle[owner]
	delete(p.idle, owner)
	p.mu.Unlock()
	if b != nil {
		b.expiry.Stop()
		if b.purpose == purpose {
			return b
		}
		b.close()
	}
	return &base{purpose: purpose, slot: owner}
}

func (p *basePool) give(b *base, sound bool) {
	if b == nil {
		return
	}
	p.mu.Lock()
	keeps := sound && len(p.idle) < p.limit && p.idle[b.slot] == nil
	if keeps {
		p.idle[b.slot] = b
		b.expiry = time.AfterFunc(baseIdleFor, func() { p.drop(b) })
	}
	p.mu.Unlock()
	if !keeps {
		b.close()
	}
}

func (p *basePool) drop(b *base) {
	p.mu.Lock()
	isIdle := p.idle[b.slot] == b
	if isIdle {
		b.expiry.Stop()
		delete(p.idle, b.slot)
	}
	p.mu.Unlock()
	if isIdle {
		b.close()
	}
}

// close is called once no sandbox is left. Each close waits for the kernel's other CPUs, so they wait together.
func (p *basePool) close() {
	var closing sync.WaitGroup
	p.mu.Lock()
	for _, b := range p.idle {
		closing.Go(func() { p.drop(b) })
	}
	p.mu.Unlock()
	closing.Wait()
}

// base writes what take_base reads, after a flag that says whether to call it.
func (q *request) base(p *process, spec *sandbox.Spec) {
	c := p.container
	q.flag(c != nil)
	if c == nil {
		return
	}
	c.base = c.bases.take(p.slot, basePurpose{p.enclosure, p.root.root, p.slot.processRlimit(p.maxProcesses)})
	c.base.serve(spec.Run)
	q.flag(p.root.root != p.enclosure.roots[""])
	q.number(c.base.madeNs)
	for _, namespace := range c.base.namespaces {
		q.file(duplicate(namespace))
	}
}

// replace takes a namespace that the init has made.
func (b *base) replace(f frame, beganNs int64) {
	b.namespaces[f.value].Close()
	b.namespaces[f.value] = f.file
	if f.value == 0 {
		b.madeNs = beganNs
	}
}

func duplicate(file *os.File) *os.File {
	if file == nil {
		return nil
	}
	fd, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	return os.NewFile(uintptr(fd), file.Name())
}
