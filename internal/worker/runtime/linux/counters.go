package linux

import (
	"cmp"
	"os"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroupfs"
)

// The files of its cgroups that every start uses are kept open while a slot is busy.

const filesPerBusySlot = 12

var noCache = cgroupfs.NewCache(0, openRaw)

// cacheFiles takes the descriptors of the cache, and of kept visitors, out of the spare ones, unless those are few.
func (r *linuxRuntime) cacheFiles(maxLive int) *cgroupfs.Cache {
	const few, fraction = 8192, 3
	all := max(0, min((filesPerBusySlot+1)*slotsFor(maxLive), (int(r.spareFiles)-few)/fraction))
	visitors := all / (filesPerBusySlot + 1)
	r.spareFiles -= spareFiles(all)
	r.keptVisitors = semaphore.NewWeighted(int64(visitors))
	cache := cgroupfs.NewCache(all-visitors, openRaw)
	r.undo = append(r.undo, func() error {
		cache.Clear()
		return nil
	})
	return cache
}

func (c *cgroups) cache() *cgroupfs.Cache { return cmp.Or(c.files, noCache) }

// counter is readNumber for a file that is read for every sandbox.
func (c *cgroups) counter(path, label string) (int64, error) {
	var buffer [256]byte
	var size int
	err := c.cache().Use(path, unix.O_RDONLY, func(fd int) (err error) {
		size, err = unix.Pread(fd, buffer[:], 0)
		return err
	})
	if err != nil {
		return 0, err
	}
	return numberAfter(string(buffer[:size]), label)
}

func (c *cgroups) resetCounter(path string) error {
	return c.cache().Use(path, unix.O_WRONLY, func(fd int) error {
		_, err := unix.Pwrite(fd, []byte("0"), 0)
		return err
	})
}

// entrance names that by which a process joins one of the cgroups.
func (c *cgroups) entrance(dir string) (path string, mode int) {
	if c.v2 {
		return dir, unix.O_RDONLY
	}
	return dir + "/tasks", unix.O_WRONLY
}

func (c *cgroups) openEntrance(dir string) (entrance *os.File, err error) {
	path, mode := c.entrance(dir)
	err = c.cache().Use(path, mode, func(kept int) error {
		fd, err := unix.FcntlInt(uintptr(kept), unix.F_DUPFD_CLOEXEC, 0)
		if err == nil {
			entrance = os.NewFile(uintptr(fd), path)
		}
		return err
	})
	return entrance, err
}
