package linux

import (
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/container"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/pool"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/rootfs"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/supplies"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// The thread's stack has no room for a command of more arguments than this.
const maxThreadArguments = 4096

// initKeyOf is zero for a sandbox that can change its root or its network, or that is there for visitors.
func (e *enclosure) initKeyOf(spec *sandbox.Spec, root *rootfs.Root) pool.InitKey {
	hasImage := len(spec.PinnedImage) > 0
	keepsRoot := !hasImage && !spec.WritableRoot || hasImage && e.mayKeepContainersInit()
	switch {
	case !e.keepsInits(root) || !keepsRoot || spec.Idle || len(spec.AllowNetwork) > 0 || spec.Run == "":
		return pool.InitKey{}
	case e.lean:
		return pool.InitKey{Root: root}
	}
	return pool.InitKey{Root: root, Run: spec.Run, ForImages: hasImage}
}

func (e *enclosure) keepsInits(root *rootfs.Root) bool {
	return e.lastPID != nil && root.View != nil
}

// recentRuns has the hashes of runs of which a sandbox has ended.
type recentRuns [256]atomic.Uint32

func (r *recentRuns) placeOf(run string) (*atomic.Uint32, uint32) {
	hash := crc32.ChecksumIEEE([]byte(run))
	return &r[hash%uint32(len(r))], hash
}

// noteEnd does not go by how the sandbox ended, since a later one can tell whether its own init may stay.
func (r *recentRuns) noteEnd(key pool.InitKey) {
	if place, hash := r.placeOf(key.Run); key.Root != nil {
		place.Store(hash)
	}
}

// isWorthStaying is false until then, since an init that may stay costs more to make, and a launch of lasting sandboxes gains nothing by it.
func (r *recentRuns) isWorthStaying(key pool.InitKey) bool {
	place, hash := r.placeOf(key.Run)
	return place.Load() == hash
}

// openLastPID opens the setting by which an init has its pids begin again. It acts on the namespace of whoever
// writes it. If the kernel lacks it, or we may not write it, no init stays.
func (r *linuxRuntime) openLastPID() {
	const path = "/proc/sys/kernel/ns_last_pid"
	if fd, err := unix.Open(path, unix.O_WRONLY|unix.O_CLOEXEC, 0); err == nil {
		r.lastPID = os.NewFile(uintptr(fd), path)
		r.undo = append(r.undo, r.lastPID.Close)
	}
}

func (t *teardown) keepInit() {
	p := t.process
	if init := p.init.Duplicate(); init.File != nil { // or else it ends with its socket
		p.slot.Kept = &pool.KeptInit{
			Channel: init, Key: p.initKey, UsesLeft: p.initUsesLeft - 1,
			Mounts: p.root.Mounts, Thread: p.slot.Cgroups.InitThread.Load(), Tenant: p.tenant,
		}
	}
}

// errInitLeft means that nothing has run, and that the sandbox needs a new init.
var errInitLeft = errors.New("the init that had stayed has gone")

// takeKeptInit returns an init that can serve the sandbox and then stay, or nil. It dismisses the slot's if that cannot.
func (s *startup) takeKeptInit(watch *startWatch) *pool.KeptInit {
	p := s.process
	e, kept := p.enclosure, p.slot.Kept
	p.slot.Kept = nil
	if watch.initLeft || !kept.MayServe(p.initKey) {
		e.slots.Dismiss(kept)
		kept = nil
		if !watch.initLeft && p.initKey.Root != nil && (e.lean || e.recentRuns.isWorthStaying(p.initKey)) {
			kept = e.MakeInit(p.slot, p.initKey.OfSpare())
		}
	}
	noteInit(p.slot.Cgroups, kept)
	return kept
}

// describeNext writes what stay reads.
func (s *startup) describeNext(q *wire.Request, spec *sandbox.Spec) error {
	e := s.process.enclosure
	q.FollowsOrderNext = true
	for _, file := range []*os.File{e.dirLock, e.dock.File, e.lastPID} {
		q.Lend(file)
	}
	s.describeLimits(q, spec)
	return container.WriteImage(q, s.process.container)
}

// awaitNext is awaitStart for an init that has stayed.
func (s *startup) awaitNext(q *wire.Request) (started wire.Frame, err error) {
	p := s.process
	if p.init.Send(q) != nil {
		return wire.Frame{}, errInitLeft
	}
	started, err = p.init.Receive()
	switch {
	case started.Kind == wire.FrameOverlay:
		return s.takeFiles(started, err)
	case started.Kind == wire.FrameGone || errors.Is(err, unix.ECONNRESET): // its root has changed, or it died with the request unread
		p.enclosure.slots.Networks.Give(started.File, p.tenant)
		return wire.Frame{}, errInitLeft
	case err == nil && started.Kind != wire.FrameOK:
		started.File.Close()
		return wire.Frame{}, wire.ErrBadFrame
	}
	return started, err
}

// noteInit says which init, if any, the cgroups' next sandbox shares them with.
func noteInit(c *cgroup.Group, kept *pool.KeptInit) {
	if kept != nil {
		c.InitThread.Store(kept.Thread)
	} else if c != nil {
		c.InitThread.Store(nil)
	}
}

// MakeInit returns nil if it fails, and a start will say why.
func (e *enclosure) MakeInit(b *pool.Slot, key pool.InitKey) *pool.KeptInit {
	e.placeholders.Release(supplies.SuperblocksOfInit)
	p, q := &process{enclosure: e, backend: native{}, slot: b, tenant: b.Tenant, root: rootfs.NewWatch(key.Root), initKey: key}, wire.NewRequest()
	p.bindParts()
	defer q.Close()
	q.Number(forSpare)
	err := p.startup.describeSpare(q)
	defer p.container.LeaveBase()
	q.Lend(e.lastPID)
	if err == nil {
		err = writeCgroups(q, b.Cgroups)
	}
	if err == nil {
		p.init, err = e.Spawner.Branch(wire.OrderBranch, 0)
	}
	if err != nil {
		return nil
	}
	if _, err = p.startup.awaitStart(q); err == nil {
		thread, found := b.Cgroups.FindInitThread()
		if f, err := p.init.Receive(); err == nil && f.Kind == wire.FrameStays && found {
			return &pool.KeptInit{
				Channel: p.init, Key: p.initKey, UsesLeft: pool.MaxInitUses - rand.IntN(pool.MaxInitUses/2),
				Mounts: p.root.Mounts, Thread: thread, Tenant: b.Tenant,
			}
		}
	}
	e.forks.Excuse(err)
	p.init.Close()
	return nil
}
