package linux

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	goruntime "runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

const cpusPerSpawner, maxSpawners = 8, 4

// holderPatience outlasts a holder's fence, unless it has been stopped: see helper/src/holder.c.
const holderPatience = 1600 * time.Millisecond

// An enclosure is a holder, its spawner, and the pid namespace that the spawner is pid 1 of.
type enclosure struct {
	*linuxRuntime
	holder  *exec.Cmd
	lease   channel // to the holder
	spawner channel
	pidfd   *os.File        // the spawner's
	reaped  chan struct{}   // closed once the holder has been waited for
	broken  context.Context // ends once the spawner has begun to die
	empty   chan struct{}   // closed once it, and so every sandbox, is gone

	namespace   uint32 // the inode of its pid namespace
	isForSpares bool   // see stockUp

	forks   forkRefusals
	awake   awakeClock
	cpus    hostCPUs
	pings   pings
	guard   guard
	changes rootChanges
	drawn   chan struct{}  // a start has taken from the pools
	users   sync.WaitGroup // starts in flight, and calls of done that are still owed

	recentRuns  recentRuns
	occupancy   occupancy
	connections atomic.Int64 // into and out of its sandboxes

	renewing sync.Mutex // held while talking to the holder; taken before mu
	mu       sync.Mutex
	deadline time.Time
	closed   bool
}

func (r *linuxRuntime) Enclose(deadline time.Time) (runtime.Enclosure, error) {
	e, err := r.enclose(deadline)
	if err != nil {
		return nil, err
	}
	e.measureKernelLimits()
	e.measureDisk()
	e.warnOfProcessLimit()
	e.users.Go(func() { keepMeasuring(e.broken, e.measureKernelLimits) })
	e.users.Go(func() { keepMeasuring(e.broken, e.measureVolumes) })
	go keepMeasuring(e.broken, e.measureDisk)
	e.users.Go(func() { e.awake.run(e.broken, &e.occupancy) })
	e.users.Go(func() { e.guard.run(e.broken, r.slots.cgroups, &e.occupancy) })
	e.users.Go(func() { e.changes.run(e.broken, &e.occupancy) })
	e.users.Go(e.keepSpares)
	e.users.Go(e.followForecast)
	e.users.Go(e.sweepInits)
	e.users.Go(e.favourLateRenewals)
	e.users.Go(func() { r.slots.shared.watch(e.broken, r.slots.cgroups) })
	return e, nil
}

func (r *linuxRuntime) enclose(deadline time.Time) (*enclosure, error) {
	if e := r.takeStocked(deadline); e != nil {
		return e, nil
	}
	e := &enclosure{
		linuxRuntime: r, deadline: deadline,
		reaped: make(chan struct{}), empty: make(chan struct{}),
		drawn: make(chan struct{}, 1),
		forks: forkRefusals{proc: "/proc"},
	}
	if err := e.startHolder(); err != nil {
		if r.rootless {
			err = fmt.Errorf("%w (without root, sandboxes need unprivileged user namespaces)", err)
		}
		return nil, fmt.Errorf("start the fence's holder: %w", err)
	}
	if err := e.setUp(); err != nil {
		e.endHolder()
		return nil, fmt.Errorf("set up the sandboxes' spawner: %w", err)
	}
	var noteBroken func()
	e.broken, noteBroken = context.WithCancel(context.Background())
	go e.watchSpawner(noteBroken)
	return e, nil
}

func (e *enclosure) startHolder() (err error) {
	var theirs [2]*os.File
	for i, c := range []*channel{&e.lease, &e.spawner} {
		var fd int
		*c, fd, err = newChannel()
		if err != nil {
			e.lease.Close()
			return err
		}
		theirs[i] = os.NewFile(uintptr(fd), "worker")
		defer theirs[i].Close()
	}
	e.holder = &exec.Cmd{
		Path: "/proc/self/fd/7", Args: []string{"swarmbox-helper"}, Env: []string{}, Dir: "/",
		ExtraFiles:  []*os.File{theirs[0], theirs[1], e.dirLock, e.dock.file, e.program}, // 3 to 7
		SysProcAttr: &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL},
	}
	if attr := e.holder.SysProcAttr; e.rootless {
		attr.Cloneflags = unix.CLONE_NEWUSER | unix.CLONE_NEWNS
		attr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	started := make(chan error)
	go func() {
		// The kernel sends Pdeathsig when the parent thread ends, so this one is kept.
		goruntime.LockOSThread()
		defer goruntime.UnlockOSThread()
		defer close(e.reaped)
		err := e.holder.Start()
		started <- err
		if err == nil {
			_ = e.holder.Wait() // how it ended makes no difference
		}
	}()
	if err = <-started; err != nil {
		e.lease.Close()
		e.spawner.Close()
	}
	return err
}

