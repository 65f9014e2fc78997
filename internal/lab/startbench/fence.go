package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	goruntime "runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// fences gives every runtime of a full host one deadline, as when all ledgers lose power.
func fences(b *bench) error {
	return b.withFleet(*workers, *live / *workers + 1, func(f *fleet) error {
		if err := f.fill(*live); err != nil {
			return err
		}
		stop, err := spin()
		defer stop()
		if err != nil {
			return err
		}
		deadline := time.Now().Add(3 * time.Second)
		for _, e := range f.enclosures {
			if err := e.Extend(deadline); err != nil {
				return err
			}
		}
		dead, err := awaitDeaths(f.roots)
		if err != nil {
			return err
		}
		err = each(len(f.enclosures), len(f.enclosures), func(i int) error { return f.enclosures[i].Close() })
		fmt.Printf("%d workers, %d live, %d spinners: programs dead %d ms after the deadline, and all cleared after %d\n",
			*workers, *live, *spinners, dead.Sub(deadline).Milliseconds(), time.Since(deadline).Milliseconds())
		return err
	})
}

// spin starts the spinners. Each has a session, and so weighs as much as a worker does.
func spin() (stop func(), err error) {
	var all []*exec.Cmd
	for len(all) < *spinners && err == nil {
		spinner := exec.Command("sh", "-c", "while :; do :; done")
		spinner.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
		err = spinner.Start()
		if err == nil {
			all = append(all, spinner)
		}
	}
	return func() {
		for _, spinner := range all {
			_, _ = spinner.Process.Kill(), spinner.Wait()
		}
	}, err
}

// awaitDeaths sees what the checker's observer does: that no program holds a lock in its root.
func awaitDeaths(roots []string) (at time.Time, err error) {
	goruntime.LockOSThread()
	defer goruntime.UnlockOSThread()
	if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 2, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0); err != nil {
		return at, os.NewSyscallError("sched_setattr", err)
	}
	defer func() { _ = unix.SchedSetAttr(0, &unix.SchedAttr{}, 0) }()
	for _, root := range roots {
		alive, err := os.OpenFile(root+"/alive", os.O_RDWR, 0)
		if err != nil {
			return at, err
		}
		for held := true; held && err == nil; {
			lock := unix.Flock_t{Type: unix.F_WRLCK}
			err = unix.FcntlFlock(alive.Fd(), unix.F_OFD_GETLK, &lock)
			held = lock.Type != unix.F_UNLCK
			if held {
				_ = unix.Nanosleep(&unix.Timespec{Nsec: 5e6}, nil) // Go's own timers would wait their turn
			}
		}
		if err := errors.Join(err, alive.Close()); err != nil {
			return at, err
		}
	}
	return time.Now(), nil
}
