package kernel

import (
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Each step of a path through /sys shares a lock of the whole host. The making of a network namespace needs that lock
// for itself dozens of times, while all others wait to be made, and each time those who share it must first get a CPU.
// So whatever a worker does often reaches its cgroups from a directory that it keeps open. See journal/bugs/burst-waits-for-networks.md.

const cgroupMounts = "/sys/fs/cgroup/"

var cgroupMountsFD, errCgroupMounts = unix.Open(cgroupMounts, unix.O_PATH|unix.O_CLOEXEC, 0)

// bypassSysfs returns the first arguments of a call such as openat. It takes any path.
func bypassSysfs(path string) (dirfd int, rest string) {
	rest, isBelow := strings.CutPrefix(path, cgroupMounts)
	if !isBelow || errCgroupMounts != nil {
		return unix.AT_FDCWD, path
	}
	return cgroupMountsFD, rest
}

// OpenRaw avoids package os, which would try to poll the file.
func OpenRaw(path string, mode int) (int, error) {
	dirfd, rest := bypassSysfs(path)
	fd, err := unix.Openat(dirfd, rest, mode|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return fd, nil
}

func ReadAll(path string) ([]byte, error) {
	fd, err := OpenRaw(path, unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	for text := make([]byte, 0, 512); ; {
		size, err := unix.Read(fd, text[len(text):cap(text)])
		switch {
		case err == unix.EINTR:
		case err != nil:
			return text, &os.PathError{Op: "read", Path: path, Err: err}
		case size == 0:
			return text, nil
		default:
			text = slices.Grow(text[:len(text)+size], len(text)+size)
		}
	}
}

func Exists(path string) bool {
	dirfd, rest := bypassSysfs(path)
	return unix.Faccessat(dirfd, rest, unix.F_OK, 0) == nil
}
