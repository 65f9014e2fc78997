package linux

import (
	"errors"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

// An init may stay in its slot for the next sandbox of the same run, with its namespaces and mounts.
// This is the worker's side of helper/src/stay.c. See journal/default-kept-inits.md.

const (
	// An init serves between half of maxInitUses and all of them, so that those made together are not replaced together.
	maxInitUses = 256
	// One that has served a run is dismissed once it has been idle for initIdleFor, at the next sweep.
	initIdleFor, initSweepEvery = 3 * time.Second, time.Second
	// dismissalTime bounds the wait for a dismissed init's network namespace.
	dismissalTime = 100 * time.Millisecond
)

// An initKey says which sandboxes an init may serve. The zero value is for a sandbox whose init cannot stay.
type initKey struct {
	root *root
	run  string // empty for a spare, which has had no sandbox

	forImages bool // see keptcontainer.go
}

func (k initKey) ofSpare() initKey {
	k.run = ""
	return k
}

// A keptInit is idle, and belongs to whoever has its slot.
type keptInit struct {
	channel
	key      initKey
	usesLeft int
	mounts   []int32     // see rootWatch
	thread   *initThread // nil under cgroup v2
	tenant   *string     // whose sandboxes its network namespace may have had
}

// An initThread is in its slot's cgroups, so that the programs which it forks need not join them: see settle_thread, in helper/src/confine.c.
type initThread struct{ pid, tid int } // on the host

// The thread's stack has no room for a command of more arguments than this.
const maxThreadArguments = 4096

// mayKeepInit is false of a sandbox that can change its root or its network, or that is there for visitors.
func (e *enclosure) mayKeepInit(spec *sandbox.Spec, root *root, hasImage bool) bool {
	return e.keepsInits(root) && (!hasImage && !spec.WritableRoot || hasImage && e.mayKeepContainersInit()) && !spec.Idle && len(spec.AllowNetwork) == 0 && spec.Run != ""
}

func (e *enclosure) keepsInits(root *root) bool {
	return e.lastPID != nil && root.view != nil && !e.lean
}

// recentRuns has the hashes of runs of which a sandbox has ended.
type recentRuns [256]atomic.Uint32

func (r *recentRuns) placeOf(run string) (*atomic.Uint32, uint32) {
	hash := crc32.ChecksumIEEE([]byte(run))
	return &r[hash%uint32(len(r))], hash
}

// noteEnd does not go by how the sandbox ended, since a later one can tell whether its own init may stay.
func (r *recentRuns) noteEnd(key initKey) {
	if place, hash := r.placeOf(key.run); key.root != nil {
		place.Store(hash)
	}
}

// isWorthStaying is false until then, since an init that may stay costs more to make, and a launch of lasting sandboxes gains nothing by it.
func (r *recentRuns) isWorthStaying(key initKey) bool {
	place, hash := r.placeOf(key.run)
	return key.root != nil && place.Load() == hash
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

// coverInit adds what a sandbox sees at /proc/1 once its init has stayed. The real files have the totals of earlier sandboxes.
func (r *recipe) coverInit() {
	const dir = "/proc/1/"
	r.add(stepDirectory, dir, "")
	r.add(stepDirectory, dir+"task", "")
	r.add(stepSymlink, dir+"task/1", "..")
	r.add(stepText, dir+"comm", helperName+"\n")
	r.add(stepText, dir+"cmdline", helperName)
	r.add(stepText, dir+"stat", "1 ("+helperName+") S 0 0 0 0 -1 0 0 0 0 0 0 0 0 0 20 0 1"+strings.Repeat(" 0", 32)+"\n")
	r.add(stepText, dir+"statm", "0 0 0 0 0 0 0\n")
	r.add(stepText, dir+"status", "Name:\t"+helperName+"\nState:\tS (sleeping)\nTgid:\t1\nPid:\t1\nPPid:\t0\nTracerPid:\t0\n"+
		"Uid:\t0\t0\t0\t0\nGid:\t0\t0\t0\t0\nThreads:\t1\nvoluntary_ctxt_switches:\t0\nnonvoluntary_ctxt_switches:\t0\n")
	for _, name := range []string{"cgroup", "limits", "mountinfo", "mounts", "net"} {
		r.add(stepSymlink, dir+name, "/proc/self/"+name)
	}
}

// duplicate gives a helper's socket a new descriptor, so that whatever still knows the old one cannot reach the helper's next program.
// If there is none to spare, it returns no channel.
func (c channel) duplicate() (second channel) {
	_ = c.raw.Control(func(old uintptr) {
		if fd, err := unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0); err == nil {
			second = channelOf(fd)
		}
	})
	return second
}

func (p *process) keepInit() {
	if init := p.init.duplicate(); init.File != nil { // or else it ends with its socket
		p.slot.kept = &keptInit{init, p.initKey, p.initUsesLeft - 1, p.root.mounts, p.slot.cgroups.initThread.Load(), p.tenant}
	}
}

// errInitLeft means that nothing has run, and that the sandbox needs a new init.
var errInitLeft = errors.New("the init that had stayed has gone")

// takeKeptInit returns an init that can serve the sandbox and then stay, or nil. It dismisses the slot's if that cannot.
func (p *process) takeKeptInit(watch *startWatch) *keptInit {
	e, kept := p.enclosure, p.slot.kept
	p.slot.kept = nil
	if watch.initLeft || !kept.mayServe(p.initKey) {
		e.dismiss(kept)
		kept = nil
		if !watch.initLeft && e.recentRuns.isWorthStaying(p.initKey) {
			kept = e.makeSpareInit(p.slot, p.initKey.ofSpare())
		}
	}
	p.slot.cgroups.noteInit(kept)
	return kept
}

// describeNext writes what stay reads.
func (p *process) describeNext(q *request, spec *sandbox.Spec) error {
	e := p.enclosure
	q.followsOrderNext = true
	for _, file := range []*os.File{e.dirLock, e.dock.file, e.lastPID} {
		q.lend(file)
	}
	p.describeLimits(q, spec)
	return q.image(p.container)
}

// awaitNext is awaitStart for an init that has stayed.
func (p *process) awaitNext(q *request) (started frame, err error) {
	if p.init.send(q) != nil {
		return frame{}, errInitLeft
	}
	started, err = p.init.receive()
	switch {
	case started.kind == frameOverlay:
		return p.takeFiles(started, err)
	case started.kind == frameGone || errors.Is(err, unix.ECONNRESET): // its root has changed, or it died with the request unread
		p.enclosure.networks.give(started.file, p.tenant)
		return frame{}, errInitLeft
	case err == nil && started.kind != frameOK:
		started.file.Close()
		return frame{}, errBadFrame
	}
	return started, err
}

func (k *keptInit) suits(key initKey) bool { return k != nil && k.key == key && k.usesLeft > 0 }

func (k *keptInit) mayServe(key initKey) bool {
	return k.suits(key) || k.suits(key.ofSpare())
}

// noteInit says which init, if any, the cgroups' next sandbox shares them with.
func (c *cgroups) noteInit(kept *keptInit) {
	if kept != nil {
		c.initThread.Store(kept.thread)
	} else if c != nil {
		c.initThread.Store(nil)
	}
}

// initThreads is how many count against the cgroups' limit on processes.
func (c *cgroups) initThreads() int64 {
	if c == nil || c.initThread.Load() == nil {
		return 0
	}
	return 1
}

// findInitThread is called before an init's first sandbox. It fails if anything else is in the cgroups, as the last init can be for a moment.
func (c *cgroups) findInitThread() (thread *initThread, ok bool) {
	if c.v2 {
		return nil, true
	}
	pids, _ := readIDs(c.memoryDir() + "/cgroup.procs") // which are then too few
	tids, _ := readIDs(c.memoryDir() + "/tasks")
	if len(pids) != 1 || len(tids) != 1 {
		return nil, false
	}
	return &initThread{pids[0], tids[0]}, true
}

func (p *slotPool) hasInitFor(key initKey) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, free := range p.free {
		if slices.ContainsFunc(free, func(b *slot) bool { return b.kept.mayServe(key) }) {
			return true
		}
	}
	return false
}

