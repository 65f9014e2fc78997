package pool

import (
	"os"
	"time"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/rootfs"
)

// A View is a slot's own mounts of a root, with its cgroups under /sys. Mounting one takes a lock of the whole host many times, so the
// slot's next sandbox in that root gets a copy of the same one. It holds nothing of the last: locks end with their processes, and its init
// empties its caches. See take_view in helper/src/private.c.
type View struct {
	Namespace *os.File // nil for none
	MadeNs    int64
	UsedAt    time.Time // zero for one that was made ahead, until it is used
}

// FindView returns one whose namespace the caller must close. It is only a saving, so it returns none if it cannot.
func (p *Pool) FindView(b *Slot, root *rootfs.Root) View {
	p.mu.Lock()
	defer p.mu.Unlock()
	view, ok := b.views[root]
	if !ok {
		return View{}
	}
	view.UsedAt = time.Now()
	b.views[root] = view
	if namespace := kernel.Duplicate(view.Namespace); namespace != nil {
		return View{Namespace: namespace, MadeNs: view.MadeNs}
	}
	return View{}
}

// KeepView replaces the slot's view of that root, or the pool's least recently used if it has all that it may.
func (p *Pool) KeepView(b *Slot, root *rootfs.Root, view View) {
	if view.Namespace == nil {
		return
	}
	p.mu.Lock()
	replaced := p.removeViewLocked(b, root)
	if p.views >= p.Kept.MaxViews && p.views > 0 {
		replaced = p.removeViewLocked(p.idlestViewLocked())
	}
	if b.views == nil {
		b.views = map[*rootfs.Root]View{}
	}
	b.views[root] = view
	p.views++
	p.mu.Unlock()
	replaced.Close()
}

func (p *Pool) removeViewLocked(b *Slot, root *rootfs.Root) (namespace *os.File) {
	if namespace = b.views[root].Namespace; namespace != nil {
		delete(b.views, root)
		p.views--
	}
	return namespace
}

func (p *Pool) idlestViewLocked() (idlest *Slot, ofRoot *rootfs.Root) {
	for _, b := range p.all {
		for root, view := range b.views {
			if idlest == nil || view.UsedAt.Before(idlest.views[ofRoot].UsedAt) {
				idlest, ofRoot = b, root
			}
		}
	}
	return idlest, ofRoot
}

// ViewCount is how many its slots hold.
func (p *Pool) ViewCount() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.views
}
