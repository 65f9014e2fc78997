// Package fence is the worker's side of helper/src/holder.c, which kills every sandbox when the lease ends.
package fence

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	goruntime "runtime"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/process/autogroup"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// holderPatience outlasts a holder's fence, unless it has been stopped: see helper/src/holder.c.
const holderPatience = 1600 * time.Millisecond

// unhurriedLease is how much of a lease must be left for a renewal to need no answer from the holder.
const unhurriedLease = timing.Lease / 2

// A Fence is the worker's end of a holder, and of the pid namespace that the holder's deadline ends.
//
// Once fenced has returned true it always will, and no sandbox of the namespace is reported as having ended by itself.
// The holder's deadline is never later than the latest that Extend was given.
type Fence struct {
	Spawner wire.Channel
	Broken  context.Context // ends once the holder or the spawner has died
	Empty   chan struct{}   // closed once the anchor, and so every sandbox, is gone
	Users   sync.WaitGroup  // starts in flight, and calls of done that are still owed

	holder     *exec.Cmd
	lease      wire.Channel  // to the holder
	pidfd      *os.File      // the anchor's
	reaped     chan struct{} // closed once the holder has been waited for
	noteBroken func()
	pings      pings

	renewing sync.Mutex // held while talking to the holder; taken before mu
	mu       sync.Mutex
	deadline time.Time
	closed   bool
}

// A Config is what a holder needs.
type Config struct {
	Program *os.File // the helper's executable
	// The helpers hold the locks on these until they are dead.
	DirLock, Dock *os.File
	Cgroups       *cgroup.Group // the worker's; may be nil
	Rootless      bool
}

// New returns one that has no holder yet.
func New(deadline time.Time) *Fence {
	f := &Fence{deadline: deadline, reaped: make(chan struct{}), Empty: make(chan struct{})}
	f.Broken, f.noteBroken = context.WithCancel(context.Background())
	return f
}

// StartHolder is followed by a request to the spawner, and then by Arm. If either fails, the caller calls endHolder.
func (f *Fence) StartHolder(config Config) error {
	if err := f.execHolder(config); err != nil {
		if config.Rootless {
			err = fmt.Errorf("%w (without root, sandboxes need unprivileged user namespaces)", err)
		}
		return fmt.Errorf("start the fence's holder: %w", err)
	}
	_ = f.lease.Send(holderRequest(config.Cgroups)) // if the holder has gone, the next call says so
	return nil
}

// Arm sets the first deadline, and returns the anchor's pid. It takes the error of the spawner's answer, which the holder's may explain.
func (f *Fence) Arm(spawnerErr error) (pid int, err error) {
	// The holder's answer also shows that it was alive when the anchor tied its life to it.
	pid, holderErr := f.setTimer(f.deadline, true)
	if _, failed := errors.AsType[*wire.Failure](holderErr); failed {
		return 0, holderErr
	} else if spawnerErr != nil {
		return 0, spawnerErr
	} else if holderErr != nil {
		return 0, runtime.ErrFenced
	}
	fd, err := unix.PidfdOpen(pid, unix.PIDFD_NONBLOCK)
	if err != nil {
		return 0, os.NewSyscallError("pidfd_open", err)
	}
	f.pidfd = os.NewFile(uintptr(fd), "anchor")
	go f.watchSpawner()
	return pid, nil
}

func (f *Fence) execHolder(config Config) (err error) {
	var theirs [2]*os.File
	for i, c := range []*wire.Channel{&f.lease, &f.Spawner} {
		var fd int
		*c, fd, err = wire.NewChannel()
		if err != nil {
			f.lease.Close()
			return err
		}
		theirs[i] = os.NewFile(uintptr(fd), "worker")
		defer theirs[i].Close()
	}
	f.holder = &exec.Cmd{
		Path: "/proc/self/fd/7", Args: []string{"swarmbox-helper"}, Env: []string{}, Dir: "/",
		ExtraFiles:  []*os.File{theirs[0], theirs[1], config.DirLock, config.Dock, config.Program}, // 3 to 7
		SysProcAttr: &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL},
	}
	if attr := f.holder.SysProcAttr; config.Rootless {
		attr.Cloneflags = unix.CLONE_NEWUSER | unix.CLONE_NEWNS
		attr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	started := make(chan error)
	go func() {
		// The kernel sends Pdeathsig when the parent thread ends, so this one is kept.
		goruntime.LockOSThread()
		defer goruntime.UnlockOSThread()
		defer close(f.reaped)
		defer f.noteBroken()
		err := autogroup.Unboosted(f.holder.Start)
		started <- err
		if err == nil {
			_ = f.holder.Wait() // how it ended makes no difference
		}
	}()
	if err = <-started; err != nil {
		f.lease.Close()
		f.Spawner.Close()
	}
	return err
}

