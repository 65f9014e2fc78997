package linux

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The workers of one host agree on uids and cgroup names through file locks, which the kernel
// keeps for a worker that is stopped and drops for one that is killed.

const (
	firstUID    = 1 << 30
	uidsPerSeat = 1 << 16
	maxSeats    = 1 << 14
	// rootlessUID is what sandboxes see when they all have one uid on the host.
	rootlessUID = 1000

	// wantedPidMax is the kernel's largest, and what systemd sets. A sandbox takes two pids.
	wantedPidMax = 1 << 22
	// dyingTime is how long processes that have been killed may take to go.
	dyingTime = 10 * time.Second
)

// openHost returns the directory, in memory, that this user's workers share.
func openHost() (string, error) {
	dir := fmt.Sprintf("/dev/shm/swarmbox-%d", os.Geteuid())
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return "", err
	}
	info, err := os.Lstat(dir)
	if err != nil {
		return "", err
	}
	if !info.IsDir() || info.Mode().Perm() != 0o700 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return "", fmt.Errorf("%s must be a directory that only this user can use", dir)
	}
	const pidMax = "/proc/sys/kernel/pid_max"
	if now, err := readNumber(pidMax, ""); err == nil && now < wantedPidMax && os.Geteuid() == 0 {
		_ = writeValue(pidMax, wantedPidMax) // if this is refused, fewer sandboxes fit
	}
	return dir, nil
}

// lockDir waits for the helpers of an earlier run, which hold the lock until they are dead.
func lockDir(dir string) (lock *os.File, err error) {
	if err := os.MkdirAll(filepath.Join(dir, stageName), 0o700); err != nil {
		return nil, err
	}
	err = retryWhile(unix.EWOULDBLOCK, func() error {
		lock, err = tryLock(filepath.Join(dir, "lock"))
		return err
	})
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("%s is in use by another worker, or by its frozen sandboxes", dir)
	}
	return lock, err
}

func tryLock(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// retryWhile tries again, for up to dyingTime, while f fails with busy.
func retryWhile(busy unix.Errno, f func() error) error {
	for deadline := time.Now().Add(dyingTime); ; time.Sleep(2 * time.Millisecond) {
		if err := f(); !errors.Is(err, busy) || time.Now().After(deadline) {
			return err
		}
	}
}

// A seat is a number that one worker of the host has, and with it a range of uids. Its file lists
// the cgroups that were made under that number, for whoever finds it abandoned.
type seat struct {
	number int
	file   *os.File
}

// takeSeat takes the first free seat, and clears up after every worker that was killed.
func takeSeat(hostDir string) (taken *seat, err error) {
	for number := range maxSeats {
		path := filepath.Join(hostDir, "seat-"+strconv.Itoa(number))
		if taken != nil {
			if info, err := os.Stat(path); err != nil {
				break // that was the last
			} else if info.Size() == 0 {
				continue
			}
		}
		file, err := tryLock(path)
		if errors.Is(err, unix.EWOULDBLOCK) {
			continue
		} else if err != nil && taken == nil {
			return nil, err
		} else if err != nil {
			break
		}
		if s := (&seat{number, file}); s.clear() == nil && taken == nil {
			taken = s
		} else {
			file.Close()
		}
	}
	if taken == nil {
		return nil, fmt.Errorf("this host has %d workers already", maxSeats)
	}
	return taken, nil
}

func (s *seat) uid(slot int) int {
	if os.Geteuid() != 0 {
		return rootlessUID
	}
	return firstUID + s.number*uidsPerSeat + slot
}

func (s *seat) makeCgroups(c *cgroups) error {
	c.name(s.number)
	if _, err := s.file.WriteAt([]byte(strings.Join(c.dirs, "\n")+"\n"), 0); err != nil {
		return err
	}
	return c.make()
}

func (s *seat) clear() error {
	list, err := io.ReadAll(io.NewSectionReader(s.file, 0, 1<<20))
	if err != nil {
		return err
	}
	for dir := range strings.Lines(string(list)) {
		if err := removeCgroups(strings.TrimSuffix(dir, "\n")); err != nil {
			return err
		}
	}
	return s.file.Truncate(0)
}

func (s *seat) leave() error { return errors.Join(s.clear(), s.file.Close()) }
