package linux

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

// The workers of one host agree on uids and cgroup names through file locks, which the kernel
// keeps for a worker that is stopped and drops for one that is killed.

const (
	// wantedPidMax is the kernel's largest, and what systemd sets. A sandbox takes two pids.
	wantedPidMax = 1 << 22
	// wantedTerminals is the kernel's largest, which gives 32,000 sandboxes all that each may have.
	wantedTerminals = 1 << 20
	// wantedFiles is the kernel's largest, and what systemd sets. Each open file is charged to its sandbox's memory.
	wantedFiles = math.MaxInt64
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
	for limit, wanted := range map[string]int64{"/proc/sys/kernel/pid_max": wantedPidMax, "/proc/sys/kernel/pty/max": wantedTerminals, "/proc/sys/fs/file-max": wantedFiles} {
		if now, err := readNumber(limit, ""); err == nil && now < wanted && os.Geteuid() == 0 {
			_ = writeValue(limit, wanted) // if this is refused, fewer fit
		}
	}
	// Each connection that a sandbox closes would keep one of the host's ports for a minute, and one sandbox could take them all.
	if os.Geteuid() == 0 {
		_ = writeValue("/proc/sys/net/ipv4/tcp_tw_reuse", 1)
		liftTCPLimit()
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
		return nil, fmt.Errorf("%s is in use: %w", dir, runtime.ErrStillDying)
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
func retryWhile(busy unix.Errno, f func() error) error { return retryFor(dyingTime, busy, f) }

// retryFor slows down, since hundreds of workers that poll would take the CPUs from the processes whose deaths they are waiting for.
func retryFor(patience time.Duration, busy unix.Errno, f func() error) error {
	const shortestPause, longestPause = 2 * time.Millisecond, 250 * time.Millisecond
	for began := time.Now(); ; time.Sleep(min(shortestPause+time.Since(began)/2, longestPause)) {
		if err := f(); !errors.Is(err, busy) || time.Since(began) > patience {
			return err
		}
	}
}
