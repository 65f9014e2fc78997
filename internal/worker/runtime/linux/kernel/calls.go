// Package kernel wraps the system calls, and the reads of /proc and /sys, that every part of the runtime makes.
package kernel

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Duplicate returns nil for nil, or if there is no descriptor to spare.
func Duplicate(file *os.File) *os.File {
	if file == nil {
		return nil
	}
	fd, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	return os.NewFile(uintptr(fd), file.Name())
}

// WithFD is safe while another goroutine closes the file.
func WithFD(file *os.File, use func(fd int) error) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { err = use(int(fd)) }); closed != nil {
		return closed
	}
	return err
}

// fallocate is a variable so that a test can interrupt it, which newer kernels never do.
var fallocate = unix.Fallocate

// MapShared maps a file for good, since a start that is still returning may touch it after the
// runtime has been closed.
func MapShared[T any](path string) (*T, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size := int(unsafe.Sizeof(*new(T)))
	// On Linux 6.1, any signal interrupts this, even the one by which Go preempts a goroutine.
	err = RetryWhile(unix.EINTR, func() error { return fallocate(int(file.Fd()), 0, 0, int64(size)) })
	if err != nil {
		return nil, os.NewSyscallError("fallocate", err)
	}
	page, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	return (*T)(unsafe.Pointer(&page[0])), nil
}

func ClockNs(clock int32) int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(clock, &now) // it fails only for a clock that does not exist
	return now.Nano()
}

// DyingTime is how long processes that have been killed may take to go.
const DyingTime = 10 * time.Second

// TryLock makes the file if need be, and fails with EWOULDBLOCK if another has its lock.
func TryLock(path string) (*os.File, error) {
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

// RetryWhile tries again, for up to DyingTime, while f fails with busy.
func RetryWhile(busy unix.Errno, f func() error) error { return RetryFor(DyingTime, busy, f) }

// RetryFor slows down, since hundreds of workers that poll would take the CPUs from the processes whose deaths they are waiting for.
func RetryFor(patience time.Duration, busy unix.Errno, f func() error) error {
	const shortestPause, longestPause = 2 * time.Millisecond, 250 * time.Millisecond
	for began := time.Now(); ; time.Sleep(min(shortestPause+time.Since(began)/2, longestPause)) {
		if err := f(); !errors.Is(err, busy) || time.Since(began) > patience {
			return err
		}
	}
}

// IsAtLeast compares the version of the running kernel.
func IsAtLeast(wantMajor, wantMinor int) bool {
	var name unix.Utsname
	_ = unix.Uname(&name) // it cannot fail
	var major, minor int
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	return major > wantMajor || major == wantMajor && minor >= wantMinor
}

func IsDirectory(name string) bool {
	info, err := os.Stat(name)
	return err == nil && info.IsDir()
}

func IsRegular(name string) bool {
	info, err := os.Stat(name)
	return err == nil && info.Mode().IsRegular()
}

const AllSeals = unix.F_SEAL_WRITE | unix.F_SEAL_GROW | unix.F_SEAL_SHRINK | unix.F_SEAL_SEAL

func SealedFile(name string, content []byte) (*os.File, error) {
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(fd), name)
	if _, err = file.WriteAt(content, 0); err == nil {
		_, err = unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, AllSeals)
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func IgnoreInterrupts(f func() error) error {
	for {
		if err := f(); err != unix.EINTR {
			return err
		}
	}
}

// Identify names a file whatever its path. It returns nothing if there is no such file.
func Identify(path string) string {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return ""
	}
	return fmt.Sprint(stat.Dev, ":", stat.Ino)
}

// HostPages asks once, since sysinfo goes through every block device.
var HostPages = sync.OnceValue(func() int64 {
	var host unix.Sysinfo_t
	_ = unix.Sysinfo(&host) // it cannot fail
	return int64(host.Totalram) * int64(host.Unit) / int64(os.Getpagesize())
})
