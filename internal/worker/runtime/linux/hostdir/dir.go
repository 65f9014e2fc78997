// Package hostdir is what the workers of one host share: docks, ranges of uids, gates, and readings of the kernel's.
package hostdir

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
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
)

// Open returns the directory, in memory, that this user's workers share.
func Open() (string, error) {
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
		if now, err := kernel.ReadNumber(limit, ""); err == nil && now < wanted && os.Geteuid() == 0 {
			_ = kernel.WriteValue(limit, wanted) // if this is refused, fewer fit
		}
	}
	// Each connection that a sandbox closes would keep one of the host's ports for a minute, and one sandbox could take them all.
	if os.Geteuid() == 0 {
		_ = kernel.WriteValue("/proc/sys/net/ipv4/tcp_tw_reuse", 1)
		liftTCPLimit()
	}
	return dir, nil
}

// LockDir waits for the helpers of an earlier run, which hold the lock until they are dead.
func LockDir(dir string) (lock *os.File, err error) {
	if err := os.MkdirAll(filepath.Join(dir, StageName), 0o700); err != nil {
		return nil, err
	}
	err = kernel.RetryWhile(unix.EWOULDBLOCK, func() error {
		lock, err = kernel.TryLock(filepath.Join(dir, "lock"))
		return err
	})
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, fmt.Errorf("%s is in use: %w", dir, runtime.ErrStillDying)
	}
	return lock, err
}

// StageName is the empty directory on which helpers, in their own mount namespaces, build roots.
const StageName = "stage"

// liftTCPLimit leaves each sandbox's own limit of memory as the bound on its buffers, so that none can use up the others'.
func liftTCPLimit() {
	const setting = "/proc/sys/net/ipv4/tcp_mem"
	var unlimited int64 // up to this, the kernel holds no connection back
	text, _ := kernel.ReadStart(setting)
	if _, err := fmt.Sscan(text, &unlimited); err == nil && unlimited < kernel.HostPages() {
		_ = os.WriteFile(setting, fmt.Append(nil, kernel.HostPages(), kernel.HostPages(), kernel.HostPages()), 0) // if this is refused, the limit is watched
	}
}
