package cgroup

import (
	"cmp"
	"os"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroupfs"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

var noCache = cgroupfs.NewCache(0, kernel.OpenRaw)

func (c *Group) Cache() *cgroupfs.Cache { return cmp.Or(c.Files, noCache) }

// counter is ReadNumber for a file that is read for every sandbox.
func (c *Group) counter(path, label string) (int64, error) {
	var buffer [256]byte
	var size int
	err := c.Cache().Use(path, unix.O_RDONLY, func(fd int) (err error) {
		size, err = unix.Pread(fd, buffer[:], 0)
		return err
	})
	if err != nil {
		return 0, err
	}
	return kernel.NumberAfter(string(buffer[:size]), label)
}

// Entrance names the file by which a process joins one of the cgroups.
func (c *Group) Entrance(dir string) (path string, mode int) { return c.Version.entrance(dir) }

func (c *Group) OpenEntrance(dir string) (entrance *os.File, err error) {
	path, mode := c.Entrance(dir)
	err = c.Cache().Use(path, mode, func(kept int) error {
		fd, err := unix.FcntlInt(uintptr(kept), unix.F_DUPFD_CLOEXEC, 0)
		if err == nil {
			entrance = os.NewFile(uintptr(fd), path)
		}
		return err
	})
	return entrance, err
}