// dismiss ends an init, if there is one, and pools its network namespace.
func (e *enclosure) dismiss(kept *keptInit) {
	if kept == nil {
		return
	}
	defer kept.Close()
	kept.hangUp()
	_ = kept.SetReadDeadline(time.Now().Add(dismissalTime)) // a socket can have one
	gone, _ := kept.receive()
	e.networks.give(gone.file, kept.tenant)
}

// takeInits takes the inits of the free slots that match.
func (p *slotPool) takeInits(matches func(*slot) bool) (taken []*keptInit) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, slots := range p.free {
		for _, b := range slots {
			if b.kept != nil && matches(b) {
				taken, b.kept = append(taken, b.kept), nil
			}
		}
	}
	p.idleInits -= len(taken)
	return taken
}

// sweepInits dismisses idle inits, and puts spares in their place once the host has stopped starting sandboxes.
func (e *enclosure) sweepInits() {
	for ctxtime.Beat(e.broken, initSweepEvery) {
		for _, kept := range e.slots.takeInits(func(b *slot) bool { return b.kept.key.run != "" && time.Since(b.freedAt) >= initIdleFor }) {
			e.dismiss(kept)
			e.noteDrawn() // its slot needs a network namespace again, and that one may not have come back
		}
		e.sweepIfAsked()
		for e.host.Idle(time.Now()) && e.addSpareInit() {
		}
	}
}

// addSpareInit makes an init ahead, unless each of --spare-slots has one, and reports whether it did. The named roots, if any, share them equally.
// With them a host can begin a launch at its full rate, and not at a third of that. They are off by default, since each takes about 0.5 MB, and
// its superblocks slow any worker that stops. Set that flag on a host that launches thousands at once. See journal/kept-inits.md.
func (e *enclosure) addSpareInit() bool {
	if e.views.ahead == 0 || !e.keepsInits(e.roots[""]) || e.fenced() {
		return false
	}
	names := slices.Sorted(maps.Keys(e.roots))
	if len(names) > 1 { // an operator who names roots means to use them
		names = names[1:]
	}
	return e.slots.equip(e.views.ahead, func(b *slot, number int) {
		b.kept = e.makeSpareInit(b, initKey{root: e.roots[names[number%len(names)]]})
	})
}

// makeSpareInit returns nil if it fails, and a start will say why.
func (e *enclosure) makeSpareInit(b *slot, key initKey) *keptInit {
	p, q := &process{enclosure: e, slot: b, tenant: b.tenant, root: newRootWatch(key.root), initKey: key}, newRequest()
	defer q.close()
	q.number(forSpare)
	err := p.describeSpare(q)
	defer p.container.leaveBase()
	q.lend(e.lastPID)
	if err == nil {
		err = q.cgroups(b.cgroups)
	}
	if err == nil {
		p.init, err = e.spawner.branch(orderBranch, 0)
	}
	if err != nil {
		return nil
	}
	if _, err = p.awaitStart(q); err == nil {
		thread, found := b.cgroups.findInitThread()
		if f, err := p.init.receive(); err == nil && f.kind == frameStays && found {
			return &keptInit{p.init, p.initKey, maxInitUses - rand.IntN(maxInitUses/2), p.root.mounts, thread, b.tenant}
		}
	}
	e.forks.excuse(err)
	p.init.Close()
	return nil
}