func (e *enclosure) setUp() error {
	q := newRequest()
	q.flag(e.rootless)
	q.flag(e.lean)
	q.number(int64(min(1+goruntime.NumCPU()/cpusPerSpawner, maxSpawners)))
	if err := e.describeSys(q); err != nil {
		return err
	}
	q.number(int64(len(e.roots)))
	var roots []*root
	for _, name := range slices.Sorted(maps.Keys(e.roots)) {
		q.recipe(e.roots[name].template)
		roots = append(roots, e.roots[name])
	}
	q.views(roots, e.dock.firstUID)
	ready, err := e.spawner.call(q)
	e.changes.begin(ready.file, roots)
	if err == nil && ready.file == nil && roots[0].view != nil {
		err = errNoDescriptor
	}
	_ = e.lease.send(hurryRequest(e.slots.cgroups)) // if the holder has gone, the next call says so
	// The holder's answer also shows that it was alive when the spawner tied its life to it.
	pid, holderErr := e.setTimer(e.deadline)
	if _, failed := errors.AsType[*failure](holderErr); failed {
		return holderErr
	} else if err != nil {
		return err
	} else if holderErr != nil {
		return runtime.ErrFenced
	}
	e.forks.spawner = pid
	e.findNamespace(pid)
	fd, err := unix.PidfdOpen(pid, unix.PIDFD_NONBLOCK)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	e.pidfd = os.NewFile(uintptr(fd), "spawner")
	return nil
}

// setTimer tells the holder when to fence. It answers with the spawner's pid.
func (e *enclosure) setTimer(deadline time.Time) (pid int, err error) {
	// Reading the kernel's clock first means that a pause here makes the fence early, never late.
	now := clockNs(unix.CLOCK_BOOTTIME)
	q := newRequest()
	q.number(max(1, now+int64(time.Until(deadline)))) // 0 would disarm it
	answer, err := e.lease.call(q)
	return int(answer.value), err
}

func (e *enclosure) watchSpawner(noteBroken func()) {
	for _, err := e.spawner.receive(); err == nil; _, err = e.spawner.receive() { // until it dies
		e.pings.noteAnswer()
	}
	noteBroken()
	// A pid 1 has not ended until the rest of its namespace has.
	raw, _ := e.pidfd.SyscallConn()
	_ = raw.Read(func(fd uintptr) bool {
		for {
			if ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); err != unix.EINTR {
				return ready > 0
			}
		}
	})
	close(e.empty)
}

// fenced goes by the clock as well, since on a host that has just been thawed the holder may not
// have died yet.
func (e *enclosure) fenced() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.fencedLocked()
}

func (e *enclosure) fencedLocked() bool {
	return e.broken.Err() != nil || e.closed || !time.Now().Before(e.deadline)
}

// fenceExplains says whether it was the fence that made an init vanish.
func (e *enclosure) fenceExplains() bool {
	// The spawner's socket closes before any init is killed, but we may hear of them in either order.
	const hearingTime = time.Second
	select {
	case <-e.broken.Done():
		return true
	case <-time.After(hearingTime):
		return e.fenced()
	}
}

func (e *enclosure) Extend(deadline time.Time) error {
	e.renewing.Lock()
	defer e.renewing.Unlock()
	if e.fenced() {
		return runtime.ErrFenced
	}
	_, err := e.setTimer(deadline)
	e.mu.Lock()
	defer e.mu.Unlock()
	if err != nil || e.fencedLocked() {
		// Somebody may have seen the old deadline pass, so it stands, even if the holder has the new one.
		e.closeLocked()
		return runtime.ErrFenced
	}
	e.deadline = deadline
	return nil
}

// use keeps Close waiting until users.Done is called.
func (e *enclosure) use() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.fencedLocked() {
		return runtime.ErrFenced
	}
	e.users.Add(1)
	return nil
}

func (e *enclosure) closeLocked() {
	e.closed = true
	e.lease.hangUp() // which starts the fence, if the deadline has not
}

func (e *enclosure) Close() error {
	e.mu.Lock()
	e.closeLocked()
	e.mu.Unlock()
	select {
	case <-e.reaped:
	case <-time.After(holderPatience):
		_ = e.holder.Process.Kill()
	}
	<-e.empty
	e.users.Wait()
	for _, kept := range e.slots.takeInits(func(*slot) bool { return true }) {
		kept.Close()
	}
	e.endHolder()
	e.pidfd.Close()
	e.forks.close()
	if !e.isForSpares { // the next has templates of its own, which may be newer
		_ = e.views.close()
	}
	if c := e.slots.cgroups; c != nil && !e.holder.ProcessState.Success() {
		_ = c.weigh() // it may have been killed with them raised; the next fence would also do this
	} else if c != nil {
		_ = c.weighAll() // it has put back the weight that suited the host when it began
	}
	if e.rootless { // they belong to the holder's user namespace
		return e.networks.close()
	}
	return nil
}

func (e *enclosure) endHolder() {
	_ = e.holder.Process.Kill() // it may be dead already
	<-e.reaped
	e.lease.Close()
	e.spawner.Close()
	e.changes.opens.Close()
}
