package supplies

import (
	"math"
	"sync"

	"golang.org/x/sys/unix"
)

// Every memory cgroup has a table with a place for each superblock that the host has ever had at
// once. Each 64 more make the kernel enlarge all of those tables, under a lock that every mount
// needs. So the first burst after a boot would be slow, and all the slower for its spare cgroups.

// How many superblocks each of these has.
const (
	SuperblocksOfView    = 3                     // the overlays of the default root
	SuperblocksOfInit    = SuperblocksOfView + 2 // its /proc, and the message queues of its ipc namespace
	superblocksOfSandbox = SuperblocksOfInit + 1 // its scratch space
)

// Placeholders are empty superblocks. The zero value holds none.
type Placeholders struct {
	mu  sync.Mutex
	fds []int
}

// HoldSuperblocks makes as many superblocks as the spare slots will have when they are all in use, so that the tables grow now, while
// they are few. It counts on no spare init, since a worker may join before it has made any. They are held until the first start, so
// that a host's workers add up whenever each began. It is only a saving, so it stops at the first failure.
//
// Views count only if they are to be made ahead. Most other workers never use all their spares, and the tables never shrink.
func (g *Gauge) HoldSuperblocks(p *Placeholders, withViews bool) {
	perSlot := superblocksOfSandbox
	if !withViews {
		perSlot -= SuperblocksOfView
	}
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	p.mu.Lock()
	defer p.mu.Unlock()
	for range min(perSlot*min(g.SpareSlots, g.MaxLive), int(limit.Cur)-g.MaxLive-ReservedFiles) {
		fd, err := unix.Fsopen("ramfs", unix.FSOPEN_CLOEXEC)
		if err != nil {
			return
		}
		p.fds = append(p.fds, fd)
		if unix.FsconfigCreate(fd) != nil {
			return
		}
	}
}

// Release gives up to so many places to real superblocks.
func (p *Placeholders) Release(count int) {
	p.mu.Lock()
	left := max(len(p.fds)-count, 0)
	released := p.fds[left:]
	p.fds = p.fds[:left:left]
	p.mu.Unlock()
	for _, fd := range released {
		unix.Close(fd)
	}
}

func (p *Placeholders) ReleaseAll() { p.Release(math.MaxInt) }
