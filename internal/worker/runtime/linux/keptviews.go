package linux

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Kept views may take this fraction of the descriptors that the slots leave.
const keptViewsFraction = 16

// A view has several superblocks, and the kernel walks all of the host's for each memory cgroup that is removed, under
// a lock that every start needs. So a view is dropped once it has been unused for this long.
const viewIdleFor = 5 * time.Second

// keptViews are views that outlive their sandboxes. Mounting one takes a lock of the whole host many times, so the next
// sandbox in that slot and root gets a copy of the same one. It holds nothing of the last: locks end with their processes, and its init
// empties its caches. See take_view in helper/src/private.c.
type keptViews struct {
	limit int
	// ahead is how many the operator has asked to have ready. So many are kept however idle they are.
	ahead int

	mu       sync.Mutex
	views    map[viewKey]keptView
	sweeping bool // a call of dropIdle is due
}

// A view has its slot's cgroups under /sys.
type viewKey struct {
	root *root
	slot string
}

type keptView struct {
	namespace *os.File // nil for none
	madeNs    int64
	usedAt    time.Time // zero for one that was made ahead, until it is used
}

func (k *keptViews) begin(maxLive, ahead int, spare spareFiles) {
	k.limit, k.views = min(slotsFor(maxLive), int(spare)/keptViewsFraction), map[viewKey]keptView{}
	k.ahead = min(ahead, k.limit)
}

// find returns a view whose namespace the caller must close. It is only a saving, so it returns none if it cannot.
func (k *keptViews) find(key viewKey) keptView {
	k.mu.Lock()
	defer k.mu.Unlock()
	view, ok := k.views[key]
	if !ok {
		return keptView{}
	}
	view.usedAt = time.Now()
	k.views[key] = view
	fd, err := unix.FcntlInt(view.namespace.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return keptView{}
	}
	return keptView{namespace: os.NewFile(uintptr(fd), "view"), madeNs: view.madeNs}
}

func (k *keptViews) keep(key viewKey, view keptView) {
	if view.namespace == nil {
		return
	}
	k.mu.Lock()
	replaced, ok := k.views[key]
	if !ok && len(k.views) >= k.limit {
		idlest := k.leastRecentlyUsed()
		replaced = k.views[idlest]
		delete(k.views, idlest)
	}
	k.views[key] = view
	k.sweepLater()
	k.mu.Unlock()
	replaced.namespace.Close()
}

// sweepLater is called with mu held.
func (k *keptViews) sweepLater() {
	if !k.sweeping && len(k.views) > k.ahead {
		k.sweeping = true
		time.AfterFunc(initSweepEvery, func() { k.dropIdle(time.Now()) })
	}
}

func (k *keptViews) dropIdle(now time.Time) {
	var idle []*os.File
	k.mu.Lock()
	for key, view := range k.views {
		if len(k.views) > k.ahead && now.Sub(view.usedAt) >= viewIdleFor {
			idle = append(idle, view.namespace)
			delete(k.views, key)
		}
	}
	k.sweeping = false
	k.sweepLater()
	k.mu.Unlock()
	for _, namespace := range idle {
		namespace.Close()
	}
}

// leastRecentlyUsed is called with mu held.
func (k *keptViews) leastRecentlyUsed() (found viewKey) {
	for key, view := range k.views {
		if found.root == nil || view.usedAt.Before(k.views[found].usedAt) {
			found = key
		}
	}
	return found
}

// close is called once no sandbox is left.
func (k *keptViews) close() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, view := range k.views {
		view.namespace.Close()
	}
	clear(k.views)
	return nil
}

func (p *process) viewKey() viewKey { return viewKey{p.root.root, p.slot.cgroups.slotName()} }

// keptView writes what take_view reads, after a flag that says whether to call it.
func (q *request) keptView(p *process, isWanted bool) {
	q.flag(isWanted)
	if isWanted {
		q.view(p.enclosure.views.find(p.viewKey()))
	}
}

func (q *request) view(view keptView) {
	q.file(view.namespace)
	q.number(view.madeNs)
}