// setTimer tells the holder when to fence. If asked, it answers with the anchor's pid.
func (f *Fence) setTimer(deadline time.Time, wantsAnswer bool) (pid int, err error) {
	// Reading the kernel's clock first means that a pause here makes the fence early, never late.
	now := kernel.ClockNs(unix.CLOCK_BOOTTIME)
	q := wire.NewRequest()
	q.Number(max(1, now+int64(time.Until(deadline)))) // 0 would disarm it
	if q.Flag(wantsAnswer); !wantsAnswer {
		return 0, f.lease.Send(q)
	}
	answer, err := f.lease.Call(q)
	return int(answer.Value), err
}

func (f *Fence) watchSpawner() {
	for _, err := f.Spawner.Receive(); err == nil; _, err = f.Spawner.Receive() { // until it dies
		f.pings.noteAnswer()
	}
	f.noteBroken()
	// A pid 1 has not ended until the rest of its namespace has.
	raw, _ := f.pidfd.SyscallConn()
	_ = raw.Read(func(fd uintptr) bool {
		for {
			if ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); err != unix.EINTR {
				return ready > 0
			}
		}
	})
	close(f.Empty)
}

// Fenced goes by the clock as well, since on a host that has just been thawed the holder may not
// have died yet.
func (f *Fence) Fenced() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.fencedLocked()
}

func (f *Fence) fencedLocked() bool {
	return f.Broken.Err() != nil || f.closed || !time.Now().Before(f.deadline)
}

// FenceExplains says whether it was the fence that made an init vanish.
func (f *Fence) FenceExplains() bool {
	// The holder dies before any init is killed, but we may hear of them in either order.
	const hearingTime = time.Second
	select {
	case <-f.Broken.Done():
		return true
	case <-time.After(hearingTime):
		return f.Fenced()
	}
}

// Extend moves the deadline, unless the fence has begun.
func (f *Fence) Extend(deadline time.Time) error {
	f.renewing.Lock()
	defer f.renewing.Unlock()
	if f.Fenced() {
		return runtime.ErrFenced
	}
	// An answer costs a wake-up. A holder that is slow to hear of a later deadline can only fence early, and while the old one is far off it will not.
	_, err := f.setTimer(deadline, deadline.Before(f.deadline) || time.Until(f.deadline) < unhurriedLease)
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil || f.fencedLocked() {
		// Somebody may have seen the old deadline pass, so it stands, even if the holder has the new one.
		f.closeLocked()
		return runtime.ErrFenced
	}
	f.deadline = deadline
	return nil
}

// Use keeps Stop waiting until users.Done is called.
func (f *Fence) Use() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.fencedLocked() {
		return runtime.ErrFenced
	}
	f.Users.Add(1)
	return nil
}

func (f *Fence) closeLocked() {
	f.closed = true
	f.lease.HangUp() // which starts the fence, if the deadline has not
}

// EndHolder kills the holder, and with it whatever is left, and closes the descriptors.
func (f *Fence) EndHolder() {
	_ = f.holder.Process.Kill() // it may be dead already
	<-f.reaped
	f.lease.Close()
	f.Spawner.Close()
	f.pidfd.Close()
}

// Stop begins the fence, and returns once every sandbox is gone and every user is done. It reports whether the holder ended in order.
func (f *Fence) Stop() (isClean bool) {
	f.mu.Lock()
	f.closeLocked()
	f.mu.Unlock()
	select {
	case <-f.reaped:
	case <-time.After(holderPatience):
		_ = f.holder.Process.Kill()
	}
	<-f.Empty
	f.Users.Wait()
	f.EndHolder()
	return f.holder.ProcessState.Success()
}
