package cgroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// SlowDeath is how long a fenced sandbox may take to go before its CPU limit is suspected.
const SlowDeath = time.Second

// CheckVacant fails with EBUSY if a cgroup has a process.
func CheckVacant(dir string) error {
	pids, err := kernel.ReadStart(dir + "/cgroup.procs")
	if pids != "" {
		return fmt.Errorf("cgroup %s: %w", dir, unix.EBUSY)
	}
	return err
}

// AwaitVacant waits until no slot of a dock has a process. Those that are left have been killed, but their worker
// may not have lived to lift their CPU quotas, under which they can take hours to die.
func AwaitVacant(dirs []string, patience time.Duration) error {
	awaitAll := func(patience time.Duration) error {
		return EachSlot(dirs[0], func(slot string) error { // which a sandbox enters first
			return kernel.RetryFor(patience, unix.EBUSY, func() error { return CheckVacant(slot) })
		})
	}
	if err := awaitAll(SlowDeath); !errors.Is(err, unix.EBUSY) {
		return err
	}
	for _, dir := range dirs {
		liftQuota(dir)
		_ = EachSlot(dir, func(slot string) error { // they die in the end either way
			if CheckVacant(slot) != nil {
				liftQuota(slot)
			}
			return nil
		})
	}
	return awaitAll(patience - SlowDeath)
}

// liftQuota does nothing to a cgroup that has never been throttled, since a change walks every cgroup of the host.
func liftQuota(dir string) {
	c := &Group{Version: V1, Dirs: []string{dir}}
	if unix.Access(dir+"/cpu.max", unix.F_OK) == nil {
		c.Version = V2
	}
	if times, _ := c.TimesThrottled(); times > 0 {
		_ = c.SetQuota(NoQuota)
	}
}

func EachSlot(dir string, do func(slot string) error) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if entry.IsDir() {
			if err := do(filepath.Join(dir, entry.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}

// RemoveWithSlots removes a dock's cgroup with its slots, and its parent if no other dock is there.
func RemoveWithSlots(dir string) error {
	if err := EachSlot(dir, Remove); err != nil {
		return err
	}
	err := Remove(dir)
	_ = unix.Rmdir(filepath.Dir(dir))
	return err
}

// RemoveAndRest keeps a worker that stops from holding up its neighbours' starts. The kernel finishes with a
// memory cgroup later, under the lock that every start needs. A slow removal shows that such work has piled up.
func RemoveAndRest(dir string) error {
	began := time.Now()
	err := Remove(dir)
	time.Sleep(min(2*time.Millisecond+4*time.Since(began), time.Second/4))
	return err
}

func Remove(dir string) error {
	if err := kernel.RetryWhile(unix.EBUSY, func() error { return unix.Rmdir(dir) }); err != nil && err != unix.ENOENT {
		return fmt.Errorf("remove cgroup %s: %w", dir, err)
	}
	return nil
}
