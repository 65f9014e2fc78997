package pool

import (
	"os"
	"sync"
	"time"
)

// Views and bases have superblocks, and the kernel walks all of the host's for each memory cgroup that is removed, under a lock
// that every start needs. So each is dropped once it has been unused for so long.
const viewIdleFor, baseIdleFor = 5 * time.Second, aheadLasts

// KeptLimits bound the namespaces that a pool's slots hold, each of which takes a descriptor.
type KeptLimits struct {
	MaxViews, MaxBases int
	// ViewsAhead is how many the operator has asked to have ready. So many are kept however idle they are.
	ViewsAhead int
}

// dropIdle closes the views and bases that have long been unused.
func (p *Pool) dropIdle(now time.Time) *sync.WaitGroup {
	return p.dropUnusedSince(now.Add(-viewIdleFor), now.Add(-baseIdleFor), p.Kept.ViewsAhead)
}

// DropNamespaces closes every view and base, and waits for that.
func (p *Pool) DropNamespaces() {
	p.dropUnusedSince(time.Now(), time.Now(), 0).Wait()
}

// dropUnusedSince does not wait, since a close waits for the kernel's other CPUs.
func (p *Pool) dropUnusedSince(ofViews, ofBases time.Time, viewsLeft int) *sync.WaitGroup {
	var closing sync.WaitGroup
	p.mu.Lock()
	defer p.mu.Unlock()
	var views []*os.File
	for _, b := range p.all {
		if p.views <= viewsLeft && p.bases == 0 {
			break
		}
		for root, view := range b.views {
			if p.views > viewsLeft && !view.UsedAt.After(ofViews) {
				views = append(views, p.removeViewLocked(b, root))
			}
		}
		if b.base != nil && !b.base.idleSince.After(ofBases) {
			closing.Go(p.removeBaseLocked(b).close)
		}
	}
	if len(views) > 0 {
		closing.Go(func() {
			for _, namespace := range views {
				namespace.Close()
			}
		})
	}
	return &closing
}

// Dismiss ends an init, if there is one, and pools its network namespace.
func (p *Pool) Dismiss(kept *KeptInit) {
	if kept == nil {
		return
	}
	defer kept.Close()
	kept.HangUp()
	_ = kept.SetReadDeadline(time.Now().Add(dismissalTime)) // a socket can have one
	gone, _ := kept.Receive()
	p.Networks.Give(gone.File, kept.Tenant)
}
